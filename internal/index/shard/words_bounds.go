package shard

import (
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pages"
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
	if !s.derived.MakeRoom(spare, pages.Bounds, x.ExpectedBoundsSize()) {
		return
	}
	if err := x.MakeBounds(s.running, func() { rest() }); err != nil && s.running.Err() == nil {
		s.log.Warn("cannot make bounds for a segment's postings, so searches by words will be slower", "error", err)
		if segfile.IsUnsound(err) {
			s.hurryScrubs()
		}
	}
}

// dropBounds frees at least so many bytes of bounds, or all of them.
func (s *Shard) dropBounds(bytes int) (freed int) {
	for _, x := range s.acquireWords() {
		if size := x.BoundsSize(); size > 0 && freed < bytes {
			x.DropBounds()
			freed += size - x.BoundsSize()
		}
		x.Release()
	}
	return freed
}

func (s *Shard) boundsBytes() (bytes int) {
	for _, x := range s.acquireWords() {
		bytes += x.BoundsSize()
		x.Release()
	}
	return bytes
}
