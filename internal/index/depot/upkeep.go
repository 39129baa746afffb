package depot

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"
)

const (
	// A file is compacted once one part in garbageShare of it is garbage, which
	// bounds both the disk used and how often a byte is copied.
	garbageShare = 4
	// eraseWithin bounds how long any garbage stays on disk.
	eraseWithin = 24 * time.Hour
	// Each start begins a file. Small ones are joined when there are this many.
	smallFiles = 8
	// moveSize is how much compaction puts ahead of a waiting Put.
	moveSize = 4 << 20
)

// Compact rewrites the files that hold enough garbage, or have held some for
// long. It must not run twice at once.
func (d *Depot) Compact(ctx context.Context, now time.Time) error {
	for _, f := range d.worthCompacting(now) {
		if err := d.compact(ctx, f); err != nil {
			return err
		}
	}
	return nil
}

// worthCompacting puts the emptiest first, which a full disk has room for.
func (d *Depot) worthCompacting(now time.Time) []*file {
	d.mu.Lock()
	defer d.mu.Unlock()
	var chosen, small []*file
	for _, f := range d.files {
		garbage := f.size - f.live
		if garbage > 0 && f.dirtySince.IsZero() {
			f.dirtySince = now
		}
		switch {
		case garbage > 0 && (garbage >= f.size/garbageShare || now.Sub(f.dirtySince) >= eraseWithin):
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

func (d *Depot) compact(ctx context.Context, f *file) error {
	d.mu.RLock()
	growing := f.growing
	d.mu.RUnlock()
	if growing {
		if err := d.writer.submit(request{finish: true}); err != nil {
			return err
		}
	}
	var moves []addition
	size := 0
	items := d.itemsOf(f.number)
	for i, it := range items {
		// Damage moves as it is. What can't be read keeps the file until it is replaced.
		switch raw, at, err := d.readRaw(it.Slot); {
		case at != it.place:
		case err != nil:
			d.markDamaged(it.Slot, at)
		default:
			moves, size = append(moves, addition{it, raw}), size+len(raw)
		}
		if size >= moveSize || i == len(items)-1 {
			if err := cmp.Or(ctx.Err(), d.writer.submit(request{additions: moves})); err != nil {
				return err
			}
			moves, size = nil, 0
		}
	}
	return d.removeIfUnused(f)
}

func (d *Depot) removeIfUnused(f *file) error {
	d.mu.Lock()
	unused := f.live == 0 && d.files[f.number] == f
	if unused {
		delete(d.files, f.number)
	}
	d.mu.Unlock()
	if !unused {
		return nil
	}
	return f.remove()
}

// itemsOf lists a file's live blobs, in their order on disk.
func (d *Depot) itemsOf(number uint32) (items []item) {
	d.each(func(page []item) {
		for _, it := range page {
			if it.file == number {
				items = append(items, it)
			}
		}
	})
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.offset, b.offset) })
	return items
}

// Scrub reads every blob, so that Options.Damaged hears of damage while other
// copies are still sound. It calls pause after each MiB, and stops if that fails.
func (d *Depot) Scrub(pause func() error) error {
	d.mu.RLock()
	numbers := slices.Sorted(maps.Keys(d.files))
	d.mu.RUnlock()
	size := 0
	for _, number := range numbers {
		for _, it := range d.itemsOf(number) {
			_, _ = d.Read(it.Slot) // it reports damage itself
			for size += int(it.size); size >= 1<<20; size -= 1 << 20 {
				if err := pause(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
