package nearest

import (
	"context"
	"runtime"
)

// Builder collects the rows of a segment, in order. It is for one goroutine.
type Builder struct {
	seg  *Segment // its length is the capacity
	rows int
	err  error
}

// NewBuilder returns a builder with room for rows. Adding more costs a copy.
func NewBuilder(rows int) *Builder {
	seg, err := newSegment(rows)
	return &Builder{seg: seg, err: err}
}

// Add appends a row.
func (b *Builder) Add(v *Vector) {
	if !b.reserve(1) {
		return
	}
	x := rotate(v)
	encode(&x, &b.seg.codes[b.rows], &b.seg.tails[b.rows])
	b.rows++
}

// AddFrom appends rows of another segment, with no loss of precision.
func (b *Builder) AddFrom(from *Segment, run Run) {
	// A copy can't be preempted, and a long one would hold up the collector and so every goroutine.
	const step = 4096
	if !b.reserve(int(run.End - run.Start)) {
		return
	}
	for at, end := int(run.Start), int(run.End); at < end; at += step {
		copy(b.seg.codes[b.rows:], from.codes[at:min(at+step, end)])
		b.rows += copy(b.seg.tails[b.rows:], from.tails[at:min(at+step, end)])
	}
	runtime.KeepAlive(from)
}

func (b *Builder) reserve(more int) bool {
	if b.err == nil && b.rows+more > b.seg.Rows() {
		old, rows := b.seg, b.rows
		*b = *NewBuilder(max(2*rows, rows+more))
		b.AddFrom(old, Run{End: uint32(rows)})
		old.Close()
	}
	return b.err == nil
}

// Finish indexes the rows on the calling goroutine, yielding often. The builder can't be used again.
func (b *Builder) Finish(ctx context.Context) (*Segment, error) {
	seg, err := b.seg, b.err
	if err == nil {
		seg.codes, seg.tails, seg.signs = seg.codes[:b.rows], seg.tails[:b.rows], seg.signs[:blocksFor(b.rows)]
		err = seg.index(ctx)
	}
	*b = Builder{}
	if err != nil {
		seg.Close()
		return nil, err
	}
	return seg, nil
}

func (s *Segment) index(ctx context.Context) error {
	err := inSteps(ctx, s.Rows(), 1024, func(start, end int) {
		for row := start; row < end; row++ {
			s.signs[row/blockRows].Set(row%blockRows, signsOf(&s.codes[row], &s.tails[row]))
		}
	})
	if err != nil || s.Rows() < minCellsRows {
		return err
	}
	return s.buildCells(ctx)
}

// inSteps does n items of work a step at a time, letting other goroutines run between steps.
func inSteps(ctx context.Context, n, step int, do func(start, end int)) error {
	for at := 0; at < n; at += step {
		if at > 0 {
			runtime.Gosched()
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		do(at, min(at+step, n))
	}
	return nil
}
