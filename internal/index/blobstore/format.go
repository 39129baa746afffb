package blobstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/schema/content"
)

// A file is a run of records, and a finished file has a listing beside it, so
// that a start need not read the blobs. Both are little-endian:
//
//	record  = "PKB" version:1 size:4 history:8 epoch:8 crc:4 blob
//	listing = "PKL" version:1 fileSize:8 (doc:8 id:8 history:8 epoch:8 offset:4 size:4)... crc:4
//
// A blob carries its own checksums. Erased records are zeros. A release that changes records or blobs in a way that
// this one would misread must also raise the listing's version, since a start reads nothing else of a listed file.
const (
	recordMagic  = "PKB"
	listingKind  = "PKL"
	listingMagic = listingKind + "\x01"
	version      = 1
	headerSize   = 28
	listingHead  = 12
	listingItem  = 40
	crcSize      = 4
)

var (
	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	errNoListing = errors.New("the listing is missing, damaged or another file's")
)

type item struct {
	Slot
	entry
}

func recordSize(blobSize uint32) int64 { return headerSize + int64(blobSize) }

func appendChecksum(b []byte, from int) []byte {
	return le.AppendUint32(b, crc32.Checksum(b[from:], castagnoli))
}

func checksumHolds(b []byte) bool {
	body := len(b) - crcSize
	return crc32.Checksum(b[:body], castagnoli) == le.Uint32(b[body:])
}

func appendRecord(dst []byte, tag Tag, blob []byte) []byte {
	from := len(dst)
	dst = le.AppendUint32(append(append(dst, recordMagic...), version), uint32(len(blob)))
	dst = le.AppendUint64(le.AppendUint64(dst, tag.History), tag.Epoch)
	return append(appendChecksum(dst, from), blob...)
}

// salvage finds the sound records of a file that has no listing.
func (f *file) salvage() (_ []item, isWhole bool, _ error) {
	data := make([]byte, f.size)
	isWhole, err := readAroundDamage(f, data)
	if err != nil {
		return nil, false, err
	}
	items, err := findRecords(data, f.number)
	return items, isWhole, err
}

// sectorSize is the most that one bad sector costs, since the kernel reads whole pages.
const sectorSize = 4 << 10

// readAroundDamage fills a sector that can't be read with ones, which no record or erasure has.
func readAroundDamage(from io.ReaderAt, data []byte) (isWhole bool, _ error) {
	if _, err := from.ReadAt(data, 0); !errors.Is(err, unix.EIO) {
		return err == nil, err
	}
	isWhole = true
	for at := 0; at < len(data); at += sectorSize {
		sector := data[at:min(len(data), at+sectorSize)]
		if _, err := from.ReadAt(sector, int64(at)); errors.Is(err, unix.EIO) {
			isWhole = false
			copy(sector, bytes.Repeat([]byte{0xff}, sectorSize))
		} else if err != nil {
			return false, err
		}
	}
	return isWhole, nil
}

// findRecords goes on past damage, which must not cost the records after it.
func findRecords(data []byte, number uint32) (items []item, err error) {
	for at, sound := 0, 0; ; { // the sound records so far end at sound
		skip := bytes.Index(data[at:], []byte(recordMagic))
		if at += skip; skip < 0 || len(data)-at < headerSize {
			return items, nil
		}
		header, rest := data[at:at+headerSize], data[at+headerSize:]
		size := le.Uint32(header[4:])
		if !checksumHolds(header) || int(size) > len(rest) {
			at++
			continue
		}
		// After damage, a header may be only a document's text.
		if inStep := len(bytes.TrimLeft(data[sound:at], "\x00")) == 0; inStep {
			if err := cmp.Or(checkVersion(header[3]), content.CheckFormat(rest[:size])); err != nil {
				return nil, err
			}
		}
		at += headerSize
		if blob, err := content.Parse(rest[:size]); err == nil {
			tag := Tag{History: le.Uint64(header[8:]), Epoch: le.Uint64(header[16:])}
			items = append(items, item{SlotOf(blob.Key()), entry{Tag: tag, place: place{number, uint32(at), size}}})
			at += int(size)
			sound = at
		}
	}
}

func checkVersion(found byte) error {
	if found != version {
		return fmt.Errorf("its format is %d, and this release reads %d: upgrade picket", found, version)
	}
	return nil
}

// writeListing doesn't sync: a torn listing fails its checksum and is made again.
func (f *file) writeListing(items []item) error {
	b := make([]byte, 0, listingHead+listingItem*len(items)+crcSize)
	b = le.AppendUint64(append(b, listingMagic...), uint64(f.size))
	for _, it := range items {
		for _, field := range [...]uint64{it.Doc, it.ID, it.History, it.Epoch} {
			b = le.AppendUint64(b, field)
		}
		b = le.AppendUint32(le.AppendUint32(b, it.offset), it.size)
	}
	return os.WriteFile(f.listingPath(), appendChecksum(b, 0), 0o600)
}

// readListing returns errNoListing if the listing is missing or damaged, and so can be made again.
func (f *file) readListing() ([]item, error) {
	b, err := os.ReadFile(f.listingPath())
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.EIO) {
		return nil, errNoListing
	}
	if err != nil {
		return nil, err
	}
	return parseListing(b, f.number, f.size)
}

func parseListing(b []byte, number uint32, fileSize int64) ([]item, error) {
	if len(b) < len(listingMagic)+crcSize || !bytes.HasPrefix(b, []byte(listingKind)) || !checksumHolds(b) {
		return nil, errNoListing
	}
	if err := checkVersion(b[len(listingKind)]); err != nil {
		return nil, err
	}
	if len(b)%listingItem != listingHead+crcSize || le.Uint64(b[4:]) != uint64(fileSize) {
		return nil, errNoListing
	}
	items := make([]item, len(b)/listingItem)
	for i := range items {
		field := b[listingHead+i*listingItem:]
		items[i] = item{Slot{le.Uint64(field), le.Uint64(field[8:])}, entry{
			Tag:   Tag{le.Uint64(field[16:]), le.Uint64(field[24:])},
			place: place{number, le.Uint32(field[32:]), le.Uint32(field[36:])},
		}}
		if int64(items[i].offset)+int64(items[i].size) > fileSize {
			return nil, errNoListing
		}
	}
	return items, nil
}
