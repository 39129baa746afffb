package long

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/pages"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

const (
	// The mean is that of meanSample rows. With under meanFrom it is left at zero, since it outlives their erasure.
	meanSample, meanFrom = 4096, 256
	// stepRows are worked on before other goroutines get a turn.
	stepRows = 32
	// fetchRows of a mapped segment are asked for at once.
	fetchRows = 1024
)

// A Builder collects the rows of a segment, in order. It is for one goroutine.
//
// It doesn't copy the rows of other segments until it writes them out, so a merge needs no memory for codes.
type Builder struct {
	engine *Engine
	pieces []piece
	rows   int

	added      *Segment // the codes and scales that Add has made
	x, scratch []float32
}

// A piece is a run of another segment, which starts at row first of the new one.
type piece struct {
	from  *Segment
	run   nearest.Run
	first int
}

// NewBuilder returns a builder with no rows.
func (e *Engine) NewBuilder() *Builder {
	return &Builder{engine: e, added: &Segment{engine: e}, x: e.newVector(), scratch: e.newVector()}
}

// Add appends a row with a unit vector. A row whose vector is all zeros has none, and no search returns it.
func (b *Builder) Add(v []float32) {
	b.engine.rotate(b.x, v, b.scratch)
	to, row := b.added, b.added.Rows()
	if len(to.codes)+len(b.x) > cap(to.codes) {
		to.codes = slices.Grow(to.codes, max(len(to.codes), len(b.x))) // append would copy them many times
	}
	to.codes = to.codes[:len(to.codes)+len(b.x)]
	to.scales = append(to.scales, encode(to.code(row), b.x))
	b.AddFrom(to, nearest.Run{Start: uint32(row), End: uint32(row + 1)})
}

// AddFrom appends rows of another segment, with no loss of precision. That must stay as it is until Finish returns.
func (b *Builder) AddFrom(from *Segment, run nearest.Run) {
	if n := len(b.pieces); n > 0 && b.pieces[n-1].from == from && b.pieces[n-1].run.End == run.Start {
		b.pieces[n-1].run.End = run.End
	} else if run.Start < run.End {
		b.pieces = append(b.pieces, piece{from, run, b.rows})
	}
	b.rows += int(run.End - run.Start)
}

// Finish indexes the rows on the calling goroutine, yielding often. Unless path is empty, it saves the segment there
// as it goes, and leaves the codes on disk. The builder can't be used again.
func (b *Builder) Finish(ctx context.Context, path string) (*Segment, error) {
	seg := b.engine.newSegment()
	if err := segfile.Guard(func() error { return b.build(ctx, seg, path) }); err != nil {
		seg.Close()
		return nil, err
	}
	return seg, nil
}

func (b *Builder) build(ctx context.Context, seg *Segment, path string) error {
	b.findMean(seg.mean)
	if err := b.sketchRows(ctx, seg); err != nil {
		return err
	}
	if err := seg.makeColumns(ctx); err != nil {
		return err
	}
	if path == "" {
		return b.copyCodes(ctx, seg)
	}
	return b.saveAndMap(ctx, seg, path)
}

// eachRow calls do for every row in order, with the segment and row that it comes from.
func (b *Builder) eachRow(ctx context.Context, do func(row int, from *Segment, at int)) error {
	fetched := 0 // the pieces that have been asked for, or whose beginnings have
	for _, p := range b.pieces {
		start, end := int(p.run.Start), int(p.run.End)
		for ; fetched < len(b.pieces) && b.pieces[fetched].first < p.first+fetchRows; fetched++ {
			next := b.pieces[fetched]
			next.from.fetch(int(next.run.Start), min(int(next.run.End), int(next.run.Start)+fetchRows))
		}
		for at := start; at < end; at++ {
			if ahead := at + fetchRows; (at-start)%fetchRows == 0 && ahead < end {
				p.from.fetch(ahead, min(end, ahead+fetchRows))
			}
			row := p.first + at - start
			do(row, p.from, at)
			p.from.verify(at)
			if err := pace(ctx, row); err != nil {
				return err
			}
		}
	}
	return nil
}

// pace lets other goroutines run after every few steps of a long loop, and says if the loop should end.
func pace(ctx context.Context, step int) error {
	if step%stepRows != stepRows-1 {
		return nil
	}
	runtime.Gosched()
	return ctx.Err()
}

// origin returns the segment and row that a row comes from.
func (b *Builder) origin(row int) (*Segment, int) {
	i, found := slices.BinarySearchFunc(b.pieces, row, func(p piece, row int) int { return cmp.Compare(p.first, row) })
	if !found {
		i--
	}
	p := b.pieces[i]
	return p.from, int(p.run.Start) + row - p.first
}

// vector sets x to a row's rotated vector.
func (b *Builder) vector(x []float32, row int) {
	from, at := b.origin(row)
	from.vector(x, at)
	from.verify(at)
}

// sample returns up to count rows that have vectors, at random and in order, and has their codes fetched.
func (b *Builder) sample(count int) []int {
	random := rand.New(rand.NewPCG(uint64(b.rows), uint64(count)))
	rows, seen := make([]int, 0, min(count, b.rows)), 0
	for _, p := range b.pieces {
		for i, scale := range p.from.scales[p.run.Start:p.run.End] {
			if scale <= noVector {
				continue
			}
			if seen++; len(rows) < count {
				rows = append(rows, p.first+i)
			} else if replaced := random.IntN(seen); replaced < count {
				rows[replaced] = p.first + i
			}
		}
	}
	slices.Sort(rows)
	for _, row := range rows {
		from, at := b.origin(row)
		from.fetch(at, at+1)
	}
	return rows
}

func (b *Builder) findMean(mean []float32) {
	if b.rows < meanFrom {
		return
	}
	if rows := b.sample(meanSample); len(rows) >= meanFrom {
		for _, row := range rows {
			b.vector(b.x, row)
			kernel.AddScaled(mean, mean, b.x, 1/float32(len(rows)))
		}
	}
}

// sketchRows gives a segment that has its mean the rows' scales, their sketch and, if it is large, their records.
func (b *Builder) sketchRows(ctx context.Context, seg *Segment) error {
	seg.scales = pages.Allocate[float32](seg.arena, b.rows)
	seg.sketch = b.engine.newSketch(seg.arena, groupsFor(b.rows))
	if b.rows >= b.engine.recordsFrom {
		seg.records = records{pages.Allocate[kernel.Line](seg.arena, b.rows*b.engine.recordLines()), b.engine.recordLines()}
	}
	if err := seg.arena.Err(); err != nil {
		return err
	}
	sketcher := b.engine.newSketcher(seg.mean)
	var squares, count float64
	err := b.eachRow(ctx, func(row int, from *Segment, at int) {
		if seg.scales[row] = from.scales[at]; seg.scales[row] <= noVector {
			seg.blank(row)
			return
		}
		from.vector(b.x, at)
		squares += float64(sketcher.set(seg.sketch, row, b.x))
		if seg.hasRecords() {
			seg.records.set(row, sketcher.signs, seg.sketch.factor(row))
		}
		count++
	})
	seg.radius = sqrt(float32(squares / max(count, 1)))
	return err
}

func (b *Builder) copyCodes(ctx context.Context, seg *Segment) error {
	seg.codes = pages.Allocate[int8](seg.arena, b.rows*b.engine.width)
	if err := seg.arena.Err(); err != nil {
		return err
	}
	return b.eachRow(ctx, func(row int, from *Segment, at int) {
		if seg.scales[row] > noVector {
			copy(seg.code(row), from.code(at))
		}
	})
}
