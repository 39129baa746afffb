package segfile

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"larkmoor.example/picket/internal/index/pace"

	"github.com/google/renameio/v2"
	"golang.org/x/sync/errgroup"
)

const (
	// bufferBytes is a huge page. Linux can cache and map a file that is written in such pieces as huge pages, which
	// halves the time of a random read.
	bufferBytes = 2 << 20
	// syncBytes is half of what a Writer may leave unsynced, since other files' syncs may have to wait behind it.
	syncBytes = 16 << 20
)

// Save writes a file durably, and removes any that was at path. The format names the layout of the arrays and its
// version, as in "postings 1".
func Save(path, format string, arrays ...[]byte) error {
	w, err := Create(path, format)
	if err != nil {
		return err
	}
	defer w.Discard()
	w.Add(arrays...)
	return w.Commit()
}

// A Writer writes a file from start to end, so that its arrays need never be in memory all at once.
type Writer struct {
	file      *renameio.PendingFile
	header    header
	array     int   // the one being appended to
	left      int64 // of its bytes
	buffer    []byte
	first     []byte // the first piece, whose header is complete only at Commit
	written   int64
	sums      []uint32
	syncing   errgroup.Group
	err       error // the first failure
	path      string
	committed bool
}

// Create begins a file with arrays of so many bytes each. Nothing appears at path before Commit.
func Create(path, format string, sizes ...int) (*Writer, error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file, path: path, header: newHeader(format, sizes), array: -1}
	w.buffer = make([]byte, 0, min(bufferBytes, w.header.bodySize()))
	w.put(Bytes([]header{w.header}))
	w.endArrays()
	return w, nil
}

// Append adds bytes to the first array that is not yet full. Commit reports any failure.
func (w *Writer) Append(b []byte) {
	if int64(len(b)) > w.left {
		panic("segfile: more bytes than the array has room for")
	}
	w.put(b)
	w.left -= int64(len(b))
	w.endArrays()
}

// Err returns the first failure to write, after which it is no use going on.
func (w *Writer) Err() error { return w.err }

// Add appends further whole arrays, once those given to Create are full.
func (w *Writer) Add(arrays ...[]byte) {
	for _, array := range arrays {
		w.requireFull()
		w.header.Sizes[w.array], w.left = int64(len(array)), int64(len(array))
		w.header.Arrays++
		w.Append(array)
	}
}

func (w *Writer) requireFull() {
	if w.left > 0 {
		panic("segfile: an array is not full")
	}
}

// Map maps the arrays so far, which must be full. The mapping outlives the Writer.
func (w *Writer) Map() (*File, error) {
	w.requireFull()
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.buffer, w.written) // flush will write these bytes again
	}
	if w.err != nil {
		return nil, fmt.Errorf("saving a segment: %w", w.err)
	}
	file, err := openShared(w.file.Name())
	if err != nil {
		return nil, err
	}
	return mapFile(context.Background(), file, w.header, w.sumsWithBuffer())
}

// endArrays pads a full array, and moves on to the next one that has room.
func (w *Writer) endArrays() {
	for w.left == 0 && w.array < int(w.header.Arrays) {
		w.put(make([]byte, (pageBytes-len(w.buffer)%pageBytes)%pageBytes))
		w.array++
		if w.array < int(w.header.Arrays) {
			w.left = w.header.Sizes[w.array]
		}
	}
}

func (w *Writer) put(b []byte) {
	for len(b) > 0 {
		n := min(len(b), bufferBytes-len(w.buffer))
		w.buffer, b = append(w.buffer, b[:n]...), b[n:]
		if len(w.buffer) == bufferBytes {
			w.flush()
		}
	}
}

// sumsWithBuffer returns the checksums of what has been flushed, and then those of the buffer.
func (w *Writer) sumsWithBuffer() []uint32 {
	sums := w.sums
	for piece := range slices.Chunk(w.buffer, pieceBytes) {
		sums = append(sums, crc32.Checksum(piece, castagnoli))
	}
	return sums
}

func (w *Writer) flush() {
	if w.written == 0 {
		w.first = slices.Clone(w.buffer[:min(pieceBytes, len(w.buffer))])
	}
	w.sums = w.sumsWithBuffer()
	if w.err == nil {
		_, w.err = w.file.Write(w.buffer)
	}
	w.written += int64(len(w.buffer))
	w.buffer = w.buffer[:0]
	if w.err == nil && w.written%syncBytes == 0 {
		w.err = w.syncing.Wait()
		w.syncing.Go(w.file.Sync) // the disk works while the next bytes are made
	}
	pace.Yield() // lets waiting searches run
}

// Commit makes the file durable, and gives it its name. Every array must be full.
func (w *Writer) Commit() error {
	w.requireFull()
	w.flush()
	w.err = cmp.Or(w.err, w.syncing.Wait())
	copy(w.first, Bytes([]header{w.header}))
	w.sums[0] = crc32.Checksum(w.first, castagnoli)
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.first[:pageBytes], 0)
	}
	if w.err == nil {
		_, w.err = w.file.Write(Bytes(w.sums))
	}
	if w.err != nil {
		return fmt.Errorf("saving a segment: %w", w.err)
	}
	if err := syncFile(w.file.File); err != nil {
		return err
	}
	if err := Remove(w.path); err != nil && !os.IsNotExist(err) {
		return err
	}
	err := w.file.CloseAtomicallyReplace()
	w.committed = err == nil
	return err
}

// Discard removes the file, unless it has been committed.
func (w *Writer) Discard() {
	_ = w.syncing.Wait() // Commit has reported it, or nobody needs the file
	if !w.committed {
		_ = w.file.Close()        // Commit may have
		_ = Remove(w.file.Name()) // or else the shard's sweep will
	}
}
