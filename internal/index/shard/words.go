package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/segfile"
	"larkmoor.example/picket/internal/keyword"
)

const (
	wordsSuffix = ".postings"
	// unsavedSuffix is that of the large postings of a segment that has not been saved yet.
	unsavedSuffix = ".unsaved"
)

var wordsKind = sectionKind{suffix: wordsSuffix, start: startWords, merge: mergeWords, load: loadWords}

// words is the section that keyword search reads: a segment's postings.
type words struct {
	shard *Shard
	index atomic.Pointer[inverted.Index]

	// These belong to whoever has made the segment busy.
	unsaved  string            // the path of its file until the segment is saved, if it has one
	unwanted inverted.Unwanted // rows that have been erased, but for their postings
	// patience is from a half to one, so that a shard's replicas purge at different times.
	patience float64
}

func newWords(s *Shard, x *inverted.Index) *words {
	w := &words{shard: s, patience: (1 + mathrand.Float64()) / 2}
	w.index.Store(x)
	return w
}

// acquire returns the postings, which must be released. It needs a view that has the segment.
func (w *words) acquire() *inverted.Index {
	for {
		if x := w.index.Load(); x.Acquire() {
			return x
		}
	}
}

type wordsBuilder struct {
	shard   *Shard
	builder *inverted.Builder
	reader  *keyword.Reader
}

func startWords(s *Shard, _ int) sectionBuilder {
	return &wordsBuilder{shard: s, builder: inverted.NewBuilder(), reader: keyword.NewReader()}
}

func (b *wordsBuilder) Add(blob content.Blob) {
	doc, title := blob.Key().Doc, blob.Title()
	var pace pacer
	for i := range blob.Chunks() {
		if blob.IsBlank(i) {
			b.builder.Skip()
			continue
		}
		text := blob.Text(i)
		b.reader.Read(title, text)
		b.builder.Add(b.reader, doc, uint32(i))
		pace.step(len(text) / 4)
	}
}

func (b *wordsBuilder) Finish() section {
	b.reader.Close()
	return newWords(b.shard, b.builder.Finish())
}

func mergeWords(
	ctx context.Context, s *Shard, merged *catalog, segments []*segment, origins []ranked,
) (section, error) {
	inputs, size := make([]*inverted.Index, len(segments)), 0
	unwanted := make([]inverted.RowSet, len(segments))
	for i, seg := range segments {
		if err := s.mendWords(seg); err != nil {
			return nil, err
		}
		w := sectionOf[*words](seg)
		inputs[i], unwanted[i] = w.index.Load(), w.unwanted.Rows
		size += inputs[i].Size()
	}
	var pace pacer
	merge := inverted.NewMerge(inputs, merged.rows())
	for _, o := range origins {
		merge.Append(int(o.input), segments[o.input].rowsOf(o.slot), unwanted[o.input])
		pace.step(8)
	}
	if size >= s.tuning.largePostings && merged.rows() >= s.tuning.saveRows {
		path := filepath.Join(s.dir, rand.Text()+unsavedSuffix)
		_ = os.MkdirAll(s.dir, 0o700) // the merge reports it
		x, err := merge.Run(ctx, path)
		if err == nil {
			w := newWords(s, x)
			w.unsaved = path
			return w, nil
		}
		_ = os.Remove(path) // it is there only if it couldn't be read back
		if ctx.Err() != nil {
			return nil, err
		}
		s.log.Warn("cannot write a segment's postings, so they stay in memory", "error", err)
	}
	x, err := merge.Run(ctx, "")
	if err != nil {
		return nil, err
	}
	return newWords(s, x), nil
}

// removeUnsavedWords removes what an earlier process left behind.
func (s *Shard) removeUnsavedWords() {
	files, _ := os.ReadDir(s.dir) // no directory, no files
	for _, file := range files {
		if !strings.Contains(file.Name(), unsavedSuffix) {
			continue
		}
		if err := os.Remove(filepath.Join(s.dir, file.Name())); err != nil {
			s.log.Warn("cannot remove the postings of an unsaved segment", "error", err)
		}
	}
}

func loadWords(s *Shard, path string, c *catalog) (section, error) {
	x, err := inverted.Open(path)
	if os.IsNotExist(err) { // saved before there were postings
		return nil, fmt.Errorf("%w: %w", segfile.ErrFormat, err)
	}
	if err != nil {
		return nil, err
	}
	if x.Rows() != c.rows() {
		defer x.Release()
		return nil, fmt.Errorf("postings of %d rows for %d", x.Rows(), c.rows())
	}
	w := newWords(s, x)
	w.unwanted = x.Unwanted()
	return w, nil
}

// fileOr returns the path of a saved segment's postings, or else that of their own file, which may be empty too.
func (w *words) fileOr(saved string) string { return cmp.Or(saved, w.unsaved) }

// Save leaves the postings mapped from the file.
func (w *words) Save(path string) error {
	unsaved := w.unsaved
	w.unsaved = ""
	if unsaved != "" && os.Rename(unsaved, path) == nil {
		return nil
	}
	_ = os.Remove(unsaved) // what is mapped of it stays readable
	return w.saveAnew(w.index.Load(), path)
}

// saveAnew writes an index to a file, takes that for the postings, and erases the unwanted rows from it.
func (w *words) saveAnew(x *inverted.Index, path string) error {
	if err := x.Save(path); err != nil {
		return err
	}
	x, err := inverted.Open(path)
	if err != nil {
		return err
	}
	w.index.Swap(x).Release()
	if w.unwanted.Rows == nil {
		return nil
	}
	if err := x.EraseWordings(path, w.unwanted.Rows.Runs(), w.unwanted); err != nil {
		return err
	}
	return w.purge(context.Background(), path, runtime.Gosched)
}

func (w *words) Close() {
	if w.unsaved != "" {
		_ = os.Remove(w.unsaved) // the next start would
	}
	w.index.Load().Release()
}
