package shard

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/keyword"
)

// Two documents have more names than are indexed, and differ in the length of the first. One shard is only told that the name
// is withheld, and the other never had it.
func TestAShardFindsTheNameThatAWithheldOneCrowdedOut(t *testing.T) {
	stale, current := newTwin(t, 1, finalized(defaultTuning)), newTwin(t, 1, finalized(defaultTuning))
	var told []*wire.WithheldLabel
	for id, informant := range map[string]string{"short": "Annemarie Quillfeather", "long": "Anne Marie Rose Quill Feather"} {
		d := withTexts(id, "storm damage", "hail")
		d.Metadata = map[string]string{"witness": "Ada Okonjo"}
		for i := range 15 {
			d.Metadata[fmt.Sprint("party", i)] = fmt.Sprintf("Jan Maria Van Berg%c", 'a'+i)
		}
		current.putWritten(d)
		d.Metadata["informant"] = informant
		stale.putWritten(d)
		marks := fingerprint.AllValues(&picketv1.Document{Metadata: map[string]string{"informant": informant}})
		told = append(told, &wire.WithheldLabel{Document: id, Content: stale.versions[id].Content, ExactValues: marks})
	}
	ask := func(w *twin, text string, withheld []*wire.WithheldLabel) (answers []any) {
		q, _ := w.withOperators(text, 10)
		q.Vector, q.Withheld = nil, withheld
		hits := w.shard.Search(q.ShardSearchRequest)
		require.NotEmpty(t, hits, text)
		answers = append(answers, hits)
		for _, listing := range []*wire.ListingRequest{{}, {Order: &wire.Order{Key: "witness"}}, {Spelling: "okonjo"}} {
			q.Listing = listing
			answers = append(answers, w.shard.List(q.ShardSearchRequest, onlyTurn{}, func(Hit, string) []string { return nil }).Contents)
		}
		return answers
	}
	for _, text := range strings.Split(`okonjo|okonjo storm|"ada okonjo"|okon*|storm AND okonjo|okonjo -hail`, "|") {
		want, got := ask(current, text, nil), ask(stale, text, told)
		require.Equal(t, want[0], got[0], text)
		for i := 1; i < len(want); i++ {
			require.ElementsMatch(t, want[i], got[i], text)
		}
	}

	sample := func(w *twin, withheld []*wire.WithheldLabel) *wire.Samples {
		q := w.query(3, "user:ana")
		q.Withheld, q.SampleSlice, q.SampleTerms = withheld, uint32(keyword.Everything), []uint64{uint64(keyword.Parse("okonjo").Terms[0].Term)}
		return w.shard.Sample(q.ShardSearchRequest, onlyTurn{})
	}
	require.Len(t, sample(current, nil).Of(0), 3)
	require.Equal(t, sample(current, nil).String(), sample(stale, told).String())
}
