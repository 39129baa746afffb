package blobstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/keys"
)

const (
	// A file is compacted once one part in garbageShare of it is garbage, which
	// bounds both the disk used and how often a byte is copied.
	garbageShare = 4
	// A start or an erasure may begin a file. Small ones are joined when there are this many.
	smallFiles = 8
	// moveSize is how much compaction puts ahead of a waiting Put.
	moveSize = 4 << 20
	// smallMoveSize takes its place on a full disk.
	smallMoveSize = 64 << 10
)

// Compact rewrites the files that hold enough garbage, and those that have been deleted. It must not run twice at once.
func (d *Store) Compact(ctx context.Context) error {
	files := d.worthCompacting()
	if err := d.finishAny(files...); err != nil {
		return err
	}
	items := d.itemsOf(files...)
	for _, f := range files {
		err := d.compact(ctx, f, items[f.number], moveSize)
		if errors.Is(err, ErrFull) {
			err = d.compactWhenFull(ctx, f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// worthCompacting puts the emptiest first, which a full disk has room for.
func (d *Store) worthCompacting() []*file {
	unlinked := d.unlinkedFiles()
	d.mu.RLock()
	defer d.mu.RUnlock()
	var chosen, small []*file
	for _, f := range d.files {
		garbage := f.size - f.live
		switch {
		case slices.Contains(unlinked, f), garbage > 0 && garbage >= f.size/garbageShare:
			chosen = append(chosen, f)
		case !f.growing && f.size < int64(d.options.FileSize/smallFiles):
			small = append(small, f)
		}
	}
	if len(small) >= smallFiles {
		chosen = append(chosen, small...)
	}
	slices.SortFunc(chosen, func(a, b *file) int { return cmp.Compare(a.live, b.live) })
	return chosen
}

// compactWhenFull gives the garbage's blocks back first, and then those of what has moved each time that the disk is full
// again. So it needs room for one small move, and not for all that is live in the file.
func (d *Store) compactWhenFull(ctx context.Context, f *file) error {
	for _, other := range d.allFiles() { // a listing needs room too
		other.freeZeroed()
	}
	err := ErrFull
	for before := math.MaxInt; errors.Is(err, ErrFull); {
		live := d.itemsOf(f)[f.number]
		if len(live) == 0 {
			return d.removeIfUnused(f)
		}
		if len(live) == before {
			break
		}
		if err := d.erase(f, live); err != nil {
			return err
		}
		f.freeZeroed()
		before, err = len(live), d.compact(ctx, f, live, smallMoveSize)
	}
	return err
}

func (d *Store) compact(ctx context.Context, f *file, live []item, moveSize int) error {
	m := mover{writer: &d.writer, limit: moveSize}
	for _, it := range live {
		// Damage moves as it is. What can't be read keeps the file until it is replaced.
		switch raw, at, err := d.readRaw(nil, it.Slot); {
		case at != it.place:
		case err != nil:
			d.markDamaged(it.Slot, at)
		default:
			if err := m.move(ctx, it, raw); err != nil {
				return err
			}
		}
	}
	if err := m.flush(ctx); err != nil {
		return err
	}
	return d.removeIfUnused(f)
}

// A mover appends new records for blobs that the blob store has, a few at a time so that puts can get in between.
type mover struct {
	writer *writer
	moves  []addition
	size   int
	limit  int
}

func (m *mover) move(ctx context.Context, it item, blob []byte) error {
	m.moves, m.size = append(m.moves, addition{it, blob}), m.size+len(blob)
	if m.size < m.limit {
		return nil
	}
	return m.flush(ctx)
}

func (m *mover) flush(ctx context.Context) error {
	moves := m.moves
	if len(moves) == 0 {
		return nil
	}
	m.moves, m.size = nil, 0
	return cmp.Or(ctx.Err(), m.writer.submit(request{additions: moves}))
}

// finishAny makes sure that none of the files grows any more.
func (d *Store) finishAny(files ...*file) error {
	d.mu.RLock()
	growing := slices.ContainsFunc(files, func(f *file) bool { return f.growing })
	d.mu.RUnlock()
	if !growing {
		return nil
	}
	return d.writer.submit(request{finish: true})
}

func (d *Store) removeIfUnused(f *file) error {
	d.mu.RLock()
	unused := f.live == 0 && d.files[f.number] == f
	d.mu.RUnlock()
	if !unused {
		return nil
	}
	if err := d.zeroWhole(f); err != nil {
		return err
	}
	d.mu.Lock()
	delete(d.files, f.number)
	d.mu.Unlock()
	if err := f.remove(); err != nil {
		return err
	}
	return d.syncPath(d.dir, planted.On(planted.UnsyncedRemoval))
}

func (d *Store) allFiles() []*file {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.Collect(maps.Values(d.files))
}

func (d *Store) unlinkedFiles() []*file {
	return slices.DeleteFunc(d.allFiles(), func(f *file) bool { return !f.unlinked() })
}

// Deleted counts the files that something has deleted under the running blob store. A restart would lose their blobs,
// until Compact has written them again.
func (d *Store) Deleted() int { return len(d.unlinkedFiles()) }

// itemsOf lists the live blobs of some files, by the file's number and in their order on disk. It goes through
// the whole table, so callers ask about all their files at once.
func (d *Store) itemsOf(files ...*file) map[uint32][]item {
	byFile := map[uint32][]item{}
	if len(files) == 0 {
		return byFile
	}
	for _, f := range files {
		byFile[f.number] = nil
	}
	d.each(keys.Through(keys.Partitions-1), func(page []item) {
		for _, it := range page {
			if items, wanted := byFile[it.file]; wanted {
				byFile[it.file] = append(items, it)
			}
		}
	})
	for _, items := range byFile {
		slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.offset, b.offset) })
	}
	return byFile
}

// Scrub reads every blob, so that Options.Damaged hears of damage while other
// copies are still sound. It calls pause after each 4 MiB, and stops if that fails.
func (d *Store) Scrub(pause func() error) error {
	size, buffer := 0, blobBuffers.Get().(*[usualBlob]byte)
	defer blobBuffers.Put(buffer)
	for _, items := range d.itemsOf(d.allFiles()...) {
		for _, it := range items {
			_, _ = d.readInto(buffer[:], it.Slot) // it reports damage itself
			for size += int(it.size); size >= 4<<20; size -= 4 << 20 {
				if err := pause(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
