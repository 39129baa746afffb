// Package blobstore keeps an index node's content on disk, in files that grow only at their ends.
//
// The table lists only blobs that have been synced. Dropping one is not
// durable: it comes back after a restart, unless Erase has run, and the
// caller judges it again.
package blobstore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
)

var (
	// ErrAbsent means that the blob store has no such blob.
	ErrAbsent = errors.New("content is not here")
	// ErrFull means that the disk has no room for more.
	ErrFull = errors.New("the disk is full")
	// ErrClosed means that the blob store has been closed.
	ErrClosed = errors.New("the blob store is closed")
)

// A Slot is a content.Key without pointers. Doc is a hash, which gives the partition and may be shared:
// it is the random ID that tells blobs apart.
type Slot struct{ Doc, ID uint64 }

// SlotOf returns the slot of a key.
func SlotOf(key content.Key) Slot { return Slot{Doc: keys.Hash(key.Doc), ID: key.ID} }

// Partition returns the partition of the slot's document.
func (s Slot) Partition() keys.Bucket { return keys.Bucket(s.Doc % keys.Partitions) }

// A Tag says whose word can make a blob garbage: that history's or a successor's, once the epoch is closed.
type Tag struct{ History, Epoch uint64 }

// outlasts reports whether a blob with this tag is kept at least as long as one with the other.
func (t Tag) outlasts(other Tag) bool {
	return token.SameOrigin(t.History, other.History) && t.Epoch >= other.Epoch
}

// A place is where a blob's bytes lie.
type place struct{ file, offset, size uint32 }

type entry struct {
	Tag
	place
	// A damaged blob is kept until it is replaced or reads back, since its other chunks still serve.
	damaged bool
}

// Options are what a blob store needs besides its directory.
type Options struct {
	// FileSize is where a file ends and the next begins. The default is 64 MiB.
	FileSize int
	// Damaged is told when a blob that counted as sound can't be read, or fails its checksums. It must not block.
	Damaged func(Slot)
	Log     *slog.Logger
	// Sync makes a file or a directory durable. Tests replace it, to see what a power loss would leave.
	Sync func(*os.File) error
}

// A Store is safe for concurrent use.
type Store struct {
	dir     string
	options Options
	writer  writer

	// mu is never held during I/O.
	mu    sync.RWMutex
	table [keys.Partitions]map[Slot]entry
	files map[uint32]*file
	// suspects has the damaged blobs, and perhaps some that have since been replaced.
	suspects map[Slot]bool
}

// Open reads the directory, creating it if need be. It skips what is damaged.
func Open(dir string, options Options) (*Store, error) {
	if options.FileSize == 0 {
		options.FileSize = 64 << 20
	}
	if options.Sync == nil {
		options.Sync = (*os.File).Sync
	}
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	d := &Store{dir: dir, options: options, files: map[uint32]*file{}, suspects: map[Slot]bool{}}
	for partition := range d.table {
		d.table[partition] = map[Slot]entry{}
	}
	numbers, err := fileNumbers(dir)
	if err != nil {
		return nil, err
	}
	for _, number := range numbers {
		if err := d.load(number); err != nil {
			d.closeFiles()
			return nil, fmt.Errorf("loading content file %d in %s: %w", number, dir, err)
		}
		d.writer.last = number
	}
	d.writer.start(d)
	return d, nil
}

// load needs files in rising order, because the last copy of a blob counts.
func (d *Store) load(number uint32) error {
	f, err := openFile(d.dir, number, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	d.files[number] = f
	items, err := f.readListing()
	if err != nil && !errors.Is(err, errNoListing) {
		return err
	}
	if err != nil {
		// What a killed process left in the page cache must not count as synced.
		if err := d.syncFile(f.File, planted.On(planted.UnsyncedSalvage)); err != nil {
			return err
		}
		var isWhole bool
		if items, isWhole, err = f.salvage(); err != nil {
			return err
		}
		if isWhole {
			d.list(f, items)
		} else { // the next start tries again, since the error may pass
			d.options.Log.Error("a part of a content file can't be read, and must come from another replica", "file", f.Name())
		}
	}
	for _, it := range items {
		d.set(it.Slot, it.entry)
	}
	return nil
}

// list saves a finished file's listing. Without one, the next start is only slower.
func (d *Store) list(f *file, items []item) {
	if err := f.writeListing(items); err != nil {
		d.options.Log.Warn("can't list a content file", "file", f.Name(), "error", err)
	}
}

// set and unset need d.mu.
func (d *Store) set(slot Slot, e entry) {
	d.unset(slot)
	d.table[slot.Partition()][slot] = e
	d.files[e.file].live += recordSize(e.size)
}

func (d *Store) unset(slot Slot) {
	if e, ok := d.table[slot.Partition()][slot]; ok {
		d.files[e.file].live -= recordSize(e.size)
		delete(d.table[slot.Partition()], slot)
	}
}

func (d *Store) lookup(slot Slot) (entry, bool) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	e, ok := d.table[slot.Partition()][slot]
	return e, ok
}

// Has reports whether the blob is synced and not known to be damaged.
func (d *Store) Has(slot Slot) bool {
	e, ok := d.lookup(slot)
	return ok && !e.damaged
}

// Drop forgets a blob, unless it has been put again under another tag.
func (d *Store) Drop(slot Slot, tag Tag) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.table[slot.Partition()][slot].Tag == tag {
		d.unset(slot)
	}
}

// Each calls visit with the blobs of some partitions, a page at a time and with
// no lock held. It may miss those that are put meanwhile.
func (d *Store) Each(partitions keys.Set, visit func([]Held)) {
	page := make([]Held, 0, pageSize)
	d.each(partitions, func(items []item) {
		page = page[:0]
		for _, it := range items {
			page = append(page, Held{it.Slot, it.Tag, it.place})
		}
		visit(page)
	})
}

// Held is one copy of a blob in the blob store. A blob that has been written again is another Held.
type Held struct {
	Slot Slot
	Tag  Tag
	at   place
}

// pageSize bounds the work done under d.mu, which searches need.
const pageSize = 256

func (d *Store) each(partitions keys.Set, visit func([]item)) {
	page := make([]item, 0, pageSize)
	d.mu.RLock()
	for partition := range keys.Bucket(keys.Partitions) {
		if !partitions.Has(partition) {
			continue
		}
		for slot, e := range d.table[partition] {
			if page = append(page, item{slot, e}); len(page) == pageSize {
				d.mu.RUnlock()
				visit(page)
				page = page[:0]
				d.mu.RLock()
			}
		}
	}
	d.mu.RUnlock()
	visit(page)
}

// Stats are a blob store's totals.
type Stats struct {
	Blobs, Files     int
	Bytes, LiveBytes int64
	// Failure is why the next write is likely to fail, if it is.
	Failure error
}

// Stats returns the totals.
func (d *Store) Stats() Stats {
	full := d.checkRoom()
	d.mu.RLock()
	defer d.mu.RUnlock()
	s := Stats{Files: len(d.files), Failure: cmp.Or(full, d.writer.failure)}
	for _, blobs := range &d.table {
		s.Blobs += len(blobs)
	}
	for _, f := range d.files {
		s.Bytes += f.size
		s.LiveBytes += f.live
	}
	return s
}

// Close waits for writes and reads in progress. Later ones fail.
func (d *Store) Close() {
	d.writer.stop()
	d.closeFiles()
}

func (d *Store) closeFiles() {
	d.mu.Lock()
	files := d.files
	d.files = map[uint32]*file{}
	for _, blobs := range &d.table {
		clear(blobs)
	}
	d.mu.Unlock()
	for _, f := range files {
		f.close()
	}
}
