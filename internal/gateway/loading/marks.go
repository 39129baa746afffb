package loading

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

const (
	// notesBudget is the size past which a command takes no more marks.
	notesBudget = 4 << 20
	// erasedPatience is how long content is looked for that may have been erased.
	erasedPatience = 2 * time.Second
)

// MarkRetracted returns notes with the marks of the text that the retractions are about to withdraw,
// and of any that is retracted already and not marked. It leaves out what it can't read before ctx ends.
func (s Service) MarkRetracted(
	ctx context.Context, ids []string, retractions []*picketv1.Retraction,
) (notes []*wire.VersionCommand_Note) {
	stored, err := s.readDocuments(ctx, ids)
	if err != nil {
		return nil
	}
	for _, r := range retractions {
		if v := stored.of[r.GetDocumentId()]; v != nil && (r.ExpectedVersion == nil || *r.ExpectedVersion == v.Number) {
			keys.Retract(v, r.GetChunks())
		}
	}
	var (
		group errgroup.Group
		mu    sync.Mutex
		size  int
	)
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	group.SetLimit(parallelDocuments)
	for id, v := range stored.of {
		if keys.SortRetracted(v); !keys.Unmarked(v) && !keys.TitleUnchecked(id, v) || ctx.Err() != nil {
			continue
		}
		group.Go(func() error {
			doc, err := s.Backend.Content(ctx, id, v)
			if err != nil {
				return err
			}
			note := &wire.VersionCommand_Note{Id: id, Number: v.Number, Learned: mark(v, doc.GetChunks())}
			s.checkTitle(ctx, id, v, doc, note.Learned)
			mu.Lock()
			defer mu.Unlock()
			if notes, size = append(notes, note), size+note.SizeVT(); size > notesBudget {
				enough()
			}
			return nil
		})
	}
	_ = group.Wait() // what is left out stays unmarked, and is tried again
	return notes
}

// mark returns what there is to learn from the chunks of a version with retracted text.
func mark(v *wire.Version, chunks []*picketv1.Chunk) *wire.Version {
	retracted, kept := partition(v, chunks)
	readable := slices.DeleteFunc(slices.Clone(retracted), isErased)
	learned := &wire.Version{
		Marks: fingerprint.Mark(readable, kept), Marked: keys.RetractedExtent(v),
		Forgotten: len(retracted)-len(readable) > int(v.Marked),
	}
	if v.Origin == wire.Version_ORIGIN_NAMED {
		return learned
	}
	// It is a file, or may be one, and must be known if it is moved, split or copied.
	sketch := fingerprint.ParseSketch(v.Sketch)
	if len(v.Sketch) == 0 {
		sketch = fingerprint.SketchOf(chunks)
	}
	if keys.WhollyRetracted(v) {
		kept, readable = readable, nil // no clause stands out
	}
	learned.Sketch = sketch.RecordWith(kept, readable, v.Sketch)
	return learned
}

func partition(v *wire.Version, chunks []*picketv1.Chunk) (retracted, kept []*picketv1.Chunk) {
	for i, chunk := range chunks {
		if _, listed := slices.BinarySearch(v.RetractedChunks, uint32(i)); listed || keys.WhollyRetracted(v) {
			retracted = append(retracted, chunk)
		} else {
			kept = append(kept, chunk)
		}
	}
	return retracted, kept
}

func isErased(chunk *picketv1.Chunk) bool {
	return chunk.GetText() == "" && len(chunk.GetVector()) == 0
}

// A past is all that has been retracted from a document, under its present id and earlier ones.
type past struct {
	marks fingerprint.Marks
	// forgotten says that some retracted text has no marks. Only the chunks in harmless are known not to be it.
	forgotten bool
	harmless  []*picketv1.Chunk
}

// recall adds one record to a past.
func (s Service) recall(ctx context.Context, p *past, id string, v *wire.Version) error {
	p.marks, p.forgotten = fingerprint.Union(p.marks, v.GetMarks()), p.forgotten || v.GetForgotten()
	if !keys.Unmarked(v) && !v.GetForgotten() {
		return nil
	}
	doc, err := s.remains(ctx, id, v)
	if doc == nil {
		p.forgotten = true
		return err
	}
	if keys.Unmarked(v) {
		learned := mark(v, doc.GetChunks())
		p.marks, p.forgotten = fingerprint.Union(p.marks, learned.Marks), p.forgotten || learned.Forgotten
	}
	_, kept := partition(v, doc.GetChunks())
	p.harmless = append(p.harmless, kept...)
	return nil
}

// remains returns nil, and no error, if the version is no longer served and its content can't be had.
func (s Service) remains(ctx context.Context, id string, v *wire.Version) (*picketv1.Document, error) {
	if !v.GetRetracted() {
		return s.Backend.Content(ctx, id, v)
	}
	brief, cancel := context.WithTimeout(ctx, erasedPatience)
	defer cancel()
	if doc, err := s.Backend.Content(brief, id, v); err == nil {
		return doc, nil
	}
	return nil, ctx.Err()
}

// screen returns the positions of the chunks that must not be served.
func (p *past) screen(chunks []*picketv1.Chunk) []uint32 {
	held, _ := p.marks.Find(chunks)
	if !p.forgotten {
		return held
	}
	// The forgotten text may be among these. Once they are marked, reinstating some doesn't let the rest back.
	novel := fingerprint.Novel(chunks, p.harmless)
	suspects, others := partition(&wire.Version{RetractedChunks: novel}, chunks)
	p.marks = fingerprint.Union(p.marks, fingerprint.Mark(suspects, others))
	return union(held, novel)
}

// reinstate forgives the retracted text that the chunks have, and no other. It reports whether they have any.
func (p *past) reinstate(chunks []*picketv1.Chunk) bool {
	found, absent := p.marks.Find(chunks)
	*p = past{marks: absent}
	return len(found) > 0
}

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
