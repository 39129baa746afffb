package disk

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/base/durable"
)

const (
	retryPause = 100 * time.Millisecond
	// readAttempts is how often the medium must fail a read before the file counts as damaged.
	readAttempts = 3
	// hangAfter is how long one operation may take before the disk counts as failing.
	hangAfter = durable.HangAfter
)

// A WatchedFS stands between Pebble and a disk that may be full or failing. Pebble
// panics at some failures and repeats others for ever, unheard. So here:
//
//   - An operation that the disk refuses waits, and is tried again until it works.
//     Blocked says so meanwhile, and the replica goes quiet: to its peers it looks
//     paused, and they elect another leader. So it does while an operation hangs.
//   - A read that the medium keeps failing is damage, which the peers can repair.
//   - A failed sync is never tried again, since the kernel may have dropped the
//     pages. It blocks for good, and SyncLost asks for a restart.
//
// While no replica is running on it, it waits only for space. Other errors then
// reach whoever is opening the files, and stop the node.
type WatchedFS struct {
	vfs.FS
	onFault  atomic.Pointer[func(error)]
	waiting  atomic.Int32
	cause    atomic.Pointer[error] // of the latest wait
	syncLost chan error
	// slowestSync is in nanoseconds. Of two syncs that end together, either may be kept.
	slowestSync atomic.Int64
	// journals holds a *journal for each manifest until it is closed, and each write-ahead log until it is removed or reused.
	journals sync.Map
}

// NewWatchedFS wraps a filesystem.
func NewWatchedFS(inner vfs.FS) *WatchedFS {
	return &WatchedFS{FS: inner, syncLost: make(chan error, 1)}
}

// SetOnFault says that a replica is running, and how to tell it of damage. Nil says that none is.
func (w *WatchedFS) SetOnFault(onFault func(error)) {
	if onFault == nil {
		w.onFault.Store(nil)
		return
	}
	w.onFault.Store(&onFault)
}

// Blocked returns the error that some operation is waiting out, or nil.
func (w *WatchedFS) Blocked() error {
	if w.waiting.Load() <= 0 {
		return nil
	}
	return *w.cause.Load()
}

// SyncLost delivers a failed sync's error once the disk takes syncs again. Waiting
// for that keeps a node with a dead disk up to say so, instead of restarting for ever.
func (w *WatchedFS) SyncLost() <-chan error { return w.syncLost }

// TakeSlowestSync returns the longest time that a sync has taken since the last call.
func (w *WatchedFS) TakeSlowestSync() time.Duration { return time.Duration(w.slowestSync.Swap(0)) }

// IsFull reports whether an error is a lack of space.
func IsFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// isUnreadable reports whether an error says that the medium has lost the data.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

var errHung = durable.ErrHung

// timed runs an operation, which counts as blocked from hangAfter until it ends.
func (w *WatchedFS) timed(operation func() error) error {
	timer := time.AfterFunc(hangAfter, func() {
		w.cause.Store(&errHung)
		w.waiting.Add(1)
	})
	err := operation()
	if !timer.Stop() {
		w.waiting.Add(-1)
	}
	return err
}

// write tries an operation until it works, if that is worth waiting for.
func (w *WatchedFS) write(try func() error) error {
	err := w.timed(try)
	if err == nil || !IsFull(err) && w.onFault.Load() == nil {
		return err
	}
	w.cause.Store(new(err))
	w.waiting.Add(1)
	defer w.waiting.Add(-1)
	for err != nil {
		w.cause.Store(new(err))
		time.Sleep(retryPause)
		err = try()
	}
	return nil
}

// read is write for an operation whose failure may be the answer, or damage.
func (w *WatchedFS) read(name string, try func() error) error {
	var err error
	attempt := func() error {
		err = try()
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrClosed) ||
			isUnreadable(err) {
			return nil
		}
		return err
	}
	for attempts := 1; w.write(attempt) == nil && isUnreadable(err); attempts++ {
		if attempts == readAttempts {
			return Damaged("%s can't be read: %w", name, err)
		}
		time.Sleep(retryPause)
	}
	return err
}

// report passes on damage, which Pebble wouldn't, since it only knows checksums.
func (w *WatchedFS) report(err error) error {
	if onFault := w.onFault.Load(); onFault != nil && errors.Is(err, ErrDamaged) {
		(*onFault)(err)
	}
	return err
}

// sync never returns after a failure.
func (w *WatchedFS) sync(dir string, try func() error) error {
	began := time.Now()
	err := w.timed(try)
	if err == nil {
		w.slowestSync.Store(max(w.slowestSync.Load(), int64(time.Since(began))))
		return nil
	}
	w.cause.Store(&err)
	w.waiting.Add(1)
	for time.Sleep(time.Second); w.probe(dir) != nil; {
		time.Sleep(time.Second)
	}
	select {
	case w.syncLost <- err:
	default:
	}
	select {}
}

// probe writes and syncs a small file.
func (w *WatchedFS) probe(dir string) error {
	name := w.PathJoin(dir, "PROBE")
	file, err := w.FS.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte("probe"))
	return errors.Join(err, file.SyncData(), file.Sync(), file.Close(), w.Remove(name))
}

func (w *WatchedFS) create(name string, try func() (vfs.File, error)) (vfs.File, error) {
	file := &watchedFile{fs: w, name: name, dir: w.PathDir(name)}
	if err := w.write(func() (err error) { file.File, err = try(); return err }); err != nil {
		return nil, err
	}
	if isJournal(w.PathBase(name)) {
		file.journal = &journal{}
		w.journals.Store(name, file.journal)
	}
	return file, nil
}

// Create implements vfs.FS.
func (w *WatchedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return w.create(name, func() (vfs.File, error) { return w.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS. It is two steps, and each is tried by itself. A spare file holds
// nothing that is needed, so if it has been deleted, the second step makes a new one.
func (w *WatchedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	w.journals.Delete(from)
	err := w.write(func() error {
		if err := w.FS.Rename(from, to); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return w.create(to, func() (vfs.File, error) { return w.OpenReadWrite(to, category) })
}

// Open implements vfs.FS.
func (w *WatchedFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file := &watchedFile{fs: w, name: name, dir: w.PathDir(name)}
	open := func() (err error) { file.File, err = w.FS.Open(name, options...); return err }
	if err := w.read(name, open); err != nil {
		return nil, w.report(err)
	}
	return file, nil
}

// OpenDir implements vfs.FS.
func (w *WatchedFS) OpenDir(name string) (vfs.File, error) {
	dir, err := w.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: dir, fs: w, name: name, dir: name}, nil
}

// Rename implements vfs.FS.
func (w *WatchedFS) Rename(from, to string) error {
	return w.write(func() error { return w.FS.Rename(from, to) })
}

// Link implements vfs.FS. Some file systems say with EPERM that they have no hard links. Pebble copies a file that it can't
// link, but not after that error.
func (w *WatchedFS) Link(from, to string) error {
	err := w.FS.Link(from, to)
	if errors.Is(err, syscall.EPERM) {
		return &os.LinkError{Op: "link", Old: from, New: to, Err: errors.ErrUnsupported}
	}
	return err
}

// Remove implements vfs.FS.
func (w *WatchedFS) Remove(name string) error {
	w.journals.Delete(name)
	return w.FS.Remove(name)
}

// RemoveAll implements vfs.FS.
func (w *WatchedFS) RemoveAll(dir string) error {
	for key := range w.journals.Range {
		if name := key.(string); name == dir || strings.HasPrefix(name, dir+string(os.PathSeparator)) {
			w.journals.Delete(name)
		}
	}
	return w.FS.RemoveAll(dir)
}

// MkdirAll implements vfs.FS.
func (w *WatchedFS) MkdirAll(dir string, perm os.FileMode) error {
	return w.write(func() error { return w.FS.MkdirAll(dir, perm) })
}

type watchedFile struct {
	vfs.File
	fs        *WatchedFS
	name, dir string
	journal   *journal // or nil
}

func (f *watchedFile) Write(b []byte) (written int, err error) {
	sum := f.journal.sumWith(b) // before the write, which may change b
	err = f.fs.write(func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	})
	if err == nil {
		f.journal.grow(written, sum)
	}
	return written, err
}

func (f *watchedFile) Read(b []byte) (n int, err error) {
	err = f.fs.read(f.name, func() (err error) {
		if n, err = f.File.Read(b); n > 0 {
			return nil // the next read meets the error again
		}
		return err
	})
	return n, f.fs.report(err)
}

func (f *watchedFile) ReadAt(b []byte, offset int64) (n int, err error) {
	err = f.fs.read(f.name, func() (err error) { n, err = f.File.ReadAt(b, offset); return err })
	return n, f.fs.report(err)
}

func (f *watchedFile) Sync() error { return f.fs.sync(f.dir, f.File.Sync) }

func (f *watchedFile) SyncData() error { return f.fs.sync(f.dir, f.File.SyncData) }

func (f *watchedFile) SyncTo(length int64) (fullSync bool, err error) {
	err = f.fs.sync(f.dir, func() (err error) { fullSync, err = f.File.SyncTo(length); return err })
	return fullSync, err
}

func (f *watchedFile) Close() error {
	if f.journal != nil && isLog(f.name) {
		f.journal.closed.Store(true)
	} else if f.journal != nil {
		f.fs.journals.CompareAndDelete(f.name, f.journal)
	}
	return f.File.Close()
}
