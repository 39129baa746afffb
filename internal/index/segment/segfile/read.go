package segfile

import (
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"larkmoor.example/picket/internal/index/pace"
)

// A File is a saved file, mapped into memory. It stays readable if the file is removed.
type File struct {
	file   *os.File
	header header
	mapped []byte
	// firstKept is the first part that Keep copies.
	firstKept int

	// blockSums are what Verify goes by. They are read and written atomically.
	blockSums []uint32
	// states says of each part of the mapping whether a private copy has replaced it.
	states []atomic.Uint32
	// The parts from lesserStart up to lesserEnd are as SetLesser has them.
	lesserStart, lesserEnd int
	isShort                atomic.Bool
	// patching is held from a write to the file until blockSums and any copy agree with it.
	patching sync.Mutex
	damage   atomic.Pointer[error]
	// owed has the changes of a Patch that failed. It belongs to the one caller of Patch.
	owed []Change
}

// Open checks the whole of a file, which also brings it into the page cache, and maps it. It also syncs the file: a
// patch that a killed process left in the page cache would otherwise count as done.
func Open(path, format string) (*File, error) { return OpenContext(context.Background(), path, format) }

// OpenContext is Open, but ends with the context.
func OpenContext(ctx context.Context, path, format string) (*File, error) {
	file, h, err := openAs(path, format)
	if err != nil {
		return nil, err
	}
	sums, err := readSums(file, &h)
	if err == nil {
		err = syncFile(file)
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return mapFile(ctx, file, h, sums)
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
	if err := f.Damage(); err != nil {
		return err
	}
	sums, err := readSums(f.file, &f.header)
	if err != nil {
		return err
	}
	return f.check(sums, func([]byte) {}, pause)
}

func readSums(file *os.File, h *header) ([]uint32, error) {
	sums := make([]uint32, h.pieces())
	if _, err := file.ReadAt(Bytes(sums), h.bodySize()); err != nil {
		return nil, fmt.Errorf("%s: %w: reading its checksums: %w", file.Name(), ErrDamaged, err)
	}
	return sums, nil
}

// check compares each piece with its checksum, after visit has had it.
func (f *File) check(sums []uint32, visit func(piece []byte), pause func() error) error {
	// Searches may be reading the file's own mapping, and want none of this one's advice.
	mapped, err := unix.Mmap(int(f.file.Fd()), 0, int(f.header.bodySize()), unix.PROT_READ, unix.MAP_SHARED)
	if err == nil {
		defer func() { _ = unix.Munmap(mapped) }() // it fails only for memory that is not mapped
		err = Guard(func() error { return f.checkPieces(mapped, sums, visit, pause) })
	}
	if err != nil {
		return fmt.Errorf("%s: %w", f.file.Name(), err)
	}
	return nil
}

func (f *File) checkPieces(mapped []byte, sums []uint32, visit func(piece []byte), pause func() error) error {
	piece := 0
	for stretch := range slices.Chunk(mapped, bufferBytes) {
		start := piece * pieceBytes
		load(stretch)
		for b := range slices.Chunk(stretch, pieceBytes) {
			if visit(b); sums[piece] != crc32.Checksum(b, castagnoli) {
				return wrongChecksum(piece * pieceBytes)
			}
			piece++
			pace.Yield() // lets waiting searches run
		}
		_ = unix.Madvise(stretch, unix.MADV_DONTNEED) // only advice; the pages stay in the page cache
		f.uncacheIfCopied(start, len(stretch))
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

// mapFile takes charge of an open file, and checks that its pieces have these checksums.
func mapFile(ctx context.Context, file *os.File, h header, sums []uint32) (*File, error) {
	mapped, err := reserve(int(h.bodySize()), unix.PROT_NONE)
	if err == nil {
		err = mapAt(mapped, file, 0)
	}
	if err != nil {
		unmap(mapped)
		_ = file.Close()
		return nil, fmt.Errorf("mapping %s: %w", file.Name(), err)
	}
	f := &File{file: file, header: h, mapped: mapped, blockSums: make([]uint32, 0, len(mapped)/blockBytes)}
	f.states = make([]atomic.Uint32, (len(mapped)+partBytes-1)/partBytes)
	if err := f.check(sums, func(piece []byte) { f.blockSums = appendBlockSums(f.blockSums, piece) }, ctx.Err); err != nil {
		f.Close()
		return nil, err
	}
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

// Copy reads an array into memory of the same size, verifies it, and lets the system take back the mapping's pages.
func (f *File) Copy(i int, into []byte) error {
	err := Guard(func() error {
		for stretch := range slices.Chunk(f.Array(i)[:len(into)], bufferBytes) {
			for piece := range slices.Chunk(stretch, pieceBytes) {
				_ = unix.Madvise(piece, unix.MADV_WILLNEED) // only advice, so that the disk reads them side by side
			}
			load(stretch)
			into = into[copy(into, stretch):]
			f.Verify(stretch)
			f.forget(stretch)
			pace.Yield() // lets waiting searches run
		}
		return nil
	})
	if err != nil && f.Damage() == nil {
		return f.condemn(err)
	}
	return err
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
		unmap(f.mapped)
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
		return nil, wrongChecksum(int(piece) * pieceBytes)
	}
	return b, nil
}
