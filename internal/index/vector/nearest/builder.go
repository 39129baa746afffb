package nearest

import (
	"context"
	"iter"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
)

// Builder collects the rows of a new segment, in order. It is for one goroutine.
type Builder struct {
	store *store // its length is the capacity
	signs []uint64
	err   error
}

// NewBuilder returns a builder with room for rows. Adding more costs a copy.
func NewBuilder(rows int) *Builder {
	st, err := newStore(rows)
	return &Builder{store: st, signs: make([]uint64, 0, rows), err: err}
}

// Add appends a row. One of all zeros stands for a chunk without a vector, and no search finds it.
func (b *Builder) Add(v *Vector) {
	row := len(b.signs)
	if b.err == nil && row == len(b.store.codes) {
		b.grow()
	}
	if b.err != nil {
		return
	}
	x := rotate(v)
	b.signs = append(b.signs, encode(&x, &b.store.codes[row], &b.store.tails[row]))
}

func (b *Builder) grow() {
	old := b.store
	b.store, b.err = newStore(2*len(old.codes) + 1)
	copy(b.store.codes, old.codes)
	copy(b.store.tails, old.tails)
	old.free()
}

// Finish indexes the rows, yielding often. The builder can't be used again.
func (b *Builder) Finish(ctx context.Context) (*Segment, error) {
	seg := newSegment(len(b.signs))
	seg.store.Store(b.store)
	err := b.err
	if err == nil {
		b.store.codes, b.store.tails = b.store.codes[:seg.rows], b.store.tails[:seg.rows]
		err = seg.index(job{ctx: ctx}, slices.Values(b.signs))
	}
	*b = Builder{}
	if err != nil {
		seg.Close()
		return nil, err
	}
	return seg, nil
}

// index makes what a search scans, given the signs of each row.
func (s *Segment) index(j job, signs iter.Seq[uint64]) error {
	s.signs.tiles = pages.Allocate[kernel.Tile](s.memory, tilesFor(s.rows))
	if err := s.memory.Err(); err != nil {
		return err
	}
	row := uint32(0)
	for rowSigns := range signs {
		if row%8192 == 0 {
			if err := j.pause(); err != nil {
				return err
			}
		}
		s.signs.set(row, rowSigns)
		row++
	}
	return s.derive(j)
}
