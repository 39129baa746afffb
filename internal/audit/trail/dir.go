package trail

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/base/planted"
)

// ErrShort means that a file ends before the offset that was to be written.
var ErrShort = errors.New("the file is shorter than the offset")

// A Dir holds one node's files of one gateway's trail.
type Dir struct {
	FS   vfs.FS
	Path string
}

// OnDisk returns a directory of the operating system's.
func OnDisk(path string) Dir { return Dir{FS: vfs.Default, Path: path} }

func (d Dir) path(s Segment) string { return d.FS.PathJoin(d.Path, s.Name()) }

// List returns the size of each segment. A directory that is gone has none.
func (d Dir) List() (map[Segment]int64, error) {
	names, err := d.FS.List(d.Path)
	if err != nil {
		return nil, unlessAbsent(err)
	}
	sizes := make(map[Segment]int64, len(names))
	for _, name := range names {
		s, ok := ParseName(name)
		if !ok {
			continue
		}
		info, err := d.FS.Stat(d.path(s))
		if err == nil {
			sizes[s] = info.Size()
		} else if unlessAbsent(err) != nil {
			return nil, err
		}
	}
	return sizes, nil
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// ReadAt returns up to limit bytes of a segment, and its whole size. An absent segment is empty.
func (d Dir) ReadAt(s Segment, offset, limit int64) (data []byte, size int64, err error) {
	f, err := d.FS.Open(d.path(s))
	if err != nil {
		return nil, 0, unlessAbsent(err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, 0, err
	}
	data = make([]byte, max(0, min(info.Size()-offset, limit)))
	n, err := f.ReadAt(data, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, 0, err
	}
	return data[:n], info.Size(), nil
}

// WriteAt writes part of a segment, and returns once that would survive a power loss. It leaves no hole, but
// returns ErrShort.
func (d Dir) WriteAt(s Segment, offset int64, data []byte) error {
	if offset > 0 {
		info, err := d.FS.Stat(d.path(s))
		if unlessAbsent(err) != nil {
			return err
		}
		if err != nil || info.Size() < offset {
			return ErrShort
		}
	}
	if len(data) == 0 {
		return nil
	}
	if offset == 0 {
		if err := d.make(); err != nil {
			return err
		}
	}
	f, err := d.FS.OpenReadWrite(d.path(s), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, offset)
	if err == nil && !planted.On(planted.UnsyncedTrailCopy) {
		err = f.SyncData()
	}
	if err = errors.Join(err, f.Close()); err != nil || offset > 0 {
		return err
	}
	return d.syncNames()
}

// Sync makes a segment durable, whose writer may have been killed before its own sync.
func (d Dir) Sync(s Segment) error {
	f, err := d.FS.Open(d.path(s))
	if err != nil {
		return unlessAbsent(err)
	}
	return errors.Join(f.Sync(), f.Close())
}

// Remove deletes a segment, if it is there.
func (d Dir) Remove(s Segment) error { return unlessAbsent(d.FS.Remove(d.path(s))) }

// make returns once the directory would survive a power loss.
func (d Dir) make() error {
	if planted.On(planted.UnsyncedTrailDir) {
		return d.FS.MkdirAll(d.Path, 0o700)
	}
	return durable.MakeDirIn(d.FS, d.Path)
}

// syncNames returns once the names of the files would survive a power loss.
func (d Dir) syncNames() error {
	if planted.On(planted.UnsyncedTrailName) {
		return nil
	}
	return durable.SyncDirIn(d.FS, d.Path)
}
