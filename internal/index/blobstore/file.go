package blobstore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	blobsSuffix   = ".blobs"
	listingSuffix = ".list"
)

// A file holds records. Only the newest file of the running process grows.
type file struct {
	*os.File
	number uint32
	// mapped may reach past the file's end.
	mapped []byte
	// readers is read-locked around each read, so that close can wait for them.
	readers sync.RWMutex

	// These belong to Store.mu.
	size, live int64
	growing    bool
	// untrimmed is why the file may have text beyond its size.
	untrimmed error

	// These belong to Erase: how much garbage the file had at its last run, and where.
	erased int64
	zeroed map[gap]bool
	// doubted says that zeros have been written and not synced, so reading them back proves nothing.
	doubted bool
}

// openFile maps the file, with room to grow to the capacity.
func openFile(dir string, number uint32, flag, capacity int) (*file, error) {
	handle, err := os.OpenFile(filepath.Join(dir, fmt.Sprintf("%08d%s", number, blobsSuffix)), flag, 0o600)
	if err != nil {
		return nil, err
	}
	f := &file{File: handle, number: number}
	if err := f.mapAll(capacity); err != nil {
		return nil, errors.Join(err, handle.Close())
	}
	return f, nil
}

func (f *file) mapAll(capacity int) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	f.size = info.Size()
	if f.mapped, err = unix.Mmap(int(f.Fd()), 0, max(int(f.size), capacity, 1), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return fmt.Errorf("mapping %s: %w", f.Name(), err)
	}
	// Only single chunks are read through the mapping.
	return unix.Madvise(f.mapped, unix.MADV_RANDOM)
}

func (f *file) listingPath() string { return strings.TrimSuffix(f.Name(), blobsSuffix) + listingSuffix }

// unlinked reports whether something has deleted the file. It can still be read, until the process ends.
func (f *file) unlinked() bool {
	info, err := f.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0
}

// awaitReaders returns once the reads that are under way have ended.
func (f *file) awaitReaders() {
	f.readers.Lock()
	defer f.readers.Unlock()
}

// close needs the file to be out of Store.files, so that no new reader finds it.
func (f *file) close() {
	f.readers.Lock()
	defer f.readers.Unlock()
	_ = unix.Munmap(f.mapped) // all that counts has been synced
	_ = f.Close()
}

// remove takes the listing first, so that none outlives its file.
func (f *file) remove() error {
	f.close()
	for _, path := range []string{f.listingPath(), f.Name()} {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func fileNumbers(dir string) ([]uint32, error) {
	entries, err := os.ReadDir(dir)
	var numbers []uint32
	for _, e := range entries {
		digits, ok := strings.CutSuffix(e.Name(), blobsSuffix)
		if number, err := strconv.ParseUint(digits, 10, 32); ok && err == nil {
			numbers = append(numbers, uint32(number))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
