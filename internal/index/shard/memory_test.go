package shard

import (
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

func TestSearchesDuringMergesAndErasuresWhileMemoryComesAndGoes(t *testing.T) {
	for name, space := range map[string]embed.Space{"hashed": embed.DefaultSpace, "long": {Model: "long", Dimensions: 100}} {
		t.Run(name, func(t *testing.T) {
			w := world{newTwinIn(t, space, 1, small), 100, 30, 8, true}
			w.grant("folder:steady", "user:ana")
			w.fill("steady", 400, in("steady")) // enough rows for a search to use bounds
			w.awaitMerges()

			var tasks sync.WaitGroup
			done := make(chan struct{})
			defer tasks.Wait()
			defer close(done)
			repeat := func(step func() bool) {
				tasks.Go(func() {
					for step() {
						select {
						case <-done:
							return
						default:
						}
					}
				})
			}
			s, hybrid := w.shard, w.hybridRequest("w40 w41", 2000)
			byWords := w.hybridRequest("w3 w9 w20 w30", 10)
			byWords.Vector = nil
			for _, req := range []*wire.ShardSearchRequest{hybrid, byWords} {
				want := s.Search(req)
				require.NotEmpty(t, want)
				repeat(func() bool { return assert.Equal(t, want, s.Search(req)) })
			}
			plenty, lacking, goOn := func() int { return math.MaxInt }, func() int { return -math.MaxInt }, func() bool { return true }
			repeat(func() bool {
				s.keepAndBoundWords(plenty, goOn)
				s.keep(s.eachVectorsFile, plenty, goOn)
				s.derived.Relieve(lacking)
				return true
			})
			for range 3 {
				for range 100 {
					w.change()
				}
				w.fill("hidden", 400, in("private")) // which merges the steady rows again, and kills the last round's
				w.purge()
			}
		})
	}
}

func TestCopiesLeaveThePageCacheWhatAnUpgradeNeeds(t *testing.T) {
	w := world{newTwinIn(t, embed.DefaultSpace, 1, small), 100, 30, 8, true}
	w.fill("steady", 400, in("steady"))
	w.awaitMerges()
	const memory = 1 << 30
	s, goOn := w.shard, func() bool { return true }
	spare := func() int { return memory - s.copiedBytes() }
	s.keep(s.eachWordsFile, spare, goOn)
	require.Positive(t, s.copiedBytes())

	s.leaveToCache(memory/2, spare)()
	require.Positive(t, s.copiedBytes(), "there is room for both")

	done := s.leaveToCache(memory, spare)
	s.keep(s.eachWordsFile, spare, goOn)
	require.Zero(t, s.copiedBytes())

	done()
	s.keep(s.eachWordsFile, spare, goOn)
	require.Positive(t, s.copiedBytes())
}

func TestTextsThatLoseTheirCopyAreReadIntoThePageCacheAtOnce(t *testing.T) {
	w := world{newTwinIn(t, embed.DefaultSpace, 1, small), 100, 30, 8, true}
	w.fill("steady", 400, in("steady"))
	w.awaitMerges()
	s, now := w.shard, time.Now()
	s.stop()
	s.workers.Wait()
	var due toucher
	partsTouched := func() (parts int) {
		due.texts.Store(true)
		s.touchIfDue(&due, now, func() bool { parts++; return true })
		return parts
	}
	s.keep(s.eachWordsFile, func() int { return math.MaxInt }, func() bool { return true })
	require.Zero(t, partsTouched())
	s.giveBackCopies(math.MaxInt)
	require.Positive(t, partsTouched())
	require.Zero(t, partsTouched())
	now = now.Add(touchInterval)
	require.Positive(t, partsTouched())
}
