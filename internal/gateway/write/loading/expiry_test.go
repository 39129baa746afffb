package loading_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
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

// The twin keeps the last date that each source has named since a person set one. The document outlives none of them,
// under whichever of its ids they were named. A load that doesn't get its date is told so.
func TestNoSourcePostponesAnExpiryPastAnothersDate(t *testing.T) {
	for seed := range uint64(400) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 0))
		f.load(document("a", flood))
		claims, texts := map[string]int{}, map[string]string{"a": flood}
		ids, revisions := []string{"a"}, map[string]uint64{} // the last id is the present one
		for step := range 14 {
			id, year := ids[len(ids)-1], []int{2030, 2031, 2032, 2033, never}[r.IntN(5)]
			switch r.IntN(12) {
			case 0:
				var micros *int64
				if claims = map[string]int{"a person": year}; year != never {
					micros = new(inYear(year).AsTime().UnixMicro())
				}
				require.NoError(t, f.SetExpiry(id, micros))
			case 1:
				require.NoError(t, f.Retract(id))
			case 2:
				doc := renamed(id, document(fmt.Sprint("a", step), texts[id]))
				f.send(loadOf("policies", doc))
				ids, texts[doc.Id] = append(ids, doc.Id), texts[id]
			default:
				source, text := []string{"policies", "policies", "retention"}[r.IntN(3)], []string{flood, flood, fire}[r.IntN(3)]
				if known := ids[r.IntN(len(ids))]; source == "retention" && known != id {
					id, text = known, texts[known]
				}
				doc := expiring(id, year, text)
				if seed%2 == 0 {
					doc.SourceVersion = new(revisions[id] + r.Uint64N(2))
				}
				req := loadOf(source, doc)
				if req.Load.OnlyExpiries = r.IntN(5) == 0; r.IntN(3) == 0 {
					_, req.Load.ReinstateThrough = f.now()
				}
				resp := f.send(req)
				if claims[source] = year; resp.Versions[0] > 0 {
					texts[id], revisions[id] = text, doc.GetSourceVersion()
				}
				if outcome := resp.Outcomes[0]; !slices.Contains(unloaded, outcome.Kind) {
					require.Equal(t, f.year(id) < year, outcome.ExpiryKept, "seed %d, step %d: %v, %v", seed, step, req, f.stored(id))
				}
			}
			for who, claimed := range claims {
				require.LessOrEqual(t, f.year(ids[len(ids)-1]), claimed, "seed %d, step %d: %s", seed, step, who)
			}
		}
	}
}

// unloaded is the outcomes that are reported by themselves, whatever became of the expiry.
var unloaded = []picketv1.LoadOutcome_Kind{
	picketv1.LoadOutcome_KIND_OUTDATED, picketv1.LoadOutcome_KIND_RETRACTED, picketv1.LoadOutcome_KIND_ID_ENDED,
}

func renamed(from string, doc *picketv1.Document) *picketv1.Document {
	doc.MovedFrom = []string{from}
	return doc
}

func TestASourceRenewsARenamedDocumentAndUsesItsOldIDAgain(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("old", 2030, flood))
	for year := 2030; year < 2033; year++ {
		f.load(renamed("old", expiring("new", year, flood)))
		f.load(expiring("old", 2030, flood))
		require.Equal(t, year, f.year("new"))
	}
	for range 2 {
		f.send(loadOf("other", reusing(2026, expiring("old", 2020, fire))))
		require.Equal(t, 2032, f.year("new"))
	}
}

func TestADateOnAnOldIDOvertakesALatePostponementOfTheNew(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("old", 2030, flood))
	f.send(loadOf("retention", expiring("old", 2030, flood)))
	f.load(renamed("old", document("new", flood)))
	basis, _ := f.now()
	f.send(loadOf("retention", expiring("old", 2030, flood)))
	f.Basis = basis
	require.Error(t, f.SetExpiry("new", nil))
}

func TestALateFirstLoadIsOvertakenByALoadOfItsExpiry(t *testing.T) {
	f := newFeed(t)
	f.load(document("other", fire))
	basis, _ := f.now()
	req := loadOf("feed", expiring("a", 2020, flood))
	req.Load.OnlyExpiries = true
	f.send(req)
	f.Basis = basis
	_, err := f.PutDocuments(t.Context(), loadOf("feed", document("a", flood)))
	require.Error(t, err)
	f.load(document("b", theft))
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
