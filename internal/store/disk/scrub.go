package disk

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Tables lists a database's tables, as paths under the replica's directory.
func Tables(db *pebble.DB, name string) ([]string, error) {
	levels, err := db.SSTables()
	var paths []string
	for _, level := range levels {
		for _, table := range level {
			paths = append(paths, path.Join(name, fmt.Sprintf("%s.sst", table.BackingSSTNum)))
		}
	}
	return paths, err
}

// A journal is the length and checksum of what has been appended to a file. Pebble
// reads its write-ahead logs and manifests only at a start, and can't tell there
// whether a bad last record is damage or an interrupted write.
type journal struct {
	written atomic.Pointer[prefix]
	closed  atomic.Bool
}

// ErrClosedLog marks damage to a write-ahead log that has been closed. It is either a spare, or its records are
// still in memory. So it needs no repair, but the database must be flushed before a start tries to read it.
var ErrClosedLog = errors.New("a closed write-ahead log is damaged or gone")

type prefix struct {
	size int64
	sum  uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

func isJournal(name string) bool {
	return isLog(name) || strings.HasPrefix(name, "MANIFEST-")
}

func (j *journal) prefix() prefix {
	if written := j.written.Load(); written != nil {
		return *written
	}
	return prefix{}
}

// sumWith returns the checksum that the file will have with b appended.
func (j *journal) sumWith(b []byte) uint32 {
	if j == nil {
		return 0
	}
	return crc32.Update(j.prefix().sum, castagnoli, b)
}

func (j *journal) grow(by int, sum uint32) {
	if j != nil {
		j.written.Store(&prefix{size: j.prefix().size + int64(by), sum: sum})
	}
}

// A Scrubber reads files back and checks them. It reads past Pebble's cache and
// tells no replica of what it finds: that is for its caller to decide.
type Scrubber struct {
	FS *WatchedFS
	// Pace is called with the size of each read, and may wait. Its error ends the check.
	Pace func(bytes int) error
}

// CheckTable checks every block of a table. If the file is gone, the error is fs.ErrNotExist.
func (s Scrubber) CheckTable(ctx context.Context, name string) error {
	file, err := s.open(name)
	if err != nil {
		return err
	}
	dropCache(file.Fd())
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewReader(ctx, readable, options.MakeReaderOptions())
	if err != nil {
		return fmt.Errorf("%s: %w", name, errors.Join(err, readable.Close()))
	}
	if err := errors.Join(reader.ValidateBlockChecksums(), reader.Close()); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

// CheckJournals checks the write-ahead logs, and the manifests that are being written.
func (s Scrubber) CheckJournals() error {
	return s.FS.checkJournals(func(name string, j *journal) error { return s.checkJournal(name, j.prefix()) })
}

// checkJournals returns the first failure of a check. Damage to closed logs comes last, and is reported only once.
func (w *WatchedFS) checkJournals(check func(name string, j *journal) error) error {
	var closed []string
	for key, value := range w.journals.Range {
		name, j := key.(string), value.(*journal)
		err := check(name, j)
		if current, _ := w.journals.Load(name); err == nil || current != j { // it may have been removed or used again
			continue
		}
		if !IsDamage(err) || !j.closed.Load() {
			return err
		}
		closed = append(closed, name)
	}
	if len(closed) == 0 {
		return nil
	}
	for _, name := range closed {
		w.journals.Delete(name)
	}
	return fmt.Errorf("%w: %s", ErrClosedLog, strings.Join(closed, ", "))
}

// ForgetJournals is for when the databases have been closed, and their files may be moved.
func (w *WatchedFS) ForgetJournals() { w.journals.Clear() }

func (s Scrubber) checkJournal(name string, want prefix) error {
	file, err := s.open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return Damaged("%w", err)
	} else if err != nil {
		return err
	}
	defer file.Close()
	sum := crc32.New(castagnoli)
	size, err := io.Copy(sum, io.NewSectionReader(file, 0, want.size))
	if err == nil && (prefix{size, sum.Sum32()}) != want {
		return Damaged("%s doesn't hold what was written to it", name)
	}
	return err
}

func (s Scrubber) open(name string) (pacedFile, error) {
	// Its own WatchedFS has no replica to tell, and waits for nothing.
	file, err := NewWatchedFS(s.FS.FS).Open(name)
	return pacedFile{file, s.Pace}, err
}

type pacedFile struct {
	vfs.File
	pace func(int) error
}

func (f pacedFile) ReadAt(b []byte, offset int64) (int, error) {
	if err := f.pace(len(b)); err != nil {
		return 0, err
	}
	return f.File.ReadAt(b, offset)
}
