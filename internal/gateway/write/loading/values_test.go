package loading_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

const heading = "Quillon Farraday set the fire"

func (f feed) record(id string) (record *wire.Version) {
	found, err := f.Backend.Read(f.t.Context(), &wire.GetRequest{Keys: [][]byte{keys.VersionKey(id)}})
	require.NoError(f.t, err)
	record = &wire.Version{}
	require.NoError(f.t, record.UnmarshalVT(found.Ops[0].Value))
	return record
}

func (f feed) withheld(id string) markset.Values { return keys.WithheldValues(id, f.record(id)) }

func (f feed) put(doc *picketv1.Document) {
	doc.Reinstate = true
	f.send(&picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
}

// report has the heading as the section of a chunk.
func report(title, first string) *picketv1.Document {
	doc := document("report", first, theft)
	doc.Title, doc.Chunks[1].Metadata = title, map[string]string{"section": heading, "page": "2"}
	return doc
}

func TestAWithheldTitleIsWithheldAsAValueInEveryVersion(t *testing.T) {
	f := newFeed(t)
	requireWithheld := func() {
		t.Helper()
		require.True(t, f.withheld("report").Has(heading))
		require.False(t, f.withheld("report").Has("2"))
		require.True(t, loading.Erasable(f.record("report")).Values.Has(heading))
	}
	f.load(report(heading, "# "+heading+"\n\n"+flood))
	require.NoError(t, f.Retract("report", 0))
	requireWithheld()

	t.Log("release 0.1.2 compared no value with the title")
	f.Rewrite("report", func(v *wire.Version) { v.WithheldValues = nil })
	require.True(t, f.withheld("report").Has(heading))
	f.PayDebts("report")
	requireWithheld()

	f.put(report("Another title", fire))
	requireWithheld()
	f.load(report(heading, fire))
	requireWithheld()
	require.Equal(t, picketv1.LoadOutcome_KIND_UNCHANGED, f.load(report(heading, fire)).Kind)

	req := loadOf("feed", report(heading, "# "+heading+"\n\n"+flood))
	_, req.Load.ReinstateThrough = f.now()
	f.send(req)
	require.Zero(t, f.withheld("report"))
}

func TestShortValuesAreWithheldUntilTheyAreChecked(t *testing.T) {
	f := newFeed(t)
	doc := document("claim", "Fraud suspected", fire)
	doc.Metadata = map[string]string{"flag": "Fraud suspected", "line": "home"}
	f.put(doc)
	f.IndexDown = true
	require.NoError(t, f.Retract("claim", 0))
	require.True(t, f.withheld("claim").Has("Fraud suspected"))
	_, err := f.CheckValues(t.Context(), "claim", 1)
	require.Error(t, err)

	f.IndexDown = false
	exact, err := f.CheckValues(t.Context(), "claim", 1)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"line": "home"}, markset.Values{Exact: string(exact)}.OutOf(doc.Metadata))
}

func TestAShortValueIsWithheldAfterManyRetractions(t *testing.T) {
	f := newFeed(t)
	for i, text := 0, "Fraud suspected"; i < 40; i, text = i+1, fmt.Sprintf("Estimate number %d was wrong.", 1000+i) {
		f.put(document("claim", fire, text))
		require.NoError(t, f.Retract("claim", 1))
	}
	doc := document("claim", fire)
	doc.Metadata = map[string]string{"flag": "Fraud suspected"}
	f.put(doc)
	require.True(t, f.withheld("claim").Has("Fraud suspected"))
}

func TestAChunkWithOnlyAVectorStaysRetractedUnderAnotherEmbedding(t *testing.T) {
	withPhoto := func(x float32) *picketv1.Document {
		doc, vector := document("claim", flood, ""), make([]float32, 64)
		vector[0], vector[1], doc.Chunks[1].Vector = 1, x, vector
		return doc
	}
	f := newFeed(t)
	f.Space = "first"
	f.load(withPhoto(1))
	require.NoError(t, f.Retract("claim", 1))
	require.Empty(t, f.load(withPhoto(2)).HeldChunks)

	f.Space = "second"
	require.Equal(t, []uint32{1}, f.load(withPhoto(3)).HeldChunks)
	req := loadOf("feed", withPhoto(3))
	_, req.Load.ReinstateThrough = f.now()
	require.Empty(t, f.send(req).Outcomes[0].HeldChunks)
	require.Empty(t, f.load(withPhoto(3)).HeldChunks)
}

func TestALoadIsPlannedAgainIfADebtIsPaidBeforeItCommits(t *testing.T) {
	for _, id := range []string{"claim", "renamed"} {
		f := newFeed(t)
		claim := func(id string, version uint64) *picketv1.Document {
			doc := numbered(version, document(id, fire, flood))
			doc.Metadata = map[string]string{"summary": flood}
			return doc
		}
		f.load(claim("claim", 1))
		f.IndexDown = true
		require.NoError(t, f.Retract("claim", 1))
		f.BeforeCommit = func() error {
			f.IndexDown = false
			f.PayDebts("claim")
			return nil
		}
		next := claim(id, 2)
		if id != "claim" {
			next.MovedFrom = []string{"claim"}
		}
		f.load(next)
		f.PayDebts(id)
		require.True(t, f.withheld(id).Has(flood), id)
	}
}

func TestAPutThatWillBeRefusedIsPlannedWithoutContent(t *testing.T) {
	f := newFeed(t)
	f.ReadsFirst = func(*picketv1.Document) bool { return true }
	f.put(document("claim", flood))
	require.NoError(t, f.Retract("claim"))
	req := &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{document("claim", flood), document("other", fire)}}
	plan, err := f.Plan(t.Context(), req, false)
	require.NoError(t, err)
	require.True(t, plan.Command.Puts[0].Version.Retracted && plan.Command.Puts[1].Version.Retracted)
	_, err = f.PutDocuments(t.Context(), req)
	require.ErrorContains(t, err, "needs reinstate")

	req.Documents[0].Reinstate = true
	f.send(req)
	require.False(t, f.stored("claim").Retracted || f.stored("other").Retracted)
}
