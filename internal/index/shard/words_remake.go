package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/index/inverted"
	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/catalog"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/index/sets"
	"larkmoor.example/picket/internal/schema/content"
)

// A remake makes the postings of a catalog's rows from content. It reads the documents in the order in which they lie
// on the disk, indexes them in pieces, and merges those. Each piece has its documents in the catalog's order, so the
// merge reads it from start to end.
type remake struct {
	shard   *Shard
	catalog *catalog.Catalog
	// wanted says whether a row needs postings.
	wanted func(row uint32) bool
	// inBackground says that the shard is searched by words meanwhile, so one core must do.
	inBackground bool
	// lender, if there is one, has the lists of these rows, so the pieces have only rows. They are closed as soon as those
	// have been merged, and shred then frees their room on the disk for the lists.
	lender *inverted.Index
	shred  func()

	pieces     []*inverted.Index
	rows, size int            // of the pieces
	beside     int            // how much of the result is written while they last
	places     []placeInPiece // by slot
}

// mostPiecesAtOnce bounds the memory that a remake takes.
const mostPiecesAtOnce = 4

// A pieceMaker indexes one piece of a remake, beside others.
type pieceMaker struct {
	*remake
	// err says which chunk could not be read. Postings without it would pass for complete, so the remake fails.
	err error
}

// repairTries is how often a remake waits for one chunk to be repaired.
const repairTries = 4

var errUnreadable = errors.New("its content is damaged or missing: start a replica that has it, or delete the document and put it again")

type placeInPiece struct{ piece, row uint32 }

// A readSlot is a slot with its content, which is nil if it is not wanted or can't be read whole.
type readSlot struct {
	slot uint32
	blob content.Blob
}

// run gives the postings to w, in the file at path unless that is empty.
func (r *remake) run(ctx context.Context, w *words, path string) error {
	defer r.closePieces()
	r.places = make([]placeInPiece, r.catalog.Size())
	for slots := r.slotsInDiskOrder(); len(slots) > 0; {
		var reads [][]readSlot
		for len(slots) > 0 && len(reads) < r.piecesAtOnce() {
			read := r.readSome(slots)
			reads, slots = append(reads, read), slots[len(read):]
		}
		if err := r.addPieces(ctx, reads); err != nil {
			return err
		}
	}
	merge := inverted.NewMerge(r.pieces, r.catalog.Rows())
	merge.ReadOnce = true
	for slot, at := range r.places {
		rows := r.catalog.RowsOf(uint32(slot))
		merge.Append(int(at.piece), sets.Run{Start: at.row, End: at.row + rows.End - rows.Start}, nil)
	}
	if r.lender == nil {
		return w.takeMerged(ctx, merge, r.size, path)
	}
	merge.TakeListsOf(r.lender, func() {
		r.closePieces()
		r.shred()
	})
	return w.takeMergedIn(ctx, merge, r.lender.Size(), r.beside, path)
}

func (r *remake) closePieces() {
	for _, piece := range r.pieces {
		if !piece.InHeap() {
			piece.File().Close() // a Release would do so only later
		}
		piece.Release()
	}
	r.pieces = nil
}

func (r *remake) piecesAtOnce() int {
	if r.inBackground && !r.shard.idle() {
		return 1
	}
	return min(runtime.GOMAXPROCS(0), mostPiecesAtOnce)
}

func (r *remake) slotsInDiskOrder() []uint32 {
	slots, positions := make([]uint32, r.catalog.Size()), make([]uint64, r.catalog.Size())
	var pace pace.Pacer
	for slot := range r.catalog.Size() {
		slots[slot] = slot
		if source, ok := r.shard.source.(placedSource); ok {
			positions[slot] = source.Position(r.catalog.Key(slot))
		}
		pace.Step(8)
	}
	slices.SortFunc(slots, func(a, b uint32) int { return cmp.Or(cmp.Compare(positions[a], positions[b]), cmp.Compare(a, b)) })
	return slots
}

// readSome reads as many of the first slots as make a piece.
func (r *remake) readSome(slots []uint32) (read []readSlot) {
	for size := 0; len(read) < len(slots) && size < r.shard.tuning.batchBytes; {
		next := readSlot{slot: slots[len(read)]}
		if r.wantsAny(r.catalog.RowsOf(next.slot)) {
			next.blob, _ = r.shard.source.Read(r.catalog.Key(next.slot)) // textOf tries again
		}
		read, size = append(read, next), size+len(next.blob)
	}
	return read
}

func (r *remake) wantsAny(rows sets.Run) bool {
	for row := rows.Start; row < rows.End; row++ {
		if r.wanted(row) {
			return true
		}
	}
	return false
}

// addPieces indexes several pieces at once, since the shard answers no search by words until all are done.
func (r *remake) addPieces(ctx context.Context, reads [][]readSlot) error {
	pieces := make([]*inverted.Index, len(reads))
	var indexing errgroup.Group
	for i, read := range reads {
		indexing.Go(func() error {
			return segfile.Guard(func() (err error) { // the caller's guard covers only its own goroutine
				pieces[i], err = (&pieceMaker{remake: r}).index(ctx, uint32(len(r.pieces)+i), read)
				return err
			})
		})
	}
	err := indexing.Wait()
	for _, piece := range pieces {
		if err == nil {
			err = r.keep(piece)
		} else if piece != nil {
			piece.Release()
		}
	}
	return err
}

// index makes the piece with that number.
func (r *pieceMaker) index(ctx context.Context, number uint32, read []readSlot) (*inverted.Index, error) {
	slices.SortFunc(read, func(a, b readSlot) int { return cmp.Compare(a.slot, b.slot) })
	b, rows := newWordsBuilder(r.shard), uint32(0)
	b.builder.RowsOnly = r.lender != nil
	for _, doc := range read {
		if r.err = cmp.Or(r.err, ctx.Err()); r.err != nil {
			break
		}
		r.places[doc.slot] = placeInPiece{number, rows}
		rows += r.addDocument(b, doc)
	}
	if r.err != nil {
		b.discard()
		return nil, r.err
	}
	made, err := b.finish(ctx)
	if err != nil {
		return nil, err
	}
	_ = segfile.Remove(made.unsaved) // what is mapped of it stays readable
	return made.index.Load(), nil
}

// keep adds the next piece. Once the pieces are large, they go to files.
func (r *remake) keep(piece *inverted.Index) error {
	if r.lender == nil {
		r.beside += piece.Size()
	} else {
		r.beside += piece.TextSize()
	}
	if r.rows, r.size = r.rows+piece.Rows(), r.size+piece.Size(); r.size >= r.shard.tuning.largePostings {
		// The pieces so far stand for all. Those to come need room, and so does the result.
		all := int(float64(r.size+r.beside) * float64(r.catalog.Rows()) / float64(r.rows))
		parked, err := r.shard.parkWords(piece, all-r.size)
		if err != nil {
			piece.Release()
			return err
		}
		piece = parked
	}
	r.pieces = append(r.pieces, piece)
	return nil
}

// addDocument returns the number of rows that it has added.
func (r *pieceMaker) addDocument(b *wordsBuilder, doc readSlot) uint32 {
	key, rows, untitled := r.catalog.Key(doc.slot), r.catalog.RowsOf(doc.slot), isUntitled(r.catalog, doc.slot)
	omitted := omissionOf(r.catalog, doc.slot)
	leading := uint32(omitted.leading)
	b.frames.begin(indexedBlob{doc.blob, omitted.withholds()})
	if doc.blob != nil {
		values, lists := doc.blob.AllMetadata()
		b.setValues(indexedValues(r.catalog, doc.slot, values, lists))
	}
	for chunk := range rows.End - rows.Start {
		title, text, ok := r.textOf(b, doc, rows.Start+chunk)
		if !ok || chunk < leading {
			b.builder.Skip()
			continue
		}
		if untitled {
			title = ""
		}
		b.addChunk(key.Doc, chunk, title, text)
	}
	return rows.End - rows.Start
}

// textOf reports whether a row of a document needs postings, and returns its text if so. If the document could not be read
// whole, it also gives the builder the metadata.
func (r *pieceMaker) textOf(b *wordsBuilder, doc readSlot, row uint32) (title, text string, ok bool) {
	if !r.wanted(row) || r.err != nil {
		return "", "", false
	}
	key, chunk := r.catalog.ChunkAt(row)
	if doc.blob != nil {
		return doc.blob.Title(), doc.blob.Text(int(chunk)), !doc.blob.IsBlank(int(chunk))
	}
	// The failed read has asked for a sound copy.
	for range repairTries {
		values, lists, hasValues := r.shard.source.Metadata(key, chunk)
		b.setValues(indexedValues(r.catalog, doc.slot, values, lists))
		title, text, ok = r.shard.source.Text(key, chunk)
		if ok = ok && hasValues; ok || !r.wanted(row) {
			break
		}
		clock.Sleep(r.shard.running, r.shard.tuning.retryPause/2)
	}
	if !ok && r.wanted(row) {
		r.err = fmt.Errorf("reading %q: %w", key.Doc, errUnreadable)
	}
	return title, text, ok
}
