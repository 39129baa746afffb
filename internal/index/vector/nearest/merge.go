package nearest

import (
	"context"
	"iter"
	"runtime"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// An Origin is some rows of a segment, on their way into another.
type Origin struct {
	Segment *Segment
	Rows    Run
}

// A Merge makes one segment of rows of others, with no loss of precision.
type Merge struct {
	// Origins yields the rows in their new order. It is run several times.
	Origins iter.Seq[Origin]
	// Path, unless it is empty, is where to save the segment as it is made. Its codes and tails, which are four
	// fifths of it, then never pass through memory, and it needs Warm once the origins have been closed.
	Path string
	// Idle may be nil. While it reports that no searches are arriving, the merge uses more than one core.
	Idle func() bool
}

// Run makes the segment, yielding often.
func (m Merge) Run(ctx context.Context) (*Segment, error) {
	rows := 0
	for o := range m.Origins {
		rows += o.Rows.rows()
	}
	seg, fill := newSegment(rows), m.inMemory
	if m.Path != "" {
		fill = m.onDisk
	}
	if err := segfile.Guard(func() error { return fill(job{ctx: ctx, idle: m.Idle}, seg) }); err != nil {
		seg.Close()
		return nil, err
	}
	return seg, nil
}

func (m Merge) inMemory(j job, seg *Segment) error {
	st, err := newStore(seg.rows)
	seg.store.Store(st)
	if err != nil {
		return err
	}
	row := 0
	err = m.eachPiece(j, func(codes []kernel.Code, tails []tail) {
		copy(st.codes[row:], codes)
		row += copy(st.tails[row:], tails)
	})
	if err != nil {
		return err
	}
	return seg.index(j, m.signs)
}

func (m Merge) onDisk(j job, seg *Segment) error {
	w, err := segfile.Create(m.Path, format, seg.rows*len(kernel.Code{}), seg.rows*tailBytes)
	if err != nil {
		return err
	}
	defer w.Discard()
	if err := m.eachPiece(j, func(codes []kernel.Code, _ []tail) { w.Append(segfile.Bytes(codes)) }); err != nil {
		return err
	}
	if err := m.eachPiece(j, func(_ []kernel.Code, tails []tail) { w.Append(segfile.Bytes(tails)) }); err != nil {
		return err
	}
	file, err := w.Map()
	if err != nil {
		return err
	}
	st := storeIn(file)
	seg.store.Store(st)
	file.ReadAhead(true)
	if err := seg.index(j, m.signs); err != nil {
		return err
	}
	if err := st.findErased(); err != nil { // this also verifies the codes that the index was made from
		return err
	}
	file.ReadAhead(false)
	w.Add(segfile.Bytes(seg.signs.tiles))
	seg.path = m.Path
	return w.Commit()
}

// eachPiece visits the codes and tails of the origins, a few at a time. A copy can't be preempted, and a long one
// would hold up the collector, and so every goroutine.
func (m Merge) eachPiece(j job, visit func([]kernel.Code, []tail)) error {
	const step = 1024
	sincePause := 0
	for o := range m.Origins {
		st := o.Segment.store.Load()
		for at := o.Rows.Start; at < o.Rows.End; at += step {
			end := min(at+step, o.Rows.End)
			visit(st.codes[at:end], st.tails[at:end])
			st.verify(at, end)
			if sincePause += int(end - at); sincePause < step {
				continue
			}
			if err := j.pause(); err != nil {
				return err
			}
			sincePause = 0
		}
		runtime.KeepAlive(st)
	}
	return nil
}

func (m Merge) signs(yield func(uint64) bool) {
	for o := range m.Origins {
		for row := o.Rows.Start; row < o.Rows.End; row++ {
			if !yield(o.Segment.signs.get(row)) {
				return
			}
		}
		runtime.KeepAlive(o.Segment)
	}
}
