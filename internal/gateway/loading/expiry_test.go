package loading_test

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const never = math.MaxInt

func expiring(id string, year int, texts ...string) *picketv1.Document {
	doc := document(id, texts...)
	if doc.NeverExpires = year == never; !doc.NeverExpires {
		doc.ExpiresAt = inYear(year)
	}
	return doc
}

func (f feed) year(id string) int {
	if at := f.stored(id).ExpiresAt; at != nil {
		return at.AsTime().Year()
	}
	return never
}

// The twin keeps the last date that each source has named since a person set one. The document outlives none of them.
func TestNoSourcePostponesAnExpiryPastAnothersDate(t *testing.T) {
	for seed := range uint64(150) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 0))
		f.load(document("a", flood))
		claims := map[string]int{}
		for step := range 14 {
			year := []int{2030, 2031, 2032, 2033, never}[r.IntN(5)]
			switch r.IntN(10) {
			case 0:
				var micros *int64
				if claims = map[string]int{"a person": year}; year != never {
					micros = new(inYear(year).AsTime().UnixMicro())
				}
				require.NoError(t, f.SetExpiry("a", micros))
			case 1:
				require.NoError(t, f.Retract("a"))
			default:
				source := []string{"policies", "policies", "retention"}[r.IntN(3)]
				req := loadOf(source, expiring("a", year, []string{flood, flood, fire}[r.IntN(3)]))
				if req.Load.OnlyExpiries = r.IntN(5) == 0; r.IntN(3) == 0 {
					_, req.Load.ReinstateThrough = f.now()
				}
				f.send(req)
				claims[source] = year
			}
			for who, claimed := range claims {
				require.LessOrEqual(t, f.year("a"), claimed, "seed %d, step %d: %s", seed, step, who)
			}
		}
	}
}

func TestASourcePostponesItsOwnExpiryBesideOneThatNamesNone(t *testing.T) {
	f := newFeed(t)
	for year := 2030; year < 2034; year++ {
		f.load(expiring("a", year, flood))
		f.send(loadOf("text", document("a", flood)))
		f.send(loadOf("archive", expiring("a", never, flood)))
		require.Equal(t, year, f.year("a"))
	}
}

func TestAMoveKeepsBothSourcesExpiries(t *testing.T) {
	f := newFeed(t)
	f.send(loadOf("retention", expiring("old", 2035, flood)))
	f.load(expiring("new", 2030, fire))
	merged := expiring("new", 2090, fire, flood)
	merged.MovedFrom = []string{"old"}
	require.True(t, f.load(merged).ExpiryKept)
	require.Equal(t, 2030, f.year("new"))
}

func TestNeverExpiresIsRememberedOfAnUnchangedDocument(t *testing.T) {
	f := newFeed(t)
	f.load(document("a", flood))
	require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(expiring("a", never, flood)).Kind)
	f.load(expiring("a", 2020, flood))
	require.True(t, f.load(expiring("a", never, flood)).ExpiryKept)
	require.Equal(t, 2020, f.year("a"))
}

func TestALoadThatIsOvertakenIsStale(t *testing.T) {
	for name, isFile := range map[string]bool{"feed": false, "files/hb": true} {
		f := newFeed(t)
		load := func(year int, history string) *picketv1.LoadOutcome {
			req, digest := loadOf("feed", expiring("hb/a.md", year, flood)), sha256.Sum256([]byte(history))
			req.Load.HistoryDigest, req.Load.Files = digest[:], isFile
			return f.send(req).Outcomes[0]
		}
		_, err := f.SaveRoots(t.Context(), &picketv1.SaveRootsRequest{History: &picketv1.SourceHistory{Source: name, History: []byte("tuesday")}})
		require.NoError(t, err)
		load(2020, "tuesday")
		require.True(t, load(2090, "monday").Stale)
		require.Equal(t, 2020, f.year("hb/a.md"))
		require.False(t, load(2090, "tuesday").Stale)
		require.Equal(t, 2090, f.year("hb/a.md"))
	}
}
