package e2e

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
)

// fileForAna puts some ids in a folder that Ana views.
func (s session) fileForAna(folder string, ids ...string) {
	s.t.Helper()
	s.permit("folder:" + folder + " viewer user:ana")
	for _, id := range ids {
		s.permit("doc:" + id + " parent folder:" + folder)
	}
}

// offerAt sends one line of a feed, with a moved_at on a day of 2026, or none for day 0.
func (s session) offerAt(day int, id, text string, movedFrom ...string) error {
	req := docs(doc(id, text))
	req.Load, req.Documents[0].MovedFrom = &pb.Load{}, movedFrom
	if day > 0 {
		req.Documents[0].MovedAt = timestamppb.New(time.Date(2026, 1, day, 0, 0, 0, 0, time.UTC))
	}
	return errorOf(s.PutDocuments(s.ctx(), req))
}

func (s session) loadAt(day int, id, text string, movedFrom ...string) {
	s.t.Helper()
	require.NoError(s.t, s.offerAt(day, id, text, movedFrom...))
}

// replayAt sends a line that may be refused for its id.
func (s session) replayAt(day int, id, text string, movedFrom ...string) {
	s.t.Helper()
	if err := s.offerAt(day, id, text, movedFrom...); err != nil {
		require.ErrorContains(s.t, err, "ID_ENDED")
	}
}

// closings are the ways to keep Ana from an id.
var closings = map[string]func(s session, id string){
	"none":      func(session, string) {},
	"walled":    func(s session, id string) { s.permit("doc:" + id + " blocked user:ana") },
	"levelled":  func(s session, id string) { s.permit("doc:" + id + " level 2") },
	"private":   func(s session, id string) { s.permit("doc:" + id + " inherit false") },
	"shut":      func(s session, id string) { s.permit("doc:" + id + " parent folder:shut") },
	"retracted": func(s session, id string) { s.retract(id) },
	"expired":   func(s session, id string) { s.expire(time.Unix(1e9, 0), id) },
}

// After the backup a feed splits b from a, edits the rest, and renames b as c, which a person closes.
// The restored cluster catches up late, and the feed then repeats all its nights, and its first line once more.
func TestOnlyTheNewestLinesServeAfterALateCatchUp(t *testing.T) {
	t.Parallel()
	nights := []func(s session, name string){
		func(s session, name string) { s.replayAt(0, name+"-a", "the claim and the rest of "+name) },
		func(s session, name string) { s.replayAt(1, name+"-b", "the claim of "+name, name+"-a") },
		func(s session, name string) { s.replayAt(1, name+"-a", "the rest of "+name, name+"-a") },
		func(s session, name string) { s.replayAt(2, name+"-c", "the claim of "+name, name+"-b") },
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for name := range closings {
			s.fileForAna("claims", name+"-a", name+"-b", name+"-c")
			nights[0](s, name)
		}
	}, func(_ *rig.Cluster, s session) {
		for name, closeID := range closings {
			for _, night := range nights[1:] {
				night(s, name)
			}
			closeID(s, name+"-c")
		}
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	require.Empty(t, s.texts("ana"))
	var rests []string
	for name := range closings {
		rests = append(rests, "the rest of "+name)
	}
	for i, want := range [][]string{nil, nil, rests, append(rests, "the claim of none"), append(rests, "the claim of none")} {
		for name := range closings {
			nights[i%len(nights)](s, name)
		}
		require.ElementsMatch(t, want, s.texts("ana", s.allWrites()), "after line %d", i)
	}
	s.permit("doc:none-b blocked user:ana")
	require.ElementsMatch(t, rests, s.texts("ana"), "an ended id closes its successor, and not the rest")
}

// The lost nights split b from a, and then merge the rest into b, which is walled. The feed repeats only the split.
func TestTheRepeatOfALostSplitServesNoRestThatWasMergedLater(t *testing.T) {
	t.Parallel()
	split := func(s session) {
		s.loadAt(1, "b", "a note", "a")
		s.loadAt(1, "a", "the claim", "a")
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		s.fileForAna("claims", "a", "b")
		s.loadAt(0, "a", "a note and the claim")
	}, func(_ *rig.Cluster, s session) {
		split(s)
		s.loadAt(2, "b", "a note and the claim", "b", "a")
		s.permit("doc:b blocked user:ana")
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	split(s)
	require.Empty(t, s.texts("ana", s.allWrites()))
}

// The old cluster closes the rest of a split, and refuses a newcomer to an ended id. Neither closes the part that left.
func TestWhatClosedOnlyTheRestOfALostSplitSparesItsPart(t *testing.T) {
	t.Parallel()
	night := func(s session) {
		for name := range closings {
			s.loadAt(1, name+"-b", "a part", name+"-a")
			s.loadAt(1, name+"-a", "the rest of "+name, name+"-a")
		}
		s.loadAt(1, "reused-b", "a part", "reused-a")
		require.ErrorContains(s.t, s.offerAt(1, "reused-a", "a newcomer"), "ID_ENDED")
	}
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for name := range closings {
			s.fileForAna("claims", name+"-a", name+"-b")
			s.loadAt(0, name+"-a", "the whole")
		}
		s.fileForAna("claims", "reused-a", "reused-b")
		s.loadAt(0, "reused-a", "a part")
	}, func(_ *rig.Cluster, s session) {
		night(s)
		for name, closeID := range closings {
			closeID(s, name+"-a")
		}
	})
	mustRun(t, "catch-up", "--dir", c.Dir, "--allow-unrecovered", old)
	night(s)
	parts := strings.Split(strings.Repeat("a part,", len(closings)+1)+"the rest of none", ",")
	require.Equal(t, parts, s.texts("ana", s.allWrites()))
}

// The old cluster closes a document. Here a feed has split it, or has loaded a line that had left its id there.
func TestWhatTheOldClusterClosedReachesThePartsThatItWasSplitIntoHere(t *testing.T) {
	t.Parallel()
	c, s, old := afterALoss(t, func(_ *rig.Cluster, s session) {
		for name := range closings {
			s.fileForAna("claims", name+"-a", name+"-b")
			s.loadAt(0, name+"-a", "the whole")
		}
		s.fileForAna("claims", "moved-a", "moved-b", "held-a", "held-b")
		s.loadAt(0, "held-a", "evidence")
	}, func(_ *rig.Cluster, s session) {
		for name, closeID := range closings {
			if name != "shut" { // a feed's own row places a part
				closeID(s, name+"-a")
			}
		}
		s.hold("held-a", "matter")
		s.loadAt(0, "moved-a", "moved")
		s.loadAt(1, "moved-b", "moved", "moved-a")
	})
	for name := range closings {
		s.loadAt(1, name+"-b", "a part of "+name, name+"-a")
		s.loadAt(1, name+"-a", "the rest of "+name, name+"-a")
	}
	s.loadAt(1, "held-b", "evidence", "held-a")
	s.loadAt(1, "held-a", "a cover", "held-a")
	s.loadAt(0, "moved-a", "moved")
	_, left := catchUpAndApply(t, c, old, ".")
	assert.Empty(t, left)
	assert.Equal(t, []string{"a cover", "a part of none", "a part of shut", "evidence", "the rest of none", "the rest of shut"}, s.texts("ana", s.allWrites()))
	assert.Len(t, holdsOf(s), 2)
}
