package importer_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func claimLine(id string, movedFrom ...string) string {
	return fmt.Sprintf(`{"id": %q, "moved_from": %q, "chunks": [{"text": %q}, {"text": %q}]}`+"\n", id, movedFrom, prose("good"), prose("bad"))
}

// Each new id names only one earlier id, whichever. A person restricts the document at some id on its way.
func TestANewIDGetsTheRestrictionsOfIDsThatItsFeedLeavesOut(t *testing.T) {
	for seed := range uint64(60) {
		s, random := newSite(t), rand.New(rand.NewPCG(seed, 0))
		s.loadLines(claimLine("0"))
		restricted, line := 1+random.IntN(3), ""
		for night := 1; night <= 4; night++ {
			id := fmt.Sprint(night)
			line = claimLine(id, fmt.Sprint(random.IntN(night)))
			s.loadLines(line)
			if night == restricted {
				s.relate("doc:"+id, "blocked", "user:ben")
				require.NoError(t, s.Retract(id, 1))
			}
			if night >= restricted {
				s.requireWalled(id)
				require.Equal(t, squeeze(prose("good")), servedText(s.live()[id]), "seed %d", seed)
			}
		}
		s.liftWall("doc:4")
		s.loadLines(line)
		require.Empty(t, s.restrictionsOf("doc:4"), "seed %d", seed)
		require.Equal(t, squeeze(prose("good")), servedText(s.live()["4"]), "seed %d", seed)
	}
}

func TestASkippedIDPassesOnItsExpiryAndClosesAHost(t *testing.T) {
	for _, reader := range []string{"ana", "lee"} {
		s := newSite(t)
		s.syncRows("doc:a,viewer,user:ana\ndoc:host,viewer,user:ana\ndoc:b,viewer,user:" + reader + "\n")
		s.loadLines(claimLine("a"), feedLine("host", "Complain."))
		s.loadLines(claimLine("b", "a"))
		require.NoError(t, s.SetExpiry("b", new(int64(1))))
		require.Contains(t, fmt.Sprint(s.loadLines(claimLine("host", "a")).Warnings), "host (from b)")
		assert.NotNil(t, s.live()["host"].GetExpiresAt())
		require.Equal(t, reader == "lee", len(s.readersOf("host")) == 0)
		require.NoError(t, s.SetExpiry("host", nil))
		s.loadLines(claimLine("host", "a"))
		require.Nil(t, s.live()["host"].GetExpiresAt())
	}
}

func TestThePartsOfAFeedsSplitAreTiedOnlyIfOneIsMissing(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		s, first := newSite(t), feedLine("b", "Settle.", "a")
		s.loadLines(feedLine("a", "Settle. Complain."))
		s.loadLines(first)
		s.relate("doc:b", "blocked", "user:ben")
		if !isListed {
			first = ""
		}
		report := s.loadLines(first, feedLine("c", "Complain.", "a"))
		require.Equal(t, isListed, len(s.restrictionsOf("doc:c")) == 0)
		require.Equal(t, !isListed, strings.Contains(fmt.Sprint(report.Warnings), "c (from b)"))
	}
}

func TestAnIDThatOnlyGaveTextDoesNotFollowItsHost(t *testing.T) {
	s := newSite(t)
	s.loadLines(feedLine("giver", "Settle."), feedLine("a", "Complain."))
	s.loadLines(`{"id": "host", "moved_from": ["a"], "text_from": ["giver"], "chunks": [{"text": "Settle. Complain."}]}` + "\n")
	s.relate("doc:host", "blocked", "user:ben")
	s.loadLines(feedLine("b", "Settle.", "giver"))
	require.Empty(t, s.restrictionsOf("doc:b"))
}
