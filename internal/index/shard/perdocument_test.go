package shard

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// The passes are made short, so that small documents fill them as long ones do.
func TestACapOverLongDocumentsGivesWhatCuttingTheWholeListDoes(t *testing.T) {
	tuning := small
	tuning.mostAsked = 64
	w := newTwin(t, 1, tuning)
	docs := make([][]*picketv1.Chunk, 60)
	for i := range docs {
		text := []string{"flood cover", "flood cover ends", "the flood was not covered at all"}[w.rng.IntN(3)]
		docs[i] = slices.Repeat([]*picketv1.Chunk{w.chunkWith(text, 0.3+float64(i*7%60)/100)}, 20+w.rng.IntN(60))
	}
	w.putForAna(docs)
	for _, mode := range []string{"words", "vector", "both"} {
		request := func(limit uint32) *wire.ShardSearchRequest {
			req := w.hybridRequest("flood cover", limit)
			switch mode {
			case "words":
				req.Vector = nil
			case "vector":
				req.Keywords = nil
			}
			return req
		}
		all := w.shard.Search(request(6000))
		for _, c := range [][2]uint32{{40, 1}, {64, 1}, {50, 3}} {
			req := request(c[0])
			req.Selection = &wire.Selection{MaxPerDocument: c[1]}
			want := withoutShown(&query{ShardSearchRequest: req}, all, true)
			want, got := want[:min(len(want), int(c[0]))], w.shard.Search(req)
			require.Len(t, got, len(want), fmt.Sprint(mode, c))
			for i := range want {
				require.Equal(t, want[i].Key, got[i].Key, fmt.Sprint(mode, c))
				require.InDelta(t, want[i].Score, got[i].Score, 0.01)
			}
		}
	}
}

func TestACapOverTiedChunksSearchesEachRowAFewTimes(t *testing.T) {
	const documents, chunks = 200, 50
	tuning := small
	tuning.mostAsked = documents
	w := newTwin(t, 1, tuning)
	w.putForAna(slices.Repeat([][]*picketv1.Chunk{slices.Repeat([]*picketv1.Chunk{w.chunkWith("flood", 0.9)}, chunks)}, documents))
	req := w.hybridRequest("flood", documents)
	req.Selection = &wire.Selection{MaxPerDocument: 1}
	v, q := w.shard.acquire(), newSearcher(w.shard)
	defer v.release()
	q.start(v, req)
	searched := 0
	hits := q.capPerDocument(func(limit int) []Hit {
		for i := range v.parts {
			q.part = &v.parts[i]
			for _, r := range q.plan() {
				searched += int(r.End - r.Start)
			}
		}
		return q.nearest(limit)
	})
	require.Len(t, hits, documents)
	require.LessOrEqual(t, searched, 3*documents*chunks)
}
