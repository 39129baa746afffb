package inverted

import (
	"cmp"
	"context"
	"sync"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

// Bounds are a second, coarser index, which is derived from the first and lives only in memory. Its rows are blocks of the
// first one's rows, and its postings are grades: each says the most that the term earns in any row of the block. They only
// choose which rows a search reads, so no score depends on them. journal/bounds-for-blocks.md has the figures.

const (
	blockRows = kernel.BlockRows
	// leastBounded is the count from which a list has bounds. A search grades a shorter one itself.
	leastBounded = 256
	// boundsShare says that bounds take about one part in so many of their index's size.
	boundsShare = 6
	// mostAllocated is how much memory bounds take from the system at a time.
	mostAllocated = 32 << 20
	cacheLine     = 64
)

type bounds struct {
	grades *keyword.Grades
	blocks int
	lists  map[keyword.Term]list
	forms  forms

	arena *pages.Arena
	spare []byte // the rest of the latest allocation
	size  int    // of all allocations
	// readers counts the searches that have acquired them.
	readers sync.WaitGroup
}

// BoundsSize returns how many bytes the index's bounds take, which is 0 if it has none.
func (x *Index) BoundsSize() int {
	b := x.acquireBounds()
	if b == nil {
		return 0
	}
	defer b.readers.Done()
	return b.size
}

// ExpectedBoundsSize returns about how many bytes MakeBounds would take.
func (x *Index) ExpectedBoundsSize() int {
	return cmp.Or(int(x.lastBoundsSize.Load()), x.Size()/boundsShare)
}

// acquireBounds returns the bounds, or nil. The caller is then one of their readers.
func (x *Index) acquireBounds() *bounds {
	x.boundsMu.RLock()
	defer x.boundsMu.RUnlock()
	if x.bounds != nil {
		x.bounds.readers.Add(1)
	}
	return x.bounds
}

// replaceBounds takes new bounds, or nil. It frees the old ones, and so waits for the searches that read them.
func (x *Index) replaceBounds(b *bounds) {
	x.boundsMu.Lock()
	old := x.bounds
	x.bounds = b
	x.boundsMu.Unlock()
	if old != nil {
		old.readers.Wait()
		old.arena.Free()
	}
}

// DropBounds frees the bounds, unless they are being made or erased.
func (x *Index) DropBounds() {
	if x.deriving.TryLock() {
		defer x.deriving.Unlock()
		x.replaceBounds(nil)
	}
}

// MakeBounds gives the index bounds, unless its postings are being erased. It calls rest after every millisecond or so of work.
func (x *Index) MakeBounds(ctx context.Context, rest func()) error {
	if !x.deriving.TryLock() {
		return nil
	}
	defer x.deriving.Unlock()
	if x.file != nil { // it is mapped for searches, which want no reading ahead
		x.file.ReadAhead(true)
		defer x.file.ReadAhead(false)
	}
	b := &bounds{
		grades: keyword.NewGrades(x.lengths[:x.Rows()]), blocks: (x.Rows() + blockRows - 1) / blockRows,
		lists: map[keyword.Term]list{}, arena: pages.NewArena(),
	}
	if err := segfile.Guard(func() error { return b.derive(ctx, x, rest) }); err != nil {
		b.arena.Free()
		return err
	}
	x.lastBoundsSize.Store(int64(b.size))
	x.replaceBounds(b)
	return nil
}

func (b *bounds) derive(ctx context.Context, x *Index, rest func()) error {
	const rowsAtOnce, workBetweenRests = 16 * windowRows, 200_000
	var postings, grades []rowPosting
	var encoded []byte
	work, before := 0, keyword.Term(0)
	step := func(more int) bool {
		if work += more; work >= workBetweenRests {
			work = 0
			rest()
		}
		return ctx.Err() == nil
	}
	if err := b.forms.derive(x, b.arena, step); err != nil {
		return err
	}
	b.size = len(segfile.Bytes(b.forms.spans))
	for entries := x.entries(); len(entries) > 0 && step(16); {
		term, own, after := cutEntry(entries)
		l := openList(own, x.Rows())
		// An entry that repeats the term before it has been erased.
		if l.count >= leastBounded && term != before && !x.isTier(term) {
			grades = grades[:0]
			for start := 0; start < x.Rows(); start += rowsAtOnce {
				postings = l.appendRun(postings[:0], Run{Start: uint32(start), End: uint32(min(start+rowsAtOnce, x.Rows()))})
				grades = b.appendGrades(grades, x, postings)
				step(len(postings))
			}
			encoded = appendList(encoded[:0], grades, b.blocks)
			if err := b.add(term, encoded, x.ExpectedBoundsSize()); err != nil {
				return err
			}
		}
		x.file.Verify(entries[:len(entries)-len(after)])
		entries, before = after, term
	}
	return ctx.Err()
}

// isTier reports whether a term is a tier of another, which only samples read.
func (x *Index) isTier(term keyword.Term) bool { return x.Count(inTier(term, -1)) > 0 }

// appendGrades appends the grade of each block that has some of the postings.
func (b *bounds) appendGrades(to []rowPosting, x *Index, postings []rowPosting) []rowPosting {
	last, best := len(to)-1, ^rowPosting(0)
	to = append(to, postings...)
	for _, p := range postings {
		// These conditions can't be predicted, and are simple enough to need no branches.
		next := pack(p.row()/blockRows, keyword.Posting(b.grades.Of(p.posting(), x.lengths[p.row()])))
		if next.row() != best.row() {
			last++
		}
		if next.row() != best.row() {
			best = next
		}
		best = max(best, next)
		to[last] = best
	}
	return to[:last+1]
}

// add keeps a term's list. It ends at the end of a cache line, so that no group of a dense one straddles two.
func (b *bounds) add(term keyword.Term, encoded []byte, expectedSize int) error {
	size := (len(encoded) + cacheLine - 1) / cacheLine * cacheLine
	if size > len(b.spare) {
		if b.spare = pages.Allocate[byte](b.arena, max(size, min(expectedSize/8, mostAllocated))); b.spare == nil {
			return b.arena.Err()
		}
		b.size += len(b.spare)
	}
	kept := b.spare[size-len(encoded) : size]
	copy(kept, encoded)
	b.lists[term], b.spare = openList(kept, b.blocks), b.spare[size:]
	return nil
}
