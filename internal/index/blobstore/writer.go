package blobstore

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/base/space"
	"larkmoor.example/picket/internal/schema/content"
)

const (
	// flushSize is how much is gathered for one write to the file.
	flushSize = 1 << 20
	// groupSize ends a group, so that its first caller doesn't wait for ever more.
	groupSize = 32 << 20
)

// errReserve is the ErrFull of a disk that still has the room that compaction needs.
var errReserve = fmt.Errorf("%w", ErrFull)

// An addition is one record to append. If it has a place, it moves the blob from there.
type addition struct {
	item
	blob []byte
}

func (a addition) moves() bool { return a.file != 0 }

type request struct {
	additions []addition
	// finish ends the growing file.
	finish bool
	done   chan error
}

// The writer is the one goroutine that appends. Requests that arrive during a
// sync share the next.
type writer struct {
	*Store
	requests      chan request
	quit, stopped chan struct{}
	failure       error // belongs to Store.mu

	last   uint32 // the highest file number used
	active *file
	listed []item // the active file's synced records
	end    int64  // where the next record goes
	buffer []byte // the bytes just before end
	// unsynced are the records that the table is yet to get, and origins says
	// where each moves from.
	unsynced []item
	origins  []place
	tags     map[Slot]Tag // of unsynced
}

// Put returns once the blobs are synced. After an error, some of them may be.
func (d *Store) Put(tag Tag, blobs []content.Blob) error {
	additions := make([]addition, len(blobs))
	for i, blob := range blobs {
		additions[i] = addition{item{SlotOf(blob.Key()), entry{Tag: tag}}, blob}
	}
	return d.writer.submit(request{additions: additions})
}

func (w *writer) start(d *Store) {
	w.Store, w.tags = d, map[Slot]Tag{}
	w.requests, w.quit, w.stopped = make(chan request), make(chan struct{}), make(chan struct{})
	go w.run()
}

func (w *writer) stop() {
	close(w.quit)
	<-w.stopped
}

func (w *writer) submit(r request) error {
	r.done = make(chan error, 1)
	select {
	case w.requests <- r:
		return <-r.done
	case <-w.quit:
		return ErrClosed
	}
}

func (w *writer) run() {
	defer close(w.stopped)
	defer w.finish()
	for {
		select {
		case <-w.quit:
			return
		case first := <-w.requests:
			group, err := w.commit(first)
			if err != nil {
				w.abandon()
			}
			if errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) {
				err = fmt.Errorf("%w: %w", ErrFull, err)
			}
			w.mu.Lock()
			if w.failure = err; errors.Is(err, errReserve) {
				w.failure = nil // Stats looks for itself
			}
			w.mu.Unlock()
			for _, r := range group {
				r.done <- err
			}
		}
	}
}

// commit appends the request and those that wait behind it, and syncs once.
func (w *writer) commit(r request) (group []request, err error) {
	for size, more := 0, true; more; {
		group = append(group, r)
		if err := w.append(r.additions); err != nil {
			return group, err
		}
		for _, a := range r.additions {
			size += len(a.blob)
		}
		if more = size < groupSize && !r.finish; more {
			select {
			case r = <-w.requests:
			default:
				more = false
			}
		}
	}
	if err = w.sync(); err == nil && r.finish {
		w.finish()
	}
	return group, err
}

func (w *writer) append(additions []addition) error {
	if len(additions) > 0 && !additions[0].moves() {
		if err := w.checkRoom(); err != nil {
			return err
		}
	}
	for _, a := range additions {
		if !w.needed(a) {
			continue
		}
		size := uint32(len(a.blob))
		if err := w.makeRoom(recordSize(size)); err != nil {
			return err
		}
		w.origins = append(w.origins, a.place)
		a.place = place{w.active.number, uint32(w.end) + headerSize, size}
		w.unsynced, w.tags[a.Slot] = append(w.unsynced, a.item), a.Tag
		w.buffer, w.end = appendRecord(w.buffer, a.Tag, a.blob), w.end+recordSize(size)
		if len(w.buffer) >= flushSize {
			if err := w.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// needed keeps the last copy of a blob in the files the one whose tag counts.
func (w *writer) needed(a addition) bool {
	if tag, ok := w.tags[a.Slot]; ok {
		return !a.moves() && !tag.outlasts(a.Tag)
	}
	e, ok := w.lookup(a.Slot)
	if a.moves() {
		return e.place == a.place
	}
	return !ok || e.damaged || !e.outlasts(a.Tag)
}

// checkRoom keeps enough of the disk free for compaction to make more.
func (d *Store) checkRoom() error {
	disk, err := space.Of(d.dir)
	if err != nil {
		return err
	}
	if free := disk.AvailBytes; free < min(2*uint64(d.options.FileSize), disk.TotalBytes/16) {
		return fmt.Errorf("%w: %d MiB are left under %s", errReserve, free>>20, d.dir)
	}
	return nil
}

// makeRoom begins a new file unless the record fits in the active one.
func (w *writer) makeRoom(size int64) error {
	if w.active != nil && w.end+size <= int64(w.options.FileSize) {
		return nil
	}
	if err := w.sync(); err != nil {
		return err
	}
	w.finish()
	w.last++
	f, err := openFile(w.dir, w.last, os.O_RDWR|os.O_CREATE|os.O_EXCL, max(w.options.FileSize, int(size)))
	if err != nil {
		return err
	}
	f.growing = true
	w.active, w.end = f, 0
	w.mu.Lock()
	w.files[f.number] = f
	w.mu.Unlock()
	return w.syncPath(w.dir, planted.On(planted.UnsyncedContentName))
}

func (w *writer) flush() error {
	_, err := w.active.WriteAt(w.buffer, w.end-int64(len(w.buffer)))
	if w.buffer = w.buffer[:0]; cap(w.buffer) > 4*flushSize {
		w.buffer = nil
	}
	return err
}

// sync makes the unsynced records durable, and only then enters them in the table.
func (w *writer) sync() error {
	if len(w.unsynced) == 0 {
		return nil
	}
	if err := w.flush(); err != nil {
		return err
	}
	if err := w.syncFile(w.active.File, planted.On(planted.UnsyncedContent)); err != nil {
		return err
	}
	if w.active.unlinked() {
		return fmt.Errorf("%s has been deleted", w.active.Name())
	}
	origins := w.origins
	for page := range slices.Chunk(w.unsynced, pageSize) {
		w.mu.Lock()
		w.active.size = w.end
		for i, it := range page {
			if from := origins[i]; from.file == 0 || w.table[it.Slot.Partition()][it.Slot].place == from {
				w.set(it.Slot, it.entry)
			}
		}
		w.mu.Unlock()
		origins = origins[len(page):]
	}
	w.listed = append(w.listed, w.unsynced...)
	w.forgetUnsynced()
	return nil
}

func (w *writer) forgetUnsynced() {
	w.unsynced, w.origins, w.buffer = w.unsynced[:0], w.origins[:0], w.buffer[:0]
	clear(w.tags)
}

// abandon cuts off what wasn't synced and ends the file, since after a failed
// sync a second can succeed without having written anything.
func (w *writer) abandon() {
	w.forgetUnsynced()
	if w.active == nil {
		return
	}
	f := w.active
	err := w.trim(f)
	w.finish()
	if err == nil && f.size == 0 {
		err = w.removeIfUnused(f)
	}
	if w.noteTrim(f, err) != nil { // from here on, the file is Erase's
		w.options.Log.Warn("can't trim a content file", "error", err)
	}
}

// finish needs everything synced.
func (w *writer) finish() {
	if w.active == nil {
		return
	}
	w.list(w.active, w.listed)
	w.mu.Lock()
	w.active.growing = false
	w.mu.Unlock()
	w.active, w.listed = nil, nil
}
