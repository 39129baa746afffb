package mirror

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/base/refusal"
)

var errReloading = refusal.Unavailable(refusal.CatchingUp, "this gateway is loading both stores again, for an upgrade")

// Reload drops the mirror and its saved copy, and returns once the follower has scanned the stores for another.
func (f *Follower) Reload(ctx context.Context) error {
	old, err := f.Mirror()
	if err != nil {
		return err // a load that is under way may have begun too early
	}
	if err := f.discard(old); err != nil {
		return err
	}
	for m := old; m == nil || m == old; m = f.current.Load() {
		if !clock.Sleep(ctx, retryPause/10) {
			return ctx.Err()
		}
	}
	return nil
}

func (f *Follower) discard(m *Mirror) error {
	f.replacing.Lock()
	defer f.replacing.Unlock()
	err := os.Remove(f.File)
	if err == nil {
		err = durable.SyncDir(filepath.Dir(f.File))
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	m.Fail(errReloading)
	return nil
}

// replaceSaved makes a file the saved mirror, unless the mirror that it holds has failed meanwhile.
func (f *Follower) replaceSaved(m *Mirror, path string) error {
	f.replacing.Lock()
	defer f.replacing.Unlock()
	if err := m.Progress().Err; err != nil {
		return err
	}
	return os.Rename(path, f.File) // if a crash undoes this, the older file serves
}
