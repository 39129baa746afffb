// Package backup copies one closed pair of revisions, with its content, out of a
// serving cluster, and loads it into a new one.
//
// A backup is a directory:
//
//	permissions.records   the permission store's keys
//	documents.records     the version store's keys, each with its content
//	manifest.json         the format, the pair, and each file's size and SHA-256, and its own
//
// A record is a key, a value and a blob, each with its length before it as a
// varint. The blob is empty for all but live documents. The manifest is written
// last, so a directory without one is an unfinished backup.
package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/text/embed"
)

const (
	// Later formats have the layout of format 1, and records that the releases before them would misread.
	format = 8
	// checkedFrom is the first format whose manifest has a checksum.
	checkedFrom  = 4
	manifestFile = "manifest.json"
	bufferSize   = 1 << 20
	// longestField is above any blob that a put can make.
	longestField = 256 << 20
)

var fileNames = [...]string{token.Permissions: "permissions.records", token.Versions: "documents.records"}

// A Manifest describes a finished backup.
type Manifest struct {
	Format int `json:"format"`
	// Taken is when the backup began. It has every write acknowledged before then.
	Taken       time.Time `json:"taken"`
	Permissions Part      `json:"permissions"`
	Versions    Part      `json:"versions"`
	// VersionsUsed is the value of keys.VersionsUsedKey.
	VersionsUsed uint64 `json:"versions_used,omitempty"`
	// Embedding is the zero value in a backup of format 1, which has the default.
	Embedding embed.Space `json:"embedding,omitzero"`
	// KeepSuperseded is the cluster's setting, in nanoseconds. It is nil before format 4.
	KeepSuperseded *time.Duration `json:"keep_superseded,omitempty"`
	// Archive is the id of the archive, if that is what this describes. Its parts then have no files.
	Archive string `json:"archive,omitempty"`
	// Undated says that one clock alone gave an archive's Taken, which may so be too late.
	Undated bool `json:"undated,omitempty"`
	// EmbedAgain is only in a restored cluster's copy. It says that the vectors are of another model, whatever that was called.
	EmbedAgain bool `json:"embed_again,omitempty"`
	// SHA256 is that of all the rest, as compact JSON.
	SHA256 string `json:"sha256,omitempty"`
}

func (m *Manifest) checksum() string {
	rest := *m
	rest.SHA256 = ""
	encoded, _ := json.Marshal(rest) // numbers, strings and a time that has been parsed always encode
	sum := sha256.Sum256(encoded)
	return hex.EncodeToString(sum[:])
}

// A Part is one store's file.
type Part struct {
	History  uint64 `json:"history,string"`
	Revision uint64 `json:"revision"`
	Records  int64  `json:"records"`
	// Others counts those that are no document's own, such as roots, holds and kept versions.
	Others int64  `json:"others,omitempty"`
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

func (m *Manifest) part(s token.Store) *Part { return [...]*Part{&m.Permissions, &m.Versions}[s] }

func (m *Manifest) String() string {
	return fmt.Sprintf("%d documents and %d permission records in %.1f MB, as of %s (permission revision %d, version revision %d)",
		m.Versions.Records-m.Versions.Others, m.Permissions.Records, float64(m.Permissions.Bytes+m.Versions.Bytes)/1e6,
		m.Taken.Format(time.RFC3339), m.Permissions.Revision, m.Versions.Revision)
}

func readManifest(dir string) (*Manifest, error) {
	path := filepath.Join(dir, manifestFile)
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a finished backup: it has no %s", dir, manifestFile)
	}
	m := &Manifest{}
	if err == nil {
		err = json.Unmarshal(data, m)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if m.Format < 1 || m.Format > format {
		return nil, fmt.Errorf("%s has format %d, and this picket reads formats 1 to %d", path, m.Format, format)
	}
	if (m.Format >= checkedFrom || m.SHA256 != "") && m.SHA256 != m.checksum() {
		return nil, fmt.Errorf("%s is damaged: it doesn't match its checksum", path)
	}
	return m, nil
}

// An entry is one record of a store, with its content if it has any.
type entry struct {
	key, value, blob []byte
	// These two are never set in a backup, which goes into an empty store.
	deleted, mayReplace bool
}

func (e entry) size() int { return len(e.key) + len(e.value) + len(e.blob) }

// A recordWriter makes one file.
type recordWriter struct {
	file   *os.File
	buffer *bufio.Writer
	sum    hash.Hash
	part   Part
}

func createRecords(path string) (*recordWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	sum := sha256.New()
	return &recordWriter{file: file, sum: sum, buffer: bufio.NewWriterSize(io.MultiWriter(file, sum), bufferSize)}, nil
}

func (w *recordWriter) write(e entry) (err error) {
	for _, field := range [...][]byte{e.key, e.value, e.blob} {
		n, _ := w.buffer.Write(binary.AppendUvarint(w.buffer.AvailableBuffer(), uint64(len(field))))
		_, err = w.buffer.Write(field) // a bufio.Writer keeps its first error
		w.part.Bytes += int64(n + len(field))
	}
	w.part.Records++
	if !isDocument(e.key) || keys.IsCopy(string(keys.Name(e.key))) {
		w.part.Others++
	}
	return err
}

// finish syncs and closes the file.
func (w *recordWriter) finish() (Part, error) {
	err := errors.Join(w.buffer.Flush(), w.file.Sync(), w.file.Close())
	w.part.SHA256 = hex.EncodeToString(w.sum.Sum(nil))
	return w.part, err
}

// readRecords gives each record of a file to take, which may keep it. Only a
// nil result says that they were the records that the part describes.
func readRecords(ctx context.Context, path string, part Part, take func(entry) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return parseRecords(ctx, file, path, part, take)
}

func parseRecords(ctx context.Context, file io.Reader, path string, part Part, take func(entry) error) error {
	sum := sha256.New()
	in := bufio.NewReaderSize(io.TeeReader(file, sum), bufferSize)
	for i := range part.Records {
		e, err := readEntry(in, min(part.Bytes, longestField))
		if err != nil {
			return fmt.Errorf("%s is damaged at record %d: %w", path, i+1, err)
		}
		if err := errors.Join(context.Cause(ctx), take(e)); err != nil {
			return err
		}
	}
	if _, err := in.ReadByte(); err != io.EOF || hex.EncodeToString(sum.Sum(nil)) != part.SHA256 {
		return fmt.Errorf("%s is damaged: it doesn't match its checksum in %s", path, manifestFile)
	}
	return nil
}

func readEntry(in *bufio.Reader, longest int64) (e entry, err error) {
	for _, field := range [...]*[]byte{&e.key, &e.value, &e.blob} {
		size, err := binary.ReadUvarint(in)
		if err != nil {
			return e, err
		}
		if size > uint64(max(longest, 0)) {
			return e, errors.New("a field is too long")
		}
		*field = make([]byte, size)
		if _, err := io.ReadFull(in, *field); err != nil {
			return e, err
		}
	}
	if len(e.key) < 2 {
		return e, errors.New("a key has no bucket")
	}
	return e, nil
}
