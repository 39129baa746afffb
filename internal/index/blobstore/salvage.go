package blobstore

import (
	"errors"
	"os"

	"larkmoor.example/picket/internal/schema/content"
)

// Suffix ends the names of the files that hold a store's blobs.
const Suffix = blobsSuffix

// Salvage gives take each sound blob that is wanted, from the directory of a store that is not open. It changes no file.
func Salvage(dir string, wanted func(Slot) bool, take func(content.Blob) error) error {
	numbers, err := fileNumbers(dir)
	for i := 0; i < len(numbers) && err == nil; i++ {
		err = salvageFile(dir, numbers[i], wanted, take)
	}
	return err
}

func salvageFile(dir string, number uint32, wanted func(Slot) bool, take func(content.Blob) error) error {
	f, err := openFile(dir, number, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer f.close()
	items, err := f.readListing()
	if errors.Is(err, errNoListing) {
		items, _, err = f.salvage()
	}
	for i := 0; i < len(items) && err == nil; i++ {
		if !wanted(items[i].Slot) {
			continue
		}
		data := make([]byte, items[i].size)
		_, unread := f.ReadAt(data, int64(items[i].offset))
		if blob, damaged := content.Parse(data); unread == nil && damaged == nil {
			err = take(blob)
		}
	}
	return err
}
