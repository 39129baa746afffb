package blobstore

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"slices"

	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// A gap is the bytes of a file between two live records.
type gap struct{ start, end int64 }

// Blank replaces blobs by copies in which the given chunks are blank. The originals become garbage, for Erase. It
// passes over blobs that are damaged, or are put again meanwhile.
func (d *Store) Blank(ctx context.Context, chunks map[Slot][]uint32) error {
	return rewrite(ctx, d, chunks, content.Blob.Blank)
}

// EraseLabels is Blank for titles and metadata.
func (d *Store) EraseLabels(ctx context.Context, erasures map[Slot]*wire.LabelErasure) error {
	return rewrite(ctx, d, erasures, content.Blob.Erased)
}

// rewrite replaces each of some blobs that edit changes, given the blob's argument.
func rewrite[T any](ctx context.Context, d *Store, arguments map[Slot]T, edit func(content.Blob, T) content.Blob) error {
	m := mover{writer: &d.writer, limit: moveSize}
	for slot, argument := range arguments {
		e, _ := d.lookup(slot)
		blob, err := d.Read(slot)
		if err != nil {
			continue
		}
		if edited := edit(blob, argument); !bytes.Equal(edited, blob) {
			if err := m.move(ctx, item{slot, e}, edited); err != nil {
				return err
			}
		}
	}
	return m.flush(ctx)
}

// Erase overwrites with zeros, durably, every byte of the files that belongs to no blob in the table. It needs no
// free space, and writes little besides the zeros. It must not run twice at once, or beside Compact.
func (d *Store) Erase(ctx context.Context) error {
	files := d.withNewGarbage()
	if err := d.finishAny(files...); err != nil {
		return err
	}
	items := d.itemsOf(files...)
	var first error
	for _, f := range files {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		first = cmp.Or(first, d.erase(f, items[f.number])) // one bad file must not keep the others' garbage
	}
	return first
}

// withNewGarbage returns the files whose garbage has grown since they were last erased, or that are yet to be trimmed.
func (d *Store) withNewGarbage() (files []*file) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, f := range d.files {
		if f.size-f.live > f.erased || f.untrimmed != nil {
			files = append(files, f)
		}
	}
	return files
}

// erase leaves only the live items in a finished file.
func (d *Store) erase(f *file, live []item) error {
	if len(live) == 0 {
		return d.removeIfUnused(f)
	}
	if f.unlinked() {
		return nil // Compact saves what is live
	}
	return cmp.Or(d.trimIfOwed(f), d.keepOnly(f, live, f.size))
}

// keepOnly zeroes all but some items in a file of that size.
func (d *Store) keepOnly(f *file, live []item, size int64) error {
	// The listing goes first, or a restart could take zeros for a blob that it has.
	if err := d.relist(f, live); err != nil {
		return err
	}
	return d.zeroGaps(f, gapsBetween(live, size))
}

// relist durably replaces a file's listing. A full disk gets room only by erasing, so there it removes the listing.
// Without one, a restart checks each record.
func (d *Store) relist(f *file, live []item) error {
	err := f.writeListing(live)
	if err == nil {
		err = d.syncPath(f.listingPath(), planted.On(planted.UnsyncedListing))
	}
	if !durable.IsFull(err) {
		return err
	}
	if err := os.Remove(f.listingPath()); err != nil && !os.IsNotExist(err) {
		return err
	}
	return d.syncPath(d.dir, false)
}

func (d *Store) zeroGaps(f *file, all []gap) error {
	f.awaitReaders()
	handle, err := os.OpenFile(f.Name(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { _ = handle.Close() }() // what counts is synced by then
	zero := durable.Zero
	if f.doubted {
		zero = durable.Overwrite
	}
	f.doubted = true
	gaps, erased := map[gap]bool{}, int64(0)
	for _, g := range all {
		gaps[g] = true
		erased += g.end - g.start
		if f.zeroed[g] {
			continue
		}
		if err := zero(handle, g.start, g.end); err != nil {
			return err
		}
	}
	if err := d.syncFile(handle, planted.On(planted.UnsyncedErasure)); err != nil {
		return err
	}
	f.zeroed, f.erased, f.doubted = gaps, erased, false
	return nil
}

// freeZeroed gives the file system the blocks that have been durably zeroed, if it can take them. They read as before.
func (f *file) freeZeroed() {
	if len(f.zeroed) == 0 {
		return
	}
	handle, err := os.OpenFile(f.Name(), os.O_RDWR, 0)
	if err != nil {
		return
	}
	defer func() { _ = handle.Close() }()
	for g := range f.zeroed {
		punchHole(handle, g)
	}
	_ = handle.Sync() // a file system may keep freed blocks from use until then
}

// gapsBetween needs the items in their order on disk.
func gapsBetween(items []item, fileSize int64) (gaps []gap) {
	var end int64
	for _, it := range items {
		gaps = append(gaps, gap{end, int64(it.offset) - headerSize})
		end = int64(it.offset) + int64(it.size)
	}
	return slices.DeleteFunc(append(gaps, gap{end, fileSize}), func(g gap) bool { return g.start >= g.end })
}

// zeroWhole durably zeroes a finished file that has nothing live, since unlinking it would leave its text on the
// disk. It stays in Store.files meanwhile, so a failure is tried again.
func (d *Store) zeroWhole(f *file) error {
	if err := d.trimIfOwed(f); err != nil {
		return err
	}
	info, err := f.Stat()
	if err != nil || info.Size() == 0 || f.unlinked() {
		return err
	}
	if err := d.keepOnly(f, nil, info.Size()); !durable.IsFull(err) {
		return err
	}
	return nil // removing files is how a full disk gets room
}
