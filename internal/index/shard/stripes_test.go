package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// searchInStripes joins the stripes' hits as a gateway does. It also returns the hits of each, and what they said of their segment.
func (w *twin) searchInStripes(req *wire.ShardSearchRequest, count uint32) (joined []Hit, counts []int, striped uint64) {
	own := proto.CloneOf(req)
	for own.Stripes = count; own.Stripe < count; own.Stripe++ {
		found := w.shard.Find(own, onlyTurn{})
		if own.Stripe > 0 && found.Striped != striped { // a merge has ended meanwhile
			return w.searchInStripes(req, count)
		}
		joined, counts, striped = append(joined, found.Hits...), append(counts, len(found.Hits)), found.Striped
	}
	joined = slices.Compact(bestOf(joined, len(joined)))
	return joined[:min(len(joined), int(req.Limit))], counts, striped
}

func TestStripesDivideTheLargestSegmentAndNameItsRows(t *testing.T) {
	var names []uint64
	for seed := range uint64(2) {
		w := newTwin(t, seed, small)
		docs := make([][]*picketv1.Chunk, 60)
		for i := range docs {
			docs[i] = []*picketv1.Chunk{w.chunkWith("pipe", 0.1), w.chunkWith("a pipe burst", 0.2), w.chunkWith("dry", 0.7)}
		}
		w.putForAna(docs)
		req := w.hybridRequest("pipe", 200)
		for _, req.Vector = range [][]float32{req.Vector, nil} {
			want := w.shard.Search(req)
			got, counts, striped := w.searchInStripes(req, 3)
			require.Equal(t, want, got)
			require.Less(t, slices.Max(counts), len(want))
			require.NotZero(t, striped)
			names = append(names, striped)
		}
	}
	require.NotEqual(t, names[0], names[2])
}
