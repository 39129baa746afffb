package segfile

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/base/durable"
)

// A file that was only unlinked would leave its bytes on the disk. So it goes in two steps: Remove renames it, and
// Shred zeroes and unlinks it once nothing maps it. The name tells a later process what is left to do. If a power cut
// undoes the renaming, any zeros fail the checksums, and so they do at a peer that was copying the file.

const removedSuffix = ".removed"

// syncFile makes a file durable. Tests replace it, to see what a power cut would leave.
var syncFile = (*os.File).Sync

// Remove takes a file's name away, and leaves the file to Shred. What is mapped of it stays readable.
func Remove(path string) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return os.Remove(path)
	}
	return os.Rename(path, filepath.Join(filepath.Dir(path), rand.Text()+removedSuffix))
}

// Removed lists the files of a directory that wait for Shred.
func Removed(dir string) (paths []string, err error) {
	files, err := os.ReadDir(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, file := range files {
		if filepath.Ext(file.Name()) == removedSuffix {
			paths = append(paths, filepath.Join(dir, file.Name()))
		}
	}
	return paths, err
}

// Shred durably zeroes a file that has been removed, and unlinks it. It does nothing while the file is mapped.
func Shred(ctx context.Context, path string) (gone bool, err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }() // what counts is synced by then
	if err := lock(file, unix.LOCK_EX); errors.Is(err, unix.EWOULDBLOCK) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := zeroAll(ctx, file); err != nil && !durable.IsFull(err) {
		return false, err
	}
	err = os.Remove(path)
	return err == nil, err
}

func zeroAll(ctx context.Context, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for at := int64(0); at < info.Size(); at += syncBytes {
		if err := durable.Overwrite(file, at, min(at+syncBytes, info.Size())); err != nil {
			return err
		}
		if err := errors.Join(syncFile(file), ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// openShared opens a file that Shred then leaves alone until it is closed.
func openShared(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := lock(file, unix.LOCK_SH); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func lock(file *os.File, how int) error {
	if err := unix.Flock(int(file.Fd()), how|unix.LOCK_NB); err != nil {
		return fmt.Errorf("locking %s: %w", file.Name(), err)
	}
	return nil
}
