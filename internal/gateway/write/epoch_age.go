package write

import (
	"bytes"
	"os"
	"path/filepath"
	"time"
)

// An epochAge tells how long the staging epoch has lasted. It keeps the epoch in a file, whose time says when it
// began, so that epochs close and superseded text is erased however often gateways restart. The file is only a hint:
// to close an epoch early makes puts stage again, and harms nothing.
type epochAge struct {
	path  string
	epoch []byte
	began time.Time // zero until an epoch is known
}

func loadEpochAge(dataDir string) *epochAge {
	a := &epochAge{path: filepath.Join(dataDir, "epoch")}
	epoch, err := os.ReadFile(a.path)
	if err != nil {
		return a
	}
	if info, err := os.Stat(a.path); err == nil && info.ModTime().Before(time.Now()) {
		a.epoch, a.began = epoch, info.ModTime()
	}
	return a
}

// of returns the age of an epoch, given its value in the store.
func (a *epochAge) of(epoch []byte) time.Duration {
	if a.began.IsZero() || !bytes.Equal(epoch, a.epoch) {
		a.epoch, a.began = epoch, time.Now()
		_ = os.WriteFile(a.path, epoch, 0o600) // without it, a restart only makes this epoch longer
	}
	return time.Since(a.began)
}
