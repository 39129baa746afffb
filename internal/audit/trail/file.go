package trail

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"larkmoor.example/picket/internal/durable"
)

// A file grows by zeros ahead of its entries, by as much as it holds, within
// these bounds. Most syncs then have no size or extent to record.
const leastRoom, mostRoom = 32 << 10, 2 << 20

// A file is the segment that is being written.
type file struct {
	vfs.File
	path       string
	made       time.Time
	used, size int64
}

// createFile returns once the file and its opening would survive a power loss.
func createFile(dir string, s Segment, opening []byte) (*file, error) {
	f := &file{path: filepath.Join(dir, s.Name()), made: time.Now()}
	var err error
	if f.File, err = vfs.Default.Create(f.path, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	if err = f.append(opening); err == nil {
		err = durable.SyncDir(dir)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close(), os.Remove(f.path))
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
	if err := f.SyncData(); err != nil {
		return err
	}
	if _, err := os.Stat(f.path); err != nil { // a deleted file goes on taking writes
		return err
	}
	f.used = end
	return nil
}

// finish gives back the zeros, and whatever a failed append left.
func (f *file) finish() error { return errors.Join(f.Close(), os.Truncate(f.path, f.used)) }
