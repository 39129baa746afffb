package shard

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

const (
	wordsSuffix = ".postings"
	// unsavedSuffix is that of the large postings of a segment that has not been saved yet.
	unsavedSuffix = ".unsaved"
)

var wordsKind = sectionKind{suffix: wordsSuffix, start: startWords, merge: mergeWords, load: loadWords}

// words is the section that keyword search reads: a segment's postings.
type words struct {
	shard   *Shard
	segment *segment
	index   atomic.Pointer[inverted.Index]
	// lacking says that the index is an empty one, in place of the real one (words_mend.go).
	lacking atomic.Bool
	// damaged says that the scrub has found the index damaged, and nobody has dropped it yet.
	damaged atomic.Bool
	// preparing says that openWords has yet to make the index quick to search, and that gateways can't be told so yet.
	preparing atomic.Bool

	// These belong to whoever has made the segment busy.
	cold     bool              // they were written or copied while other postings filled the page cache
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

// lackingWords returns the section of a segment that has no postings yet.
func lackingWords(s *Shard, rows int) *words {
	w := newWords(s, inverted.Empty(rows))
	w.lacking.Store(true)
	return w
}

func (seg *segment) words() *words { return sectionOf[*words](seg) }

// size returns about how many bytes the postings take.
func (w *words) size() int {
	if w.lacking.Load() {
		return 0
	}
	return w.index.Load().Size()
}

// usable reports whether searches may rely on the postings.
func (w *words) usable() bool { return !w.lacking.Load() && !w.damaged.Load() && !w.preparing.Load() }

// take makes an index the postings.
func (w *words) take(x *inverted.Index) {
	w.index.Swap(x).Release()
	w.damaged.Store(false)
	w.lacking.Store(false)
}

// drop gives up the postings, and removes their file.
func (w *words) drop(path string) {
	w.lacking.Store(true)
	w.shard.wordLosses.Add(1)
	w.index.Swap(inverted.Empty(w.index.Load().Rows())).Release()
	w.unsaved, w.unwanted = "", inverted.Unwanted{}
	if err := segfile.Remove(path); err != nil && !os.IsNotExist(err) {
		w.shard.log.Warn("cannot remove a segment's postings", "error", err)
	}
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
	// values belong to the document in hand.
	values *keyword.Values
	// frames makes those of the document in hand.
	frames framer
	pace   pace.Pacer
	// size is that of the pieces that are full. A text of identifiers has thirty times its own.
	size int
	// err says why a piece could not be parked. The rows are then only counted.
	err error
}

func startWords(s *Shard, _ int) sectionBuilder { return newWordsBuilder(s) }

func newWordsBuilder(s *Shard) *wordsBuilder {
	b := &wordsBuilder{shard: s, builder: inverted.NewBuilder(), reader: keyword.NewReader()}
	b.builder.Park, b.builder.Format = b.park, s.wordsFormat()
	b.reader.KeepLabels(b.builder.Format == inverted.Outdated)
	return b
}

// park puts the pieces in files once they are large.
func (b *wordsBuilder) park(piece *inverted.Index) *inverted.Index {
	if b.size += piece.Size(); !b.isLarge() || b.err != nil {
		return piece
	}
	parked, err := b.shard.parkWords(piece, piece.Size()+b.size) // the result needs room too
	if b.err = err; err != nil {
		return piece
	}
	return parked
}

func (b *wordsBuilder) isLarge() bool { return b.size >= b.shard.tuning.largePostings }

// parkWords moves postings to a file without a name, if the disk has some room.
func (s *Shard) parkWords(x *inverted.Index, room int) (*inverted.Index, error) {
	if err := s.checkRoom(room); err != nil || !x.InHeap() {
		return x, err
	}
	path := s.unsavedPath()
	defer func() { _ = segfile.Remove(path) }() // what is mapped of it stays readable
	return x.SaveAndMap(path)
}

func (b *wordsBuilder) Add(blob indexedBlob) {
	doc, title := blob.Key().Doc, blob.Title()
	b.setValues(blob.AllMetadata())
	b.frames.begin(blob)
	for i := range blob.Chunks() {
		if blob.IsBlank(i) {
			b.builder.Skip()
		} else {
			b.addChunk(doc, uint32(i), title, blob.Text(i))
		}
	}
}

// setValues gives the metadata of the chunks that follow.
func (b *wordsBuilder) setValues(values map[string]string, lists metadata.Lists) {
	b.values = b.reader.ReadValues(values, lists)
}

func (b *wordsBuilder) addChunk(doc string, chunk uint32, title, text string) {
	if b.err != nil {
		b.builder.Skip()
		return
	}
	b.reader.Read(title, text)
	b.reader.WithValues(b.values)
	b.builder.Add(b.reader, doc, chunk, b.frames.next(chunk))
	b.pace.Step(len(text) / 4)
}

// discard frees the pieces, whose files could not be shredded otherwise.
func (b *wordsBuilder) discard() {
	b.reader.Close()
	for _, piece := range b.builder.Pieces() {
		piece.Release()
	}
}

// finish returns the postings in the heap, unless they are large. On an error, they are lacking.
func (b *wordsBuilder) finish(ctx context.Context) (*words, error) {
	b.reader.Close()
	if !b.isLarge() {
		return newWords(b.shard, b.builder.Finish()), nil
	}
	pieces, rows, size := b.builder.Pieces(), 0, 0
	for _, piece := range pieces {
		defer piece.Release()
		rows, size = rows+piece.Rows(), size+piece.Size()
	}
	w := lackingWords(b.shard, rows)
	if b.err != nil {
		return w, b.err
	}
	return w, w.takeMerged(ctx, inverted.Join(pieces), size, "")
}

// Finish puts the postings in a file if the heap has too many already, which also slows a load that outruns the
// merges. If there is no room for that, they are made again when there is.
func (b *wordsBuilder) Finish() section {
	made, err := b.finish(b.shard.running)
	s, x := b.shard, made.index.Load()
	if err != nil || !x.InHeap() || s.fitsHeap(x.Size()) { // the next try reports an error
		return made
	}
	w, path := lackingWords(s, x.Rows()), s.unsavedPath()
	if s.checkRoom(x.Size()) != nil {
		return w
	}
	if x, err := x.SaveAndMap(path); err == nil { // if not, the next try reports it
		w.unsaved = path
		w.take(x)
	}
	return w
}

// fitsHeap reports whether new postings of a size may stay in the heap. The smallest always may, since merges soon
// gather them.
func (s *Shard) fitsHeap(size int) bool {
	t := &s.tuning
	return size < t.largePostings/32 || size < t.largePostings && s.Stats().heapPostings+size <= t.heapPostings && s.MemoryPressure() == 0
}

// unsavedPath returns a new path for the postings of a segment that has no files.
func (s *Shard) unsavedPath() string {
	_ = os.MkdirAll(s.dir, 0o700) // the write reports it
	return filepath.Join(s.dir, rand.Text()+unsavedSuffix)
}

// rereadShare says that postings are made from content, in place of a merge, if the inputs have so many times the
// rows. A merge passes over all of its inputs, and content costs about five times as much a row.
const rereadShare = 16

func mergeWords(
	ctx context.Context, s *Shard, merged *catalog.Catalog, segments []*segment, origins []ranked,
) (section, error) {
	w, rows := lackingWords(s, merged.Rows()), 0
	for _, seg := range segments {
		rows += seg.Rows()
	}
	if rows >= max(rereadShare*merged.Rows(), s.tuning.minorRows) {
		err := (&remake{shard: s, catalog: merged, wanted: func(row uint32) bool {
			slot := merged.SlotOf(row)
			from, at := segments[origins[slot].input], origins[slot].slot
			return from.needsWords(from.RowsOf(at).Start + row - merged.RowsOf(slot).Start)
		}}).run(ctx, w, "")
		if !errors.Is(err, errUnreadable) { // the inputs' postings can do without the content
			return w, err
		}
	}
	inputs, size := make([]*inverted.Index, len(segments)), 0
	for i, seg := range segments {
		if err := s.checkWords(ctx, seg); err != nil || seg.words().lacking.Load() {
			return w, err
		}
		inputs[i] = seg.words().withText()
		size += inputs[i].Size()
	}
	var pace pace.Pacer
	merge := inverted.NewMerge(inputs, merged.Rows())
	for _, o := range origins {
		from := segments[o.input]
		merge.Append(int(o.input), from.RowsOf(o.slot), from.words().unwanted.Rows)
		pace.Step(8)
	}
	size = int(float64(size) * float64(merged.Rows()) / float64(rows))
	err := w.takeMerged(ctx, merge, size, "")
	if err != nil && ctx.Err() == nil && size < s.tuning.largePostings && !segfile.IsUnsound(err) {
		return w, nil // the small segments must stay few, even if their postings have nowhere to go
	}
	return w, err
}

// takeMerged runs a merge of about a size, and makes its result the postings. They go to the file at path. If that
// is empty, they stay in the heap if they fit.
func (w *words) takeMerged(ctx context.Context, merge *inverted.Merge, size int, path string) error {
	return w.takeMergedIn(ctx, merge, size, size, path)
}

// takeMergedIn is takeMerged for a merge that needs only so much room on the disk, since it frees the rest as it goes.
func (w *words) takeMergedIn(ctx context.Context, merge *inverted.Merge, size, room int, path string) error {
	var unsaved string
	if path == "" && !w.shard.fitsHeap(size) {
		unsaved = w.shard.unsavedPath()
	}
	if path = cmp.Or(path, unsaved); path != "" {
		if err := w.shard.checkRoom(room); err != nil {
			return err
		}
	}
	x, err := merge.Run(ctx, path)
	if err != nil {
		_ = segfile.Remove(unsaved) // it is there only if it couldn't be mapped
		return err
	}
	w.unsaved, w.cold = unsaved, x.Rows() >= w.shard.tuning.costlyRows
	w.take(x)
	return nil
}

// removeUnsavedWords removes what an earlier process left behind.
func (s *Shard) removeUnsavedWords() {
	files, _ := os.ReadDir(s.dir) // no directory, no files
	for _, file := range files {
		if !strings.Contains(file.Name(), unsavedSuffix) {
			continue
		}
		if err := segfile.Remove(filepath.Join(s.dir, file.Name())); err != nil {
			s.log.Warn("cannot remove the postings of an unsaved segment", "error", err)
		}
	}
}

// loadWords leaves the file to open.
func loadWords(s *Shard, _ string, c *catalog.Catalog) (section, error) {
	return lackingWords(s, c.Rows()), nil
}

// open checks a file of postings, and takes them.
func (w *words) open(ctx context.Context, path string, rows int) error {
	x, err := inverted.Open(ctx, path)
	if err != nil {
		return err
	}
	if x.Rows() != rows {
		defer x.Release()
		return fmt.Errorf("postings of %d rows for %d", x.Rows(), rows)
	}
	if err := segfile.Guard(func() error {
		w.unwanted = x.Unwanted()
		return w.checkRows(x)
	}); err != nil {
		x.Release()
		return err
	}
	w.take(x)
	return nil
}

// checkRows fails unless saved postings have every row whose vector is not erased. A slot is revived on the word of its
// vectors, but a crash during an erasure, or a stop after the postings were made again, leaves vectors without words.
func (w *words) checkRows(x *inverted.Index) error {
	var pace pace.Pacer
	for row := range uint32(x.Rows()) {
		pace.Step(1)
		if (x.IsBlank(row) || w.unwanted.Rows.Has(row)) && !w.segment.vectors.IsErased(row) && !w.segment.isLeading(row) {
			return fmt.Errorf("the postings lack row %d, which has not been erased", row)
		}
	}
	return nil
}

// fileOr returns the path of a saved segment's postings, or else that of their own file, which may be empty too.
func (w *words) fileOr(saved string) string { return cmp.Or(saved, w.unsaved) }

// Save leaves the postings mapped from the file.
func (w *words) Save(path string) error {
	if w.lacking.Load() {
		return nil
	}
	unsaved := w.unsaved
	w.unsaved = ""
	if unsaved != "" && os.Rename(unsaved, path) == nil {
		return nil
	}
	_ = segfile.Remove(unsaved) // what is mapped of it stays readable
	return w.takeWanted(path)
}

// takeWanted replaces the postings with what copyWanted returns.
func (w *words) takeWanted(path string) error {
	x, err := w.copyWanted(path)
	if err != nil {
		return err
	}
	w.take(x)
	w.unwanted = inverted.Unwanted{}
	return nil
}

// copyWanted copies nothing of the unwanted rows, which a purge may have called erased already. The path may be empty if
// there are some, and the copy is then in the heap.
func (w *words) copyWanted(path string) (*inverted.Index, error) {
	x := w.withText()
	if w.unwanted.Rows == nil {
		return x.SaveAndMap(path)
	}
	merge := inverted.NewMerge([]*inverted.Index{x}, x.Rows())
	merge.Append(0, sets.Run{End: uint32(x.Rows())}, w.unwanted.Rows)
	return merge.Run(context.Background(), path)
}

func (w *words) Close() {
	if w.unsaved != "" {
		_ = segfile.Remove(w.unsaved) // the next start would
	}
	w.index.Load().Release()
}
