package shard

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/keyword"
)

// wreck truncates a file, or garbles a stretch of it, unless it has gone.
func (w *twin) wreck(path string, truncate bool) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if os.IsNotExist(err) {
		return
	}
	require.NoError(w.t, err)
	defer func() { require.NoError(w.t, f.Close()) }()
	info, err := f.Stat()
	require.NoError(w.t, err)
	at := w.rng.Int64N(info.Size())
	if truncate {
		require.NoError(w.t, f.Truncate(at))
		return
	}
	garbage := make([]byte, info.Size()-at)
	for i := range garbage {
		garbage[i] = byte(w.rng.Uint32())
	}
	_, err = f.WriteAt(garbage, at)
	require.NoError(w.t, err)
}

// searchEveryWay searches as a node does, and ignores the results.
func (w *twin) searchEveryWay() {
	s, req, terms := w.shard, w.query(100, "user:ana").ShardSearchRequest, keyword.Parse(`"w1" `+prose(w.rng, 8))
	search := func() { s.Search(req) }
	s.WithVectors(search)
	req.Keywords = &wire.Keywords{Query: terms.Encode(terms.Weigh(nil))}
	s.WithVectors(func() { s.WithWords(search) })
	req.Vector = nil
	s.WithWords(search)
	req.SampleTerms = []uint64{uint64(terms.Terms[0].Term)}
	s.WithWords(func() { s.Sample(req, onlyTurn{}) })
}

func TestWreckedFilesAreSurvivedAndMended(t *testing.T) {
	for suffix, space := range map[string]embed.Space{wordsSuffix: embed.DefaultSpace, vectorsSuffix: longSpace} {
		for seed := range uint64(12) {
			tuning := small
			tuning.largePostings = []int{1, math.MaxInt}[seed/2%2]
			w := newTwinIn(t, space, seed, tuning)
			w.grant("folder:f", "user:ana")
			w.fill("d", 10, in("f"))
			w.awaitMerges()
			w.awaitSound()
			for _, path := range w.files(suffix) {
				w.wreck(path, seed%2 == 0)
			}
			if seed%3 == 0 {
				w.update(Update{"d3", nil})
				w.purge()
			}
			for range 5 {
				w.searchEveryWay()
			}
			w.scrub()
			w.awaitSound()
			require.Equal(t, 4*len(w.versions), w.count("user:ana"))
			w.checkWords(w.query(100, "user:ana"))
		}
	}
}

func TestASearchThatTripsIsIncompleteAndStartsTheRepair(t *testing.T) {
	w := saved(t)
	w.awaitSound()
	// Unasked, the scrub would come to this file in an hour.
	flipByte(t, w.files(catalogSuffix)[0], inFirstArray)
	var nothing []int
	trip := func() { nothing[0]++ }
	require.False(t, w.shard.WithWords(trip))
	require.False(t, w.shard.WithVectors(trip))
	w.awaitSound()
	require.PanicsWithValue(t, "a broken invariant", func() { w.shard.WithWords(func() { panic("a broken invariant") }) })
}
