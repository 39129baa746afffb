package audit

import (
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
	recent  []time.Duration
	usual   time.Duration
	idle    bool
	probing bool
}

func (w *waits) add(took time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.recent) < mostWaits {
		w.recent = append(w.recent, took)
	}
}

// Wait returns the median wait for the trail since it was last called, or what it last returned if there was none.
func (s *Service) Wait() time.Duration {
	w := &s.waits
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.idle = len(w.recent) == 0; !w.idle {
		slices.Sort(w.recent)
		w.usual, w.recent = w.recent[len(w.recent)/2], w.recent[:0]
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
		if took, err := timeSync(filepath.Join(s.Node.DataDir, probeName)); err == nil { // Ready tells of a disk that fails
			w.add(took)
		}
		w.mu.Lock()
		defer w.mu.Unlock()
		w.probing = false
	}()
}

func timeSync(path string) (time.Duration, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	began := time.Now()
	_, err = file.Write(make([]byte, probeBytes))
	err = errors.Join(err, file.Sync(), file.Close())
	return time.Since(began), err
}
