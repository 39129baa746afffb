package trail

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/durable"
)

const (
	// defaultSegmentBytes is small enough for a new keeper to catch up with while responses wait.
	defaultSegmentBytes = 32 << 20
	defaultSegmentAge   = time.Hour
)

var (
	errClosed = errors.New("the trail is closed")
	errHung   = fmt.Errorf("its disk hangs: %w", durable.ErrHung)
)

// Options shape a Writer.
type Options struct {
	Dir Dir
	// Revision returns a recent revision of the version store, which dates new segments.
	Revision func() uint64
	// The first write past either bound, unless that is 0, begins a new segment.
	SegmentBytes int64
	SegmentAge   time.Duration
	// OffersEarly, if set, says whether entries join the Tail before their sync. Each must then have wire.TrailEntry.Synced.
	OffersEarly func() bool
}

// A Writer writes one new chain. After its first failure it takes nothing more,
// since nobody knows what a failed sync left on disk. It is safe for concurrent use.
type Writer struct {
	Chain uint64

	opts       Options
	wake, stop chan struct{}
	ended      chan struct{}
	file       *file // the flusher's
	disk       durable.Watchdog

	mu sync.Mutex
	// waiting is the group that new entries join, or nil. head includes it.
	waiting       *group
	head, written Head
	extents       []Extent
	tail          Tail
	rotate        bool
	spare         []byte
	err           error
}

// An Extent is the part of a segment that is on disk. Those bytes never change.
type Extent struct {
	Segment
	Size int64
}

// An Offer is the part of a segment that may be copied from the disk.
type Offer struct {
	Extent
	// Newest says that no segment follows yet. Only then is Last set: the number of the extent's last entry.
	Newest bool
	Last   uint64
}

// A group is entries that share one sync.
type group struct {
	// buffer begins with the hash before the first entry, which is on disk by
	// the time that the group is written.
	buffer []byte
	// before is the number of that hash's entry, and offered how much of entries() is in the tail.
	before  uint64
	offered int
	// If opening is set, the group begins a segment.
	segment Segment
	opening []byte
	done    chan struct{}
	err     error
}

func (g *group) entries() []byte { return g.buffer[len(Hash{}):] }

// Create begins a chain.
func Create(opts Options) (*Writer, error) {
	opts.SegmentBytes, opts.SegmentAge = cmp.Or(
		opts.SegmentBytes,
		defaultSegmentBytes,
	), cmp.Or(
		opts.SegmentAge,
		defaultSegmentAge,
	)
	w := &Writer{
		Chain: rand.Uint64() | 1,
		opts:  opts,
		wake: make(
			chan struct{},
			1,
		),
		stop:  make(chan struct{}),
		ended: make(chan struct{}),
	}
	err := opts.Dir.make()
	if err != nil {
		return nil, err
	}
	first := w.nextSegment()
	if w.file, err = createFile(opts.Dir, first.segment, first.opening); err != nil {
		return nil, err
	}
	w.written, w.extents = w.head, []Extent{w.file.extent()}
	w.tail = Tail{Segment: first.segment, Data: first.opening}
	go w.flushAll()
	return w, nil
}

// nextSegment returns a group that begins a segment, and takes its name into the chain.
func (w *Writer) nextSegment() *group {
	g := &group{
		segment: Segment{Chain: w.Chain, Before: w.head.Number, Newest: w.head.Newest, Revision: w.opts.Revision()},
	}
	g.opening, w.head.Hash = g.segment.opening(w.head.Hash)
	return g
}

// Append adds an entry and returns its number, once it is on disk. After an
// error the entry may be in the trail, but its response must not be sent.
func (w *Writer) Append(ctx context.Context, start int64, payload []byte) (uint64, error) {
	entry, err := w.Add(start, payload)
	if err != nil {
		return 0, err
	}
	return entry.Number, entry.AwaitSync(ctx)
}

// An Added is an entry that may not be on disk yet.
type Added struct {
	Number uint64
	// InTail says that the entry may be copied already. Otherwise it may once it is on disk.
	InTail bool
	writer *Writer
	group  *group
}

// Add is the first half of Append, for a caller that has something else to wait for meanwhile.
func (w *Writer) Add(start int64, payload []byte) (Added, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := cmp.Or(w.err, w.Hung()); err != nil {
		return Added{}, err
	}
	g, f := w.join(), Frame{Number: w.head.Number + 1, Start: start, Payload: payload}
	g.buffer = appendFrame(g.buffer, &f)
	w.head.advance(f)
	w.offerEarly()
	return Added{f.Number, w.tail.Last == f.Number, w, g}, nil
}

// AwaitSync is the second half of Append.
func (a Added) AwaitSync(ctx context.Context) error {
	select {
	case <-a.group.done:
		return a.group.err
	case <-a.writer.disk.Hung():
		return errHung
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Hung returns an error for as long as a write hangs. The chain goes on if that write succeeds in the end.
func (w *Writer) Hung() error {
	select {
	case <-w.disk.Hung():
		return errHung
	default:
		return nil
	}
}

func (w *Writer) join() *group {
	if w.waiting != nil {
		return w.waiting
	}
	g := &group{}
	if w.rotate {
		g, w.rotate = w.nextSegment(), false
	}
	g.buffer, g.before, g.done = w.spare[:0], w.head.Number, make(chan struct{})
	g.buffer = append(g.buffer, w.head.Hash[:]...)
	w.waiting, w.spare = g, nil
	signal(w.wake)
	return g
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

func (w *Writer) flushAll() {
	defer close(w.ended)
	for {
		select {
		case <-w.wake:
		case <-w.stop:
			w.flush()
			return
		}
		if !w.flush() {
			return
		}
	}
}

// flush writes the waiting group, and reports whether the writer can go on.
func (w *Writer) flush() bool {
	w.mu.Lock()
	g, head := w.waiting, w.head
	w.waiting = nil
	if g != nil && g.opening == nil {
		w.rotate = w.file.used+int64(len(g.buffer)) >= w.opts.SegmentBytes ||
			time.Since(w.file.made) >= w.opts.SegmentAge
	}
	w.mu.Unlock()
	if g == nil {
		return true
	}
	g.err = w.disk.Do(func() error { return w.write(g) })

	w.mu.Lock()
	defer w.mu.Unlock()
	defer close(g.done)
	if g.err == nil {
		if w.written = head; cap(g.buffer) <= mostRoom {
			w.spare = g.buffer
		}
		if g.opening != nil {
			w.extents = append(w.extents, Extent{})
		}
		w.extents[len(w.extents)-1] = w.file.extent()
		w.offerWritten(g)
		return true
	}
	w.err = g.err
	if next := w.waiting; next != nil {
		next.err, w.waiting = g.err, nil
		close(next.done)
	}
	return false
}

func (w *Writer) write(g *group) error {
	if g.opening != nil {
		next, err := createFile(w.opts.Dir, g.segment, g.opening)
		if err != nil {
			return err
		}
		old := w.file
		w.file = next
		if err := old.finish(); err != nil {
			return err
		}
	}
	return w.file.append(g.entries())
}

// Head returns how much of the chain is on disk.
func (w *Writer) Head() Head {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.written
}

// Offer returns how much of the chain's i-th segment is on disk.
func (w *Writer) Offer(i int) Offer {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i < len(w.extents)-1 {
		return Offer{Extent: w.extents[i]}
	}
	return Offer{Extent: w.extents[i], Newest: true, Last: w.written.Number}
}

// Failed is closed once the writer has failed. Close then says why.
func (w *Writer) Failed() <-chan struct{} { return w.ended }

// Close writes what is waiting, after which Head is final. Call it once.
func (w *Writer) Close() error {
	w.mu.Lock()
	w.err = cmp.Or(w.err, errClosed)
	w.mu.Unlock()
	close(w.stop)
	<-w.ended
	if err := w.file.finish(); errors.Is(w.err, errClosed) {
		return err
	}
	return w.err
}
