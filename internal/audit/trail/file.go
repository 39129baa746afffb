package trail

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/base/planted"
)

// A file grows by zeros ahead of its entries, by as much as it holds, within
// these bounds. Most syncs then have no size or extent to record. Responses wait
// for the zeros, so a step is kept to what a disk writes in a millisecond or two.
const leastRoom, mostRoom = 32 << 10, 256 << 10

// A file is the segment that is being written.
type file struct {
	vfs.File
	dir        Dir
	segment    Segment
	made       time.Time
	used, size int64
}

// createFile returns once the file and its opening would survive a power loss.
func createFile(dir Dir, s Segment, opening []byte) (*file, error) {
	f := &file{dir: dir, segment: s, made: time.Now()}
	var err error
	if f.File, err = dir.FS.Create(dir.path(s), vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err = f.append(opening); err == nil {
		err = dir.syncNames()
	}
	if err != nil {
		return nil, errors.Join(err, f.Close(), dir.Remove(s))
	}
	return f, nil
}

// append returns once the data is on disk.
func (f *file) append(data []byte) error {
	end := f.used + int64(len(data))
	if _, err := f.WriteAt(data, f.used); err != nil {
		return err
	}
	if end > f.size {
		room := min(max(end, leastRoom), mostRoom)
		if _, err := f.WriteAt(make([]byte, room), end); err != nil {
			return err
		}
		f.size = end + room
	}
	if !planted.On(planted.UnsyncedTrail) {
		if err := f.SyncData(); err != nil {
			return err
		}
	}
	if _, err := f.dir.FS.Stat(f.dir.path(f.segment)); err != nil { // a deleted file goes on taking writes
		return err
	}
	f.used = end
	return nil
}

// finish gives back the zeros, and whatever a failed append left.
func (f *file) finish() (err error) {
	if onDisk, ok := f.File.(interface{ Truncate(int64) error }); ok { // files in memory can't shrink
		err = onDisk.Truncate(f.used)
	}
	return errors.Join(err, f.Close())
}

func (f *file) extent() Extent { return Extent{Segment: f.segment, Size: f.used} }
