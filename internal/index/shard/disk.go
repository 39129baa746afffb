package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/index/vector/nearest"
)

// A saved segment is several files with one random name. All have checksums, so
// whatever a crash leaves of them is either whole or dropped.
const (
	catalogSuffix = ".catalog"
	vectorsSuffix = ".vectors"
)

// load adopts the saved segments that are sound, with every slot dormant.
func (s *Shard) load() {
	s.removeUnsavedWords()
	files, _ := os.ReadDir(s.dir) // no directory, no segments
	for _, file := range files {
		name, ok := strings.CutSuffix(file.Name(), catalogSuffix)
		if !ok {
			continue
		}
		seg, err := s.loadSegment(context.Background(), filepath.Join(s.dir, name))
		if errors.Is(err, segfile.ErrFormat) {
			s.log.Info("dropping a segment of another format, to be recomputed", "segment", name)
			continue
		}
		if err != nil {
			s.log.Warn("dropping a damaged segment, to be recomputed", "segment", name, "error", err)
			continue
		}
		seg.file, seg.loaded, seg.busy = name, true, true // until openWords has had it
		s.adopt(seg)
		s.reindex(seg)
	}
	// After a crash, a merge's result may lie beside its inputs. The largest wins.
	slices.SortFunc(s.segments, func(a, b *segment) int { return a.Rows() - b.Rows() })
	documents := 0
	for _, seg := range s.segments {
		documents += int(seg.Size())
	}
	s.dormant = make(map[uint64]place, documents)
	for _, seg := range s.segments {
		for i := range seg.Size() {
			s.dormant[seg.ID(i)] = place{seg.number, i}
		}
	}
}

func (s *Shard) loadSegment(ctx context.Context, path string) (*segment, error) {
	var c *catalog.Catalog
	var reading errgroup.Group
	reading.Go(func() (err error) {
		if c, err = catalog.Load(path + catalogSuffix); err == nil {
			c.Seal()
		}
		return err
	})
	vectors, err := s.engine.Load(path + vectorsSuffix)
	if err != nil {
		return nil, cmp.Or(reading.Wait(), err)
	}
	if err := cmp.Or(s.deriveVectors(ctx, vectors), reading.Wait()); err != nil {
		vectors.Close()
		return nil, err
	}
	if vectors.Rows() != c.Rows() {
		defer vectors.Close()
		return nil, fmt.Errorf("%d vectors for %d rows", vectors.Rows(), c.Rows())
	}
	seg := newSegment(c, vectors)
	err = seg.addSections(func(kind sectionKind) (section, error) { return kind.load(s, path+kind.suffix, c) })
	if err != nil {
		return nil, err
	}
	return seg, nil
}

// deriveVectors makes what an engine keeps only in memory, if it has anything of the kind.
func (s *Shard) deriveVectors(ctx context.Context, vectors vector.Set) error {
	if seg, ok := vectors.(*nearest.Segment); ok {
		return seg.Derive(ctx, s.idle)
	}
	return nil
}

func (seg *segment) save(path string) error { return seg.saveWith(path, seg.Arrays()) }

func (seg *segment) saveWith(path string, arrays [][]byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := seg.vectors.Save(path + vectorsSuffix); err != nil {
		return err
	}
	for i, kind := range sectionKinds {
		if err := seg.sections[i].Save(path + kind.suffix); err != nil {
			return err
		}
	}
	return segfile.Save(path+catalogSuffix, catalog.Format, arrays...)
}

// disk keeps the directory in step with the segments. One worker owns it.
type disk struct {
	shard *Shard
	kept  []string // the names that the last sweep kept
	swept bool
	// An erasure is uncounted until the files that had been removed by its end, which it awaits, are shredded.
	uncounted bool
	awaited   []string
	nextShred time.Time // after a failure
}

// tidy saves one segment that is due, or else removes the files of no segment.
// A merge's inputs therefore outlast the saving of its result.
func (d *disk) tidy() (saved bool) {
	s := d.shard
	s.mu.Lock()
	seg, names := s.dueSave(), d.names()
	if seg != nil {
		seg.busy = true
	}
	s.mu.Unlock()
	if seg == nil {
		d.sweep(names)
		return false
	}

	name := rand.Text()
	seg.patching.Lock() // its postings may have a file already
	err := seg.erase(s.unwantedRows(seg), "")
	seg.patching.Unlock()
	if err == nil {
		err = seg.saveWith(filepath.Join(s.dir, name), seg.arraysWithoutErased())
	}
	d.swept = false
	if err != nil {
		s.log.Warn("cannot save a segment; a restart would recompute it", "rows", seg.Rows(), "error", err)
		d.sweep(names)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if seg.busy = false; err == nil {
		seg.file = name
	} else {
		seg.saveFailed = time.Now()
	}
	s.publish()
	return true
}

// names lists the saved segments. It needs the shard's mutex.
func (d *disk) names() (names []string) {
	for _, seg := range d.shard.segments {
		if seg.file != "" {
			names = append(names, seg.file)
		}
	}
	return names
}

// sweep removes the files of segments other than those named, and reports whether it could.
func (d *disk) sweep(keep []string) bool {
	s := d.shard
	s.mu.Lock()
	abandoned := s.abandoned
	s.abandoned = nil
	s.mu.Unlock()
	if slices.Sort(keep); d.swept && slices.Equal(keep, d.kept) && len(abandoned) == 0 {
		return true
	}
	unwanted := slices.Clone(abandoned)
	files, err := os.ReadDir(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	for _, file := range files {
		// A save that was cut short may have left a temporary file.
		ours := slices.ContainsFunc(suffixes(), func(suffix string) bool { return strings.Contains(file.Name(), suffix) })
		if ours && !slices.Contains(keep, strings.TrimSuffix(file.Name(), filepath.Ext(file.Name()))) {
			unwanted = append(unwanted, filepath.Join(s.dir, file.Name()))
		}
	}
	err = errors.Join(err, removeFiles(unwanted...))
	d.kept, d.swept = keep, err == nil
	s.publishFailure(&s.sweepFailure, "cannot remove old segments", err)
	if err != nil {
		s.mu.Lock()
		s.abandoned = append(s.abandoned, abandoned...)
		s.mu.Unlock()
	}
	return err == nil
}
