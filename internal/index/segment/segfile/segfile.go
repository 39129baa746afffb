// Package segfile stores the arrays of a segment in a versioned, checksummed file that can be mapped into memory and
// patched in place.
//
// A file is a page of header, the arrays as they lie in memory, each padded to whole pages, and a CRC-32C for each
// piece of all that. It is in the byte order of the machine that wrote it. Under the other order, it reads as a file
// of another format.
package segfile

import (
	"errors"
	"fmt"
	"hash/crc32"
	"unsafe"
)

const (
	pageBytes = 4096
	// pieceBytes share a checksum. A patch reads the whole of each piece that it touches.
	pieceBytes = 64 << 10
	sumBytes   = 4
	maxArrays  = 64
	magic      = 0x7069636b_65747331 // "pickets1"
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// ErrFormat is wrapped by the error for a file that has another format, or another version of it.
	ErrFormat = errors.New("a file of another format")
	// ErrDamaged is wrapped by the error for a file that is not as it was written.
	ErrDamaged = errors.New("damaged file")
)

// IsUnsound reports whether an error says that a file must be made again.
func IsUnsound(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, ErrFormat) }

type header struct {
	Magic  uint64
	Format [48]byte
	Arrays int64
	Sizes  [maxArrays]int64
}

func newHeader(format string, sizes []int) header {
	h := header{Magic: magic, Arrays: int64(len(sizes))}
	if len(format) > len(h.Format) || len(sizes) > maxArrays {
		panic(fmt.Sprintf("segfile: format %q has too long a name or too many arrays", format))
	}
	copy(h.Format[:], format)
	for i, size := range sizes {
		h.Sizes[i] = int64(size)
	}
	return h
}

// offset returns where an array starts.
func (h *header) offset(array int) int64 {
	offset := int64(pageBytes)
	for _, size := range h.Sizes[:array] {
		offset += (size + pageBytes - 1) / pageBytes * pageBytes
	}
	return offset
}

// bodySize returns where the checksums start.
func (h *header) bodySize() int64 { return h.offset(int(h.Arrays)) }

func (h *header) pieces() int64 { return (h.bodySize() + pieceBytes - 1) / pieceBytes }

func (h *header) fileSize() int64 { return h.bodySize() + h.pieces()*sumBytes }

// Bytes returns the memory of some values, which must hold no pointers.
func Bytes[T any](values []T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(*new(T))))
}

// Values is the inverse of Bytes. It ignores the bytes of a last value that is not whole.
func Values[T any](b []byte) []T {
	size := int(unsafe.Sizeof(*new(T)))
	if len(b) < size {
		return nil
	}
	return unsafe.Slice((*T)(unsafe.Pointer(unsafe.SliceData(b))), len(b)/size)
}
