package history

import (
	"encoding/gob"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// format starts every record. A record is a zstd stream of gob values: this
// string, and then the events.
const format = "picket chaos record 2"

const markEvery = time.Second

// Recorder writes a record. It is safe for concurrent use.
type Recorder struct {
	queue chan *Event
	done  chan error

	mu       sync.Mutex
	open     map[*Event]Time // started and not yet added
	lastMark Time
}

// NewRecorder starts a record in w. It calls watch with each event, in the
// record's order, on one goroutine.
func NewRecorder(w io.Writer, terms Terms, watch func(*Event)) *Recorder {
	r := &Recorder{queue: make(chan *Event, 1<<14), done: make(chan error), open: map[*Event]Time{}}
	go func() { r.done <- r.write(w, watch) }()
	r.Add(&Event{Kind: Begin, Start: Now(), Terms: &terms})
	return r
}

// Start returns an event that starts now. No Mark passes it until it is added.
func (r *Recorder) Start(kind Kind) *Event {
	r.mu.Lock()
	defer r.mu.Unlock()
	e := &Event{Kind: kind, Start: Now()}
	r.open[e] = e.Start
	return e
}

// Note adds an event that has no duration.
func (r *Recorder) Note(kind Kind, message string) {
	now := Now()
	r.Add(&Event{Kind: kind, Start: now, End: now, Outcome: Outcome{Message: message}})
}

// Add appends an event, which must not change afterwards.
func (r *Recorder) Add(e *Event) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.open, e)
	r.queue <- e
	if now := Now(); now.Sub(r.lastMark) >= markEvery {
		r.lastMark = now
		for _, start := range r.open {
			now = min(now, start)
		}
		r.queue <- &Event{Kind: Mark, Start: now}
	}
}

// Close ends the record. Cause is why the run was cut short, or nil.
func (r *Recorder) Close(cause error) error {
	finish := &Event{Kind: Finish, Start: Now()}
	if cause != nil {
		finish.Message = cause.Error()
	}
	r.queue <- finish
	close(r.queue)
	return <-r.done
}

func (r *Recorder) write(w io.Writer, watch func(*Event)) error {
	packer, _ := zstd.NewWriter(w, zstd.WithEncoderConcurrency(1)) // fails only on a bad option
	encoder := gob.NewEncoder(packer)
	err := encoder.Encode(format)
	for e := range r.queue {
		if err == nil {
			err = encoder.Encode(e)
		}
		if err == nil && e.Kind == Mark {
			err = packer.Flush()
		}
		watch(e)
	}
	return errors.Join(err, packer.Close())
}
