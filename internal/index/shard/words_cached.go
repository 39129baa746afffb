package shard

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector"
)

// While searches by words arrive, the files of postings are copied into private memory, as far as there is some to spare.
// Searches needn't verify what they read there, and the text of results, which streams through the page cache, can't push
// it out. The rest stays mapped, and is touched now and then. journal/postings-in-memory.md and
// checking-postings-once.md have the figures. The codes of long vectors are copied likewise, into what memory is left.
const (
	// keepInterval is short, since the system can't take a copy back as it would a cached page.
	keepInterval  = time.Second
	touchInterval = 15 * time.Second
	// keepMargin is what must be spare for more to be copied, so that the same part doesn't come and go.
	keepMargin = 64 << 20
	// Copying is done once, and soon repays its time. Touching never ends where the postings don't fit the memory.
	keepRestFactor, touchRestFactor = 2, 9
)

func (s *Shard) keepWordsCached(ctx context.Context) {
	var touchDue atomic.Bool
	s.workers.Go(func() {
		clock.Every(ctx, touchInterval, func() {
			if touchDue.Swap(false) {
				rest := resting(ctx, touchRestFactor)
				s.eachWordsFile(func(f *segfile.File) { f.Touch(rest) })
			}
		})
	})
	var relieved time.Time
	relieve := func() {
		relieved = time.Now()
		s.giveBackCopies(pages.Spare)
		s.dropBounds(pages.Spare)
	}
	clock.Every(ctx, keepInterval, func() {
		relieve()
		pause := resting(ctx, keepRestFactor)
		rest := func() bool {
			if time.Since(relieved) >= keepInterval { // a large file takes half a minute
				relieve()
			}
			return pause()
		}
		if s.searchedByWords.Swap(false) {
			s.keepAndBoundWords(pages.Spare, rest)
			touchDue.Store(true)
		}
		if s.searchedByVector.Swap(false) {
			s.keep(s.eachVectorsFile, pages.Spare, rest)
		}
	})
}

// resting returns a function that rests for so many times as long as was worked, and reports whether to go on.
func resting(ctx context.Context, factor int) func() bool {
	duty := clock.DutyCycle{RestFactor: factor, LongestRest: time.Second}
	return func() bool {
		duty.Rest(ctx)
		return ctx.Err() == nil
	}
}

// keep copies files into memory while there is some to spare.
func (s *Shard) keep(eachFile func(func(*segfile.File)), spare func() int, rest func() bool) {
	hasRoom := func() bool { return spare() > keepMargin }
	eachFile(func(f *segfile.File) {
		if err := f.Keep(hasRoom, rest); err != nil {
			s.log.Warn("cannot read a segment's file into memory", "error", err)
			if segfile.IsUnsound(err) {
				s.hurryScrubs()
			}
		}
	})
}

// giveBackCopies frees as much of the copies as memory is short.
func (s *Shard) giveBackCopies(spare func() int) {
	short, freed := sync.OnceValue(func() int { return -spare() }), 0
	giveBack := func(f *segfile.File) {
		if f.Copied() > 0 {
			freed += f.GiveBack(short() - freed)
		}
	}
	s.eachVectorsFile(giveBack)
	s.eachWordsFile(giveBack)
}

// eachVectorsFile holds only the segments that have such a file, where a view would keep all of them from being freed.
func (s *Shard) eachVectorsFile(visit func(*segfile.File)) {
	v := s.acquire()
	if v == nil {
		return
	}
	var held []*segment
	for i := range v.parts {
		if seg := v.parts[i].segment; vector.FileOf(seg.vectors) != nil {
			seg.refs.Add(1)
			held = append(held, seg)
		}
	}
	v.release()
	for _, seg := range held {
		visit(vector.FileOf(seg.vectors))
		seg.release()
	}
}

func (s *Shard) eachWordsFile(visit func(*segfile.File)) {
	for _, x := range s.acquireWords() {
		if !x.InHeap() {
			visit(x.File())
		}
		x.Release()
	}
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
