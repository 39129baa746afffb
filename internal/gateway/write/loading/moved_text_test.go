package loading_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// A document is renumbered, with or without edits. Feeds and programs go on writing to its old ids: its text under
// other titles and in other chunks, or quite another. The twin keeps the earliest date.
func TestADateOnAnOldIDReachesTheDocumentByAnyWrite(t *testing.T) {
	for seed := range uint64(300) {
		f, r := newFeed(t), rand.New(rand.NewPCG(seed, 1))
		write := func(doc *picketv1.Document) {
			doc.Title = fmt.Sprint("Title ", r.IntN(3))
			if source := []string{"", "policies", "retention"}[r.IntN(3)]; source == "" {
				f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
			} else {
				f.send(loadOf(source, doc))
			}
		}
		ids, texts, want := []string{"0"}, map[string][]string{"0": {flood, theft}}, never
		write(document("0", texts["0"]...))
		if seed%3 == 0 { // as release 0.1.2 stored it
			f.Rewrite("0", func(v *wire.Version) { v.TextDigest = nil })
		}
		for step := 1; step < 14; step++ {
			present := ids[len(ids)-1]
			if step == 1 || r.IntN(6) == 0 {
				next := fmt.Sprint(step)
				if ids, texts[next] = append(ids, next), texts[present]; r.IntN(2) == 0 {
					texts[next] = []string{fmt.Sprint("Edition ", step, "."), flood}
				}
				f.send(loadOf("policies", renamed(present, document(next, texts[next]...))))
				continue
			}
			old := ids[r.IntN(len(ids)-1)]
			text, isOther := texts[old], r.IntN(4) == 0
			if isOther {
				text = []string{fmt.Sprint(fire, step)}
			} else if r.IntN(3) == 0 {
				text = []string{strings.Join(text, "\n")}
			}
			doc := document(old, text...)
			if r.IntN(2) == 0 {
				doc, want = expiring(old, 2060-step, text...), 2060-step
			}
			write(doc)
			require.Equal(t, want, f.year(present), "seed %d, step %d", seed, step)
		}
	}
}

func TestAPutThatItsSourceVersionKeepsOutForwardsNoDate(t *testing.T) {
	f := newFeed(t)
	doc := document("old", flood)
	doc.SourceVersion = new(uint64(2))
	f.load(doc)
	f.load(renamed("old", expiring("new", 2040, flood)))
	doc = expiring("old", 2020, flood)
	doc.SourceVersion = new(uint64(1))
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
	require.Equal(t, 2040, f.year("new"))
}

func TestAnOldIDThatANewcomerTookFirstForwardsADateOnceItsTextIsBack(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood))
	f.load(document("old", fire))
	f.load(renamed("old", document("new", flood)))
	f.load(document("new", flood, theft))
	f.send(loadOf("retention", expiring("old", 2030, flood)))
	require.Equal(t, 2030, f.year("new"))
}

func TestADateWithANoteReachesTheNewID(t *testing.T) {
	const note = "Retention has ended."
	for _, c := range []struct {
		texts []string
		want  int
	}{
		{[]string{flood, theft, note}, 2020},
		{[]string{flood, theft + " " + note, note}, 2020},
		{[]string{"Expired", flood, theft}, 2020},
		{[]string{flood, fire, note}, 2020},
	} {
		for _, load := range []*picketv1.Load{nil, {Source: "feed"}} {
			f := newFeed(t)
			f.load(document("old", flood, theft))
			f.load(renamed("old", document("new", flood, theft)))
			f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{expiring("old", 2020, c.texts...)}, Load: load})
			require.Equal(t, c.want, f.year("new"), c.texts)
		}
	}
}

func TestOnlyAnEarlierDateOnALapsedIDOverridesItsSourcesWordOnTheRenewal(t *testing.T) {
	f := newFeed(t)
	f.load(expiring("old", 2020, flood))
	for night, year := range []int{2020, 2020, 2020, 2019} {
		old := expiring("old", year, flood)
		old.Title = fmt.Sprint("Lapsed ", night/2)
		f.send(loadOf("feed", old, renamed("old", expiring("new", 2035, flood))))
		require.Equal(t, year == 2020, f.year("new") == 2035, night)
	}
}

func TestAnEditTakesFromAnOldIDOnlyWhatIsNew(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood))
	require.NoError(t, f.Retract("old"))
	require.NoError(t, f.SetExpiry("old", new(inYear(2020).AsTime().UnixMicro())))
	req := loadOf("feed", renamed("old", document("new", fire)))
	_, req.Load.ReinstateThrough = f.now()
	f.send(req)
	require.NoError(t, f.SetExpiry("new", nil))
	for _, text := range []string{theft, fire} {
		f.load(renamed("old", document("new", text)))
		require.False(t, f.stored("new").Retracted)
		require.Equal(t, never, f.year("new"))
	}
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{{Id: "old", Reinstate: true, Chunks: document("", theft).Chunks}}})
	f.load(reusing(2026, renamed("old", document("new", fire, theft))))
	require.Equal(t, 2020, f.year("new"), "the old id has given more text")
}

func TestAnExpiryOfAnOldIDThatChangesNothingOvertakesALatePostponement(t *testing.T) {
	f, past := newFeed(t), new(inYear(2020).AsTime().UnixMicro())
	f.load(document("old", flood))
	f.load(renamed("old", document("new", flood)))
	require.NoError(t, f.SetExpiry("old", past))
	basis, _ := f.now()
	require.NoError(t, f.SetExpiry("old", past))
	f.Basis = basis
	require.Error(t, f.SetExpiry("new", nil))
	require.Equal(t, 2020, f.year("new"))
}
