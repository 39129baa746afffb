package blobstore

import (
	"cmp"

	"larkmoor.example/picket/internal/base/durable"
)

// trim zeroes and cuts off what a failed write has left beyond a file's size, which may have reached the disk. Nothing is cut off
// before it has been zeroed, since free blocks are out of reach.
func (d *Store) trim(f *file) error {
	info, err := f.Stat()
	if err != nil || info.Size() <= f.size {
		return err
	}
	err = durable.Overwrite(f.File, f.size, info.Size())
	if err == nil {
		err = d.syncFile(f.File, false)
	}
	if err != nil && !durable.IsFull(err) {
		return err
	}
	return f.Truncate(f.size)
}

// trimIfOwed tries again a trim that has failed.
func (d *Store) trimIfOwed(f *file) error {
	d.mu.RLock()
	isOwed := f.untrimmed != nil
	d.mu.RUnlock()
	if !isOwed {
		return nil
	}
	return d.noteTrim(f, d.trim(f))
}

func (d *Store) noteTrim(f *file, err error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	f.untrimmed = err
	return err
}

// Untrimmed returns why some file still has the text of a failed write, if one has. Erase tries again.
func (d *Store) Untrimmed() (err error) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, f := range d.files {
		err = cmp.Or(err, f.untrimmed)
	}
	return err
}
