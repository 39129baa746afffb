package shard

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/keyword"
)

// garbleSectors damages a few stretches of a file, but not its header.
func (w *twin) garbleSectors(path string) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if os.IsNotExist(err) {
		return
	}
	require.NoError(w.t, err)
	defer func() { require.NoError(w.t, f.Close()) }()
	info, err := f.Stat()
	require.NoError(w.t, err)
	for range 4 << w.rng.IntN(6) {
		_, err = f.WriteAt(slices.Repeat([]byte{byte(w.rng.IntN(2) * 0x11)}, 512), 4096+w.rng.Int64N(info.Size()-4096-512))
		require.NoError(w.t, err)
	}
}

func TestASearchJustAfterDamageIsRightOrIncomplete(t *testing.T) {
	for seed := range uint64(16) {
		w := newTwinIn(t, longSpace, seed, small)
		w.grant("folder:f", "user:ana")
		w.fill("d", 10, in("f"))
		w.awaitMerges()
		w.awaitSound()
		req, terms := w.query(5, "user:ana").ShardSearchRequest, keyword.Parse(prose(w.rng, 30))
		suffix, with := vectorsSuffix, w.shard.WithVectors
		if seed%2 == 0 {
			suffix, with = wordsSuffix, w.shard.WithWords
			req.Vector, req.Keywords = nil, &wire.Keywords{Query: terms.Encode(terms.Weigh(nil))}
		}
		want := w.shard.Search(req)
		for _, path := range w.files(suffix) {
			w.garbleSectors(path)
		}
		var got []Hit
		if with(func() { got = w.shard.Search(req) }) {
			require.Equal(t, want, got)
			w.scrub()
		}
		w.awaitSound()
		require.Equal(t, want, w.shard.Search(req))
	}
}

// apart returns the vectors and postings of some rows that are in no segment.
func (w *twin) apart() (vector.Set, *inverted.Index) {
	vectors, words := w.shard.engine.NewBuilder(0, false), newWordsBuilder(w.shard)
	for i := range 50 {
		blob, err := w.source.Read(w.put(fmt.Sprint("d", i), 4, nil).content())
		require.NoError(w.t, err)
		vectors.Add(blob)
		words.Add(indexedBlob{Blob: blob})
	}
	set, err := vectors.Finish(w.t.Context())
	require.NoError(w.t, err)
	return set, words.builder.Finish()
}

func (w *twin) copyOf(ctx context.Context, from vector.Set, path string) (vector.Set, error) {
	whole := func(yield func(vector.Set, sets.Run) bool) { yield(from, sets.Run{End: uint32(from.Rows())}) }
	return w.shard.engine.Merge(ctx, whole, path, w.shard.idle)
}

func TestVectorsFromADamagedFileAreTheTwinsOrRefused(t *testing.T) {
	for _, space := range []embed.Space{embed.DefaultSpace, longSpace} {
		w := newTwinIn(t, space, 1, small)
		sound, _ := w.apart()
		for round := range 30 {
			path, query := filepath.Join(t.TempDir(), "vectors"), w.vector()
			search := func(in vector.Set) []nearest.Hit {
				s := newSearcher(w.shard).engine
				s.Start(query, in.Rows(), -2)
				s.Search(in, nearest.Filter{Runs: []sets.Run{{End: uint32(in.Rows())}}}, 0)
				return s.Estimates()
			}
			mapped, err := w.copyOf(t.Context(), sound, path)
			require.NoError(t, err)
			require.Equal(t, search(sound), search(mapped))
			w.garbleSectors(path)
			searched := mapped
			switch round % 3 {
			case 1:
				err = mapped.Warm()
			case 2:
				searched, err = w.copyOf(t.Context(), mapped, "")
			}
			var got []nearest.Hit
			if err == nil && w.shard.guard(func() { got = search(searched) }) == nil {
				require.True(t, slices.Equal(search(sound), got), "round %d in %d dimensions", round, space.Dimensions)
			}
			mapped.Close()
		}
	}
}

// A fuse is a context that does something when it has been asked for its error so many times.
type fuse struct {
	context.Context
	left atomic.Int32
	blow func()
}

func (f *fuse) Err() error {
	if f.left.Add(-1) == 0 {
		f.blow()
	}
	return nil
}

func TestDamageDuringAMergeOrAnErasureIsSurvived(t *testing.T) {
	for _, work := range []string{"merge", "erasure", "short vectors", "long vectors"} {
		t.Run(work, func(t *testing.T) {
			space := embed.DefaultSpace
			if work == "long vectors" {
				space = longSpace
			}
			w, failures := newTwinIn(t, space, 1, small), 0
			vectors, postings := w.apart()
			for round := range 20 {
				path := filepath.Join(t.TempDir(), "file")
				ctx := &fuse{Context: t.Context(), blow: func() { w.wreck(path, round%2 == 0) }}
				ctx.left.Store(1 + w.rng.Int32N(4))
				var failure error
				if work == "merge" || work == "erasure" {
					x, err := postings.SaveAndMap(path)
					require.NoError(t, err)
					if work == "merge" {
						_, failure = inverted.Join([]*inverted.Index{x}).Run(ctx, "")
					} else {
						failure = x.ErasePostings(ctx, path, inverted.Unwanted{}.With(x, []sets.Run{{End: 9}}).Rows, func() {})
					}
					x.Release()
				} else {
					mapped, err := w.copyOf(t.Context(), vectors, path)
					require.NoError(t, err)
					ctx.blow()
					_, failure = w.copyOf(t.Context(), mapped, "")
					require.False(t, mapped.IsErased(uint32(mapped.Rows()-1)))
					mapped.Close()
				}
				if failure != nil {
					require.ErrorIs(t, failure, segfile.ErrDamaged)
					failures++
				}
			}
			require.Positive(t, failures) // the other damage is to parts that are not read
		})
	}
}
