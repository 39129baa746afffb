package shard

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/index/inverted"
)

// The text of results streams through the page cache, and pushes out whatever was used longest ago. Most pages of the
// postings are used only every minute or so, yet a search that misses one holds a worker while the disk reads it, and
// it waits for the slowest shard. So while searches by words arrive, the postings are touched now and then, and the
// system drops text instead.
const (
	touchInterval = 15 * time.Second
	// touchRestFactor bounds the work where the postings don't fit the memory.
	touchRestFactor = 9
)

func (s *Shard) keepWordsCached(ctx context.Context) {
	clock.Every(ctx, touchInterval, func() {
		if s.searchedByWords.Swap(false) {
			s.touchWords(ctx)
		}
	})
}

func (s *Shard) touchWords(ctx context.Context) {
	v := s.acquire()
	if v == nil {
		return
	}
	// A view would keep merged segments' vectors in memory for as long as this takes.
	var indexes []*inverted.Index
	for _, p := range v.parts {
		indexes = append(indexes, p.segment.words().acquire())
	}
	v.release()
	duty := clock.DutyCycle{RestFactor: touchRestFactor, LongestRest: time.Second}
	for _, x := range indexes {
		x.Touch(func() bool {
			duty.Rest(ctx)
			return ctx.Err() == nil
		})
		x.Release()
	}
}
