package audit

import (
	"container/list"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	// probeName is the file that is synced in place of the trail while no response is. Nothing reads it.
	probeName  = "SYNC_PROBE"
	probeBytes = 4 << 10
	// mostWaits bounds the waits that are kept between two calls of Wait.
	mostWaits = 256
)

// waits follows how long responses wait for the trail.
type waits struct {
	mu sync.Mutex
	// recent has those since usual was worked out.
	recent []time.Duration
	usual  time.Duration
	// underWay has when each of the others began, oldest first.
	underWay list.List
	idle     bool
	probing  bool
}

// measure runs a wait for the trail. One that fails says nothing of the disk's speed, unless its caller has given up.
func (w *waits) measure(ctx context.Context, wait func() error) error {
	w.mu.Lock()
	began := w.underWay.PushBack(time.Now())
	w.mu.Unlock()
	err := wait()
	w.mu.Lock()
	defer w.mu.Unlock()
	took := time.Since(w.underWay.Remove(began).(time.Time))
	if len(w.recent) < mostWaits && (err == nil || ctx.Err() != nil) {
		w.recent = append(w.recent, took)
	}
	return err
}

// Wait returns the median wait for the trail since it was last called, or the last such median if none has ended. It is at
// least the age of the oldest that is under way.
func (s *Service) Wait() time.Duration {
	w := &s.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.idle = len(w.recent) == 0; !w.idle {
		slices.Sort(w.recent)
		w.usual, w.recent = w.recent[len(w.recent)/2], w.recent[:0]
	}
	if oldest := w.underWay.Front(); oldest != nil {
		return max(w.usual, time.Since(oldest.Value.(time.Time)))
	}
	return w.usual
}

// ProbeIfIdle times a sync for a later Wait, if the last found no response. It doesn't wait for the disk.
func (s *Service) ProbeIfIdle() {
	w := &s.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.idle || w.probing {
		return
	}
	w.probing = true
	go func() {
		_ = w.measure(context.Background(), func() error { return syncProbe(filepath.Join(s.Node.DataDir, probeName)) }) // Ready tells of a disk that fails
		w.mu.Lock()
		defer w.mu.Unlock()
		w.probing = false
	}()
}

func syncProbe(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeBytes))
	return errors.Join(err, file.Sync(), file.Close())
}
