package backup

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
)

var errReadsDiffer = errors.New("two reads of it differ")

// readVouchedRecords is readRecords for a taker that can't undo what it does: it gives only the part's own records.
func readVouchedRecords(ctx context.Context, path string, part Part, take func(entry) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return parseVouchedRecords(ctx, file, path, part, take)
}

// parseVouchedRecords reads a file twice. Its checksum vouches for the first read, and that for each block of the second.
func parseVouchedRecords(ctx context.Context, file io.ReadSeeker, path string, part Part, take func(entry) error) error {
	var sums []uint32
	first := &blockReader{from: file, admit: func(sum uint32) error {
		sums = append(sums, sum)
		return nil
	}}
	if err := parseRecords(ctx, first, path, part, func(entry) error { return nil }); err != nil {
		return err
	}
	if _, err := file.Seek(0, io.SeekStart); err != nil {
		return err
	}
	second := &blockReader{from: file, admit: func(sum uint32) error {
		if len(sums) == 0 || sums[0] != sum {
			return errReadsDiffer
		}
		sums = sums[1:]
		return nil
	}}
	return parseRecords(ctx, second, path, part, take)
}

// A blockReader passes on no byte of a block until admit has accepted its checksum.
type blockReader struct {
	from  io.Reader
	admit func(sum uint32) error
	block bytes.Buffer
	err   error
}

func (r *blockReader) Read(p []byte) (int, error) {
	if r.err == nil && r.block.Len() == 0 {
		if _, r.err = r.block.ReadFrom(io.LimitReader(r.from, bufferSize)); r.err == nil && r.block.Len() > 0 {
			r.err = r.admit(crc32.ChecksumIEEE(r.block.Bytes()))
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	return r.block.Read(p)
}
