package durable

import (
	"fmt"
	"sync"
	"time"
)

// HangAfter is how long one operation may take before a disk counts as hung, and no longer as slow.
const HangAfter = 10 * time.Second

// ErrHung is the failure of a disk that hangs.
var ErrHung = fmt.Errorf("an operation has taken over %v", HangAfter)

// A Watchdog lets those who wait for a disk give up while it hangs. Its zero value is ready for use.
type Watchdog struct {
	mu   sync.Mutex
	hung chan struct{}
}

// Hung returns a channel that is closed if the running operation has hung, or once it or a later one does.
func (w *Watchdog) Hung() <-chan struct{} {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.channel()
}

func (w *Watchdog) channel() chan struct{} {
	if w.hung == nil {
		w.hung = make(chan struct{})
	}
	return w.hung
}

// Do runs one operation at a time. It counts seconds as they pass, so that a pause of the process isn't blamed on the disk.
func (w *Watchdog) Do(operation func() error) error {
	var timer *time.Timer
	left := HangAfter
	w.mu.Lock()
	timer = time.AfterFunc(time.Second, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if left -= time.Second; left > 0 {
			timer.Reset(time.Second)
		} else if left == 0 {
			close(w.channel())
		}
	})
	w.mu.Unlock()
	err := operation()
	w.mu.Lock()
	defer w.mu.Unlock()
	if timer.Stop(); left == 0 {
		w.hung = nil
	}
	left = 0 // a timer that has just fired then does nothing
	return err
}
