package trail

import "slices"

// keptTail is how much of what is on disk stays in the tail, for a keeper that is a second or so behind.
const keptTail = 256 << 10

// A Tail is the end of the newest segment, from memory. It has every byte that may be copied and isn't on disk yet.
type Tail struct {
	Segment Segment
	// Place is the segment's place in the chain.
	Place int
	// Data begins at the offset Start, and ends with the entry Last. Its bytes never change.
	Data  []byte
	Start int64
	Last  uint64
}

// End returns the offset after the tail.
func (t Tail) End() int64 { return t.Start + int64(len(t.Data)) }

// Tail returns what may be copied now.
func (w *Writer) Tail() Tail {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.tail
}

// offerEarly puts the waiting group in the tail, if that is allowed, and its segment and the entries before it are there.
// It needs mu.
func (w *Writer) offerEarly() {
	g := w.waiting
	if g != nil && g.opening == nil && w.tail.Last >= g.before && w.opts.OffersEarly != nil && w.opts.OffersEarly() {
		w.offerGroup(g, w.head.Number)
	}
}

// offerWritten follows a group's sync. It needs mu.
func (w *Writer) offerWritten(g *group) {
	if g.opening != nil {
		w.tail = Tail{Segment: g.segment, Place: len(w.extents) - 1, Data: slices.Clone(g.opening), Last: g.before}
	}
	w.offerGroup(g, w.written.Number)
	w.offerEarly()
	if drop := w.file.used - keptTail - w.tail.Start; drop > 0 {
		w.tail.Data, w.tail.Start = w.tail.Data[drop:], w.tail.Start+drop
	}
}

func (w *Writer) offerGroup(g *group, last uint64) {
	if last > w.tail.Last {
		w.tail.Data, w.tail.Last = append(w.tail.Data, g.entries()[g.offered:]...), last
		g.offered = len(g.entries())
	}
}
