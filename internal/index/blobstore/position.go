package blobstore

// Position returns a number by which blobs are in the order of their files and of their places there.
func (d *Store) Position(slot Slot) uint64 {
	e, _ := d.lookup(slot)
	return uint64(e.file)<<32 | uint64(e.offset)
}
