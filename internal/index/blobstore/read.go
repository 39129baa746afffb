package blobstore

import (
	"cmp"
	"errors"
	"runtime/debug"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/schema/content"
)

// usualBlob is a size that few blobs pass. Sweeps and scrubs read those into blobBuffers, since they keep none of them.
const usualBlob = 512 << 10

var blobBuffers = sync.Pool{New: func() any { return new([usualBlob]byte) }}

// acquire returns the blob's file with its readers lock held, or nil.
func (d *Store) acquire(slot Slot) (*file, place) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	e, ok := d.table[slot.Partition()][slot]
	if !ok {
		return nil, place{}
	}
	f := d.files[e.file]
	f.readers.RLock()
	return f, e.place
}

// Read returns a checked copy of a blob.
func (d *Store) Read(slot Slot) (content.Blob, error) { return d.readInto(nil, slot) }

// readInto is Read, and uses a buffer if that is large enough.
func (d *Store) readInto(buffer []byte, slot Slot) (content.Blob, error) {
	raw, at, err := d.readRaw(buffer, slot)
	if errors.Is(err, ErrAbsent) {
		return nil, err
	}
	if err == nil {
		if blob, err := content.Parse(raw); err == nil && SlotOf(blob.Key()) == slot {
			return blob, nil
		}
	}
	d.markDamaged(slot, at)
	return nil, content.ErrDamaged
}

func (d *Store) readRaw(buffer []byte, slot Slot) ([]byte, place, error) {
	f, at := d.acquire(slot)
	if f == nil {
		return nil, at, ErrAbsent
	}
	defer f.readers.RUnlock()
	raw := slices.Grow(buffer[:0], int(at.size))[:at.size:at.size]
	_, err := f.ReadAt(raw, int64(at.offset))
	return raw, at, err
}

// Chunk checks one chunk of a blob in place, and lends the blob to use, which
// must keep none of it and ask about no other chunk.
func (d *Store) Chunk(key content.Key, chunk int, use func(content.Blob)) error {
	slot := SlotOf(key)
	f, at := d.acquire(slot)
	if f == nil {
		return ErrAbsent
	}
	err := f.lend(at, func(raw []byte) error {
		blob, err := content.ParseChunk(raw, key, chunk)
		if err == nil {
			use(blob)
		}
		return err
	})
	if errors.Is(err, content.ErrDamaged) {
		d.markDamaged(slot, at)
	}
	return err
}

// lend releases the readers lock, once use has had the blob's bytes in the mapping.
// An unreadable or truncated file shows as a memory fault.
func (f *file) lend(at place, use func(raw []byte) error) (err error) {
	defer f.readers.RUnlock()
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if _, fault := cause.(interface{ Addr() uintptr }); !fault {
				panic(cause)
			}
			err = content.ErrDamaged
		}
	}()
	return use(f.mapped[at.offset:][:at.size:at.size])
}

func (d *Store) markDamaged(slot Slot, at place) {
	d.mu.Lock()
	e := d.table[slot.Partition()][slot]
	news := e.place == at && !e.damaged
	if news {
		e.damaged = true
		d.table[slot.Partition()][slot], d.suspects[slot] = e, true
	}
	d.mu.Unlock()
	if news {
		d.options.Log.Warn("content is damaged", "file", at.file, "offset", at.offset, "partition", slot.Partition())
		d.options.Damaged(slot)
	}
}

// Name returns the id of a blob's document. Its error is content.ErrDamaged if
// the id is damaged too, which leaves no chunk of the blob readable.
func (d *Store) Name(slot Slot) (string, error) {
	buffer := blobBuffers.Get().(*[usualBlob]byte)
	defer blobBuffers.Put(buffer)
	raw, _, err := d.readRaw(buffer[:], slot)
	if err != nil {
		return "", err
	}
	key, ok := content.KeyOf(raw)
	if !ok || SlotOf(key) != slot {
		return "", cmp.Or(content.CheckFormat(raw), content.ErrDamaged)
	}
	return key.Doc, nil
}
