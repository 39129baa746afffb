package blobstore

import "larkmoor.example/picket/internal/schema/content"

// ReadBlanked returns a blob if it can be read and some of its chunks are blank. Of any other it reads one byte.
func (d *Store) ReadBlanked(slot Slot) (_ content.Blob, ok bool) {
	f, at := d.acquire(slot)
	if f == nil {
		return nil, false
	}
	var first [1]byte
	_, err := f.ReadAt(first[:], int64(at.offset))
	f.readers.RUnlock()
	if err != nil || !content.MayHaveBlanks(first[0]) {
		return nil, false
	}
	blob, err := d.Read(slot)
	return blob, err == nil
}
