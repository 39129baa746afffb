package trail

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/wire"
)

const pageBytes = 4 << 20

// A Dir is the directory of a gateway's trail.
type Dir string

func (d Dir) path(s Segment) string { return filepath.Join(string(d), s.Name()) }

// List returns the names of the files. A directory that is gone has none.
func (d Dir) List() ([]string, error) {
	entries, err := os.ReadDir(string(d))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, nil
}

// Read returns a whole segment.
func (d Dir) Read(_ context.Context, s Segment) ([]byte, error) { return os.ReadFile(d.path(s)) }

// readSynced is Read for a file whose writer was killed, perhaps before its sync.
func (d Dir) readSynced(s Segment) ([]byte, error) {
	f, err := os.Open(d.path(s))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if err := f.Sync(); err != nil {
		return nil, err
	}
	return io.ReadAll(f)
}

// Page serves wire.MethodReadTrail.
func (d Dir) Page(_ context.Context, req *wire.ReadTrailRequest) (*wire.ReadTrailResponse, error) {
	s, ok := ParseName(req.File)
	if !ok {
		return nil, refusal.Invalid("%q is not the name of a trail's file", req.File)
	}
	f, err := os.Open(d.path(s))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(info.Size(), pageBytes))
	n, err := f.ReadAt(data, req.Offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return &wire.ReadTrailResponse{Data: data[:n], Size: info.Size()}, nil
}

// Prune deletes the segments whose history the version store no longer keeps.
// It goes by revisions, so no clock's jump can shorten a trail.
func (d Dir) Prune(c *Chain, keptAfter uint64) error {
	expired := c.Written == nil && c.Expired(keptAfter)
	for i, s := range c.Segments {
		if !expired && (i+1 == len(c.Segments) || c.Segments[i+1].Revision >= keptAfter) {
			break
		}
		if err := os.Remove(d.path(s)); err != nil {
			return err
		}
	}
	return nil
}
