package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// rowsByEngine counts the rows that each package keeps.
func (w *twin) rowsByEngine() (inNearest, inLong int) {
	v := w.shard.acquire()
	defer v.release()
	for _, p := range v.parts {
		if _, ok := p.segment.vectors.(*nearest.Segment); ok {
			inNearest += p.Rows()
		} else {
			inLong += p.Rows()
		}
	}
	return inNearest, inLong
}

func TestAShortModelsSegmentsServeWhileTheyChangeEngines(t *testing.T) {
	for _, dimensions := range []int{24, 64} {
		t.Run(fmt.Sprint(dimensions), func(t *testing.T) {
			tuning := small
			tuning.engineFor = vector.LongEngine // as releases before 0.3.0 did
			w := newTwinIn(t, embed.Space{Dimensions: dimensions, Model: "short"}, 1, tuning)
			// Which rows share a segment depends on the timing of merges. Of 4,000 hits, 10 to 35 are not among the best.
			check := func() {
				found := 0
				for range 400 {
					_, best := w.check(w.query(10, "user:ana"))
					require.GreaterOrEqual(t, best, 6) // chance gives fewer in one search of 100 million
					found += best
				}
				require.GreaterOrEqual(t, found, 3940)
				w.check(w.query(1000, "user:ana"))
			}
			w.grant("folder:f", "user:ana")
			w.fill("d", 100, in("f"))
			w.awaitMerges()
			w.update(Update{"d1", cleared(&wire.Version{Content: w.versions["d1"].Content, Chunks: 4, RetractedChunks: []uint32{1}})})
			w.purge()
			inNearest, _ := w.rowsByEngine()
			require.Zero(t, inNearest)

			w.tuning = small
			w.restart(func() {}) // nothing that it loads is merged until it settles
			w.fill("e", 30, in("f"))
			inNearest, inLong := w.rowsByEngine()
			require.GreaterOrEqual(t, inNearest, 120)
			require.Greater(t, inLong, 300)
			check()

			w.shard.Settle()
			check()
			w.awaitMerges()
			w.restart(func() {})
			_, inLong = w.rowsByEngine()
			require.Zero(t, inLong)
			check()
			w.checkWords(w.query(10, "user:ana"))
			for _, p := range w.shard.view.Load().parts {
				for row := range uint32(p.Rows()) {
					key, chunk := p.ChunkAt(row)
					require.Equal(t, key.Doc == "d1" && chunk == 1, p.segment.vectors.IsErased(row))
				}
			}
		})
	}
}

// At 64 dimensions, such a chunk must not be given the built-in embedding of its text, which is of another space.
func TestAModelsChunkWithoutAVectorIsFoundOnlyByItsWords(t *testing.T) {
	for _, dimensions := range []int{8, 64, 100} {
		w := newTwinIn(t, embed.Space{Dimensions: dimensions, Model: "any"}, 1, small)
		docs := make([][]*picketv1.Chunk, 400)
		for i := range docs {
			docs[i] = []*picketv1.Chunk{w.chunkWith("water", -0.5), {Text: "a pipe"}}
		}
		w.putForAna(docs)
		req := w.hybridRequest("pipe", 1000)
		both := w.shard.Search(req)
		req.Keywords = nil
		byVector := w.shard.Search(req)
		require.Len(t, both, len(docs))
		require.Len(t, byVector, len(docs))
		for i := range docs {
			require.Equal(t, []any{uint32(0), uint32(1), float32(0)}, []any{byVector[i].Chunk, both[i].Chunk, both[i].Similarity})
		}
	}
}
