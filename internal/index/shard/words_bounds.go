package shard

import (
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// keepAndBoundWords copies first, which gains more and sooner. But it leaves room for the bounds, since a part that was given back
// for them would have to be read from the disk again.
func (s *Shard) keepAndBoundWords(spare func() int, rest func() bool) {
	reserved := 0
	for _, x := range s.acquireWords() {
		if lacksBounds(x) {
			reserved += x.ExpectedBoundsSize()
		}
		x.Release()
	}
	s.keep(s.eachWordsFile, func() int { return spare() - reserved }, rest)
	s.boundWords(spare, rest)
}

func lacksBounds(x *inverted.Index) bool {
	return !x.InHeap() && x.BoundsSize() == 0 && x.File().Damage() == nil
}

// boundWords gives bounds to the postings that are in files and have none, if there is memory to spare. Bounds save more for
// their size than copies of files do, so those make way for them.
func (s *Shard) boundWords(spare func() int, rest func() bool) {
	for _, x := range s.acquireWords() {
		if lacksBounds(x) {
			s.makeBounds(x, spare, rest)
		}
		x.Release()
	}
}

func (s *Shard) makeBounds(x *inverted.Index, spare func() int, rest func() bool) {
	spareAfter := func() int { return spare() - keepMargin - x.ExpectedBoundsSize() }
	if s.giveBackCopies(spareAfter); spareAfter() < 0 {
		return
	}
	if err := x.MakeBounds(s.running, func() { rest() }); err != nil && s.running.Err() == nil {
		s.log.Warn("cannot make bounds for a segment's postings, so searches by words will be slower", "error", err)
		if segfile.IsUnsound(err) {
			s.hurryScrubs()
		}
	}
}

// dropBounds frees bounds while memory is short.
func (s *Shard) dropBounds(spare func() int) {
	for _, x := range s.acquireWords() {
		if x.BoundsSize() > 0 && x.File().Copied() == 0 && spare() < 0 {
			x.DropBounds()
		}
		x.Release()
	}
}
