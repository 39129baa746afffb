package blobstore

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/content"
)

// Recheck reads the damaged blobs again. One that passes its checksums is sound, whatever an earlier read said.
func (d *Store) Recheck(ctx context.Context) {
	d.mu.RLock()
	slots := slices.Collect(maps.Keys(d.suspects))
	d.mu.RUnlock()
	for _, slot := range slots {
		if ctx.Err() != nil {
			return
		}
		var sound place
		if !d.Has(slot) {
			sound = d.soundPlace(slot)
		}
		d.clear(slot, sound)
	}
}

// soundPlace returns where a blob has just been read whole, or else no place.
func (d *Store) soundPlace(slot Slot) place {
	buffer := blobBuffers.Get().(*[usualBlob]byte)
	defer blobBuffers.Put(buffer)
	raw, at, err := d.readRaw(buffer[:], slot)
	if err != nil {
		return place{}
	}
	if blob, err := content.Parse(raw); err != nil || SlotOf(blob.Key()) != slot {
		return place{}
	}
	return at
}

// clear ends the suspicion of a blob that lies in a sound place, or has been replaced or dropped.
func (d *Store) clear(slot Slot, sound place) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e := d.table[slot.Partition()][slot]
	if e.damaged && e.place == sound {
		e.damaged = false
		d.table[slot.Partition()][slot] = e
	}
	if !e.damaged {
		delete(d.suspects, slot)
	}
}
