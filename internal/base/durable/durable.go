// Package durable makes directories and their entries survive a power loss.
package durable

import (
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// MakeDir is MakeDirIn the operating system's files.
func MakeDir(dir string) error { return MakeDirIn(vfs.Default, dir) }

// MakeDirIn is a durable MkdirAll. The parents are synced even if they exist,
// since whoever made them may not have.
func MakeDirIn(files vfs.FS, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for {
		if files == vfs.Default && unix.Access(dir, unix.R_OK|unix.W_OK) != nil {
			return nil // we made nothing in it or above it
		}
		if err := SyncDirIn(files, dir); err != nil || dir == filepath.Dir(dir) {
			return err
		}
		dir = filepath.Dir(dir)
	}
}

// SyncDir is SyncDirIn the operating system's files.
func SyncDir(dir string) error { return SyncDirIn(vfs.Default, dir) }

// SyncDirIn makes the names in a directory durable.
func SyncDirIn(files vfs.FS, dir string) error {
	handle, err := files.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(handle.Sync(), handle.Close())
}
