package segfile

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"runtime"
	"runtime/debug"
	"slices"

	"golang.org/x/sys/unix"
)

// A File is a saved file, mapped into memory. It stays readable if the file is removed.
type File struct {
	file   *os.File
	header header
	mapped []byte
}

// Open checks the whole of a file, and maps it.
func Open(path, format string) (*File, error) {
	if err := Check(context.Background(), path, format); err != nil {
		return nil, err
	}
	return Map(path, format)
}

// Map maps a file that has just been written or checked.
func Map(path, format string) (*File, error) {
	file, h, err := openAs(path, format)
	if err != nil {
		return nil, err
	}
	return mapFile(file, h)
}

// Check reads the whole of a file, which also brings it into the page cache. It also syncs the file: a patch that a
// killed process left in the page cache would otherwise count as done.
func Check(ctx context.Context, path, format string) error {
	f, err := Map(path, format)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Check(ctx.Err); err != nil {
		return err
	}
	return syncFile(f.file)
}

// Scrub is File.Check for the file at a path.
func Scrub(path string, pause func() error) error {
	file, err := openShared(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // it was only read
	h, err := readHeader(file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return (&File{file: file, header: h}).Check(pause)
}

// Check compares the whole file with its checksums, even if it has been removed. A patch that runs meanwhile may look
// like damage. It calls pause after every 2 MiB, and ends with any error of that.
func (f *File) Check(pause func() error) error {
	// Searches may be reading the file's own mapping, and want none of this one's advice.
	mapped, err := unix.Mmap(int(f.file.Fd()), 0, int(f.header.bodySize()), unix.PROT_READ, unix.MAP_SHARED)
	if err == nil {
		defer func() { _ = unix.Munmap(mapped) }() // as in Close
		err = f.check(mapped, pause)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.file.Name(), err)
	}
	return nil
}

func (f *File) check(mapped []byte, pause func() error) (err error) {
	sums := make([]uint32, f.header.pieces())
	if _, err := f.file.ReadAt(Bytes(sums), f.header.bodySize()); err != nil {
		return fmt.Errorf("%w: reading its checksums: %w", ErrDamaged, err)
	}
	// A bad disk shows as a memory fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			if _, fault := cause.(interface{ Addr() uintptr }); !fault {
				panic(cause)
			}
			err = fmt.Errorf("%w: it can't be read", ErrDamaged)
		}
	}()
	piece := 0
	for stretch := range slices.Chunk(mapped, bufferBytes) {
		load(stretch)
		for b := range slices.Chunk(stretch, pieceBytes) {
			if sums[piece] != crc32.Checksum(b, castagnoli) {
				return fmt.Errorf("%w: wrong checksum at byte %d", ErrDamaged, piece*pieceBytes)
			}
			piece++
			runtime.Gosched() // lets waiting searches run
		}
		_ = unix.Madvise(stretch, unix.MADV_DONTNEED) // only advice; the pages stay in the page cache
		if err := pause(); err != nil {
			return err
		}
	}
	return nil
}

// openAs opens a file that has the format.
func openAs(path, format string) (*os.File, header, error) {
	file, err := openShared(path)
	if err != nil {
		return nil, header{}, err
	}
	h, err := readHeader(file)
	if err == nil && h.Format != newHeader(format, nil).Format {
		err = fmt.Errorf("%w than %q", ErrFormat, format)
	}
	if err != nil {
		_ = file.Close()
		return nil, h, fmt.Errorf("%s: %w", path, err)
	}
	return file, h, nil
}

// mapFile takes charge of an open file.
func mapFile(file *os.File, h header) (*File, error) {
	mapped, err := unix.Mmap(int(file.Fd()), 0, int(h.bodySize()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("mapping %s: %w", file.Name(), err)
	}
	f := &File{file: file, header: h, mapped: mapped}
	f.ReadAhead(false)
	return f, nil
}

// ReadAhead says whether to read the neighbours of a page that is not in memory. At first they are not read.
func (f *File) ReadAhead(on bool) {
	advice := unix.MADV_RANDOM
	if on {
		advice = unix.MADV_NORMAL
	}
	_ = unix.Madvise(f.mapped, advice) // only advice
}

// Copy reads an array into memory of the same size, and lets the system take back the mapping's pages.
func (f *File) Copy(i int, into []byte) error {
	offset := f.header.offset(i)
	for piece := range slices.Chunk(into, bufferBytes) {
		if _, err := f.file.ReadAt(piece, offset); err != nil {
			return err
		}
		offset += int64(len(piece))
		runtime.Gosched() // lets waiting searches run
	}
	_ = unix.Madvise(f.Array(i), unix.MADV_DONTNEED) // only advice
	return nil
}

// Arrays returns the number of arrays.
func (f *File) Arrays() int { return int(f.header.Arrays) }

// Array returns an array, which can't be written to, and is valid until Close. It shows later patches.
func (f *File) Array(i int) []byte {
	size := f.header.Sizes[i]
	return f.mapped[f.header.offset(i):][:size:size]
}

// Close unmaps the file.
func (f *File) Close() {
	if f.mapped != nil {
		_ = unix.Munmap(f.mapped) // it fails only for memory that is not mapped
		_ = f.file.Close()
		f.mapped = nil
	}
}

// readHeader returns a header that agrees with the file's size. Its checksum is not yet checked.
func readHeader(file *os.File) (header, error) {
	var read [1]header
	h := &read[0]
	info, err := file.Stat()
	if err != nil {
		return *h, err
	}
	if _, err := file.ReadAt(Bytes(read[:]), 0); err != nil {
		return *h, fmt.Errorf("%w: reading its header: %w", ErrDamaged, err)
	}
	if h.Magic != magic {
		return *h, ErrFormat
	}
	sound := h.Arrays >= 0 && h.Arrays <= maxArrays
	for _, size := range h.Sizes {
		sound = sound && size >= 0 && size <= info.Size()
	}
	if !sound || h.fileSize() != info.Size() {
		return *h, fmt.Errorf("%w: its header doesn't fit its %d bytes", ErrDamaged, info.Size())
	}
	return *h, nil
}

// readPiece reads one piece into the buffer, and checks it.
func readPiece(file *os.File, h *header, piece int64, buffer []byte) ([]byte, error) {
	b := buffer[:min(pieceBytes, h.bodySize()-piece*pieceBytes)]
	if _, err := file.ReadAt(b, piece*pieceBytes); err != nil {
		return nil, err
	}
	var sum [1]uint32
	if _, err := file.ReadAt(Bytes(sum[:]), h.bodySize()+piece*sumBytes); err != nil {
		return nil, err
	}
	if sum[0] != crc32.Checksum(b, castagnoli) {
		return nil, fmt.Errorf("%w: wrong checksum at byte %d", ErrDamaged, piece*pieceBytes)
	}
	return b, nil
}
