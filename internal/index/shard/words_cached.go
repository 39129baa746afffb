package shard

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pages"
)

// The text of results streams through the page cache, and pushes out the postings. A search that misses one of their
// pages holds a worker while the disk reads it, and it waits for the slowest shard. So while searches by words arrive,
// the postings are locked in memory as far as there is some to spare, and the rest are touched now and then.
// journal/postings-in-memory.md has the figures.
const (
	keepInterval = 15 * time.Second
	// keepRestFactor bounds the work where the postings don't fit the memory.
	keepRestFactor = 9
)

func (s *Shard) keepWordsCached(ctx context.Context) {
	clock.Every(ctx, keepInterval, func() {
		wanted := s.searchedByWords.Swap(false)
		duty := clock.DutyCycle{RestFactor: keepRestFactor, LongestRest: time.Second}
		rest := func() bool {
			duty.Rest(ctx)
			return ctx.Err() == nil
		}
		for _, x := range s.acquireWords() {
			if wanted {
				x.Keep(pages.HasSpare, rest)
			} else if !pages.HasSpare() {
				x.Unlock()
			}
			x.Release()
		}
	})
}

// acquireWords returns every segment's postings, to be released. A view would keep merged segments' vectors in memory too.
func (s *Shard) acquireWords() (indexes []*inverted.Index) {
	v := s.acquire()
	if v == nil {
		return nil
	}
	defer v.release()
	for _, p := range v.parts {
		indexes = append(indexes, p.segment.words().acquire())
	}
	return indexes
}
