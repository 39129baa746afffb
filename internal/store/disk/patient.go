package disk

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const spaceRetry = 100 * time.Millisecond

// Patient is a filesystem whose writes wait for space instead of failing.
// Pebble can't go on after a failed write, and a restart would cost the
// replica its vote. A replica that waits merely looks paused: it acknowledges
// nothing, and still answers reads. A failed sync is never retried, since the
// kernel may have dropped the pages.
type Patient struct {
	vfs.FS
	waiting atomic.Int32
}

// Full reports whether some write is waiting for space.
func (p *Patient) Full() bool { return p.waiting.Load() > 0 }

func noSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

func (p *Patient) retry(try func() error) error {
	err := try()
	if !noSpace(err) {
		return err
	}
	p.waiting.Add(1)
	defer p.waiting.Add(-1)
	for noSpace(err) {
		time.Sleep(spaceRetry)
		err = try()
	}
	return err
}

func (p *Patient) open(try func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if err := p.retry(func() (err error) { file, err = try(); return err }); err != nil {
		return nil, err
	}
	return patientFile{file, p}, nil
}

// Create implements vfs.FS.
func (p *Patient) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (p *Patient) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return p.open(func() (vfs.File, error) { return p.FS.ReuseForWrite(from, to, category) })
}

// Rename implements vfs.FS.
func (p *Patient) Rename(from, to string) error {
	return p.retry(func() error { return p.FS.Rename(from, to) })
}

// MkdirAll implements vfs.FS.
func (p *Patient) MkdirAll(dir string, perm os.FileMode) error {
	return p.retry(func() error { return p.FS.MkdirAll(dir, perm) })
}

type patientFile struct {
	vfs.File
	fs *Patient
}

func (f patientFile) Write(b []byte) (written int, err error) {
	err = f.fs.retry(func() error {
		n, err := f.File.Write(b[written:])
		written += n
		return err
	})
	return written, err
}
