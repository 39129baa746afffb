package loading

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

const (
	// notesBudget is the size past which a command takes no more marks.
	notesBudget = 4 << 20
	// debtTimeout is how long the content of one retraction is waited for.
	debtTimeout = 2 * time.Second
)

// ErrErased says that every index node has answered, and none has the content.
var ErrErased = errors.New("no index node has the content")

// MarkRetracted returns notes with the marks of the text that the retractions are about to withdraw. Without
// retractions, the notes pay the documents' debts. It leaves out what it can't read before ctx ends.
func (s Service) MarkRetracted(ctx context.Context, ids []string, retractions []*picketv1.Retraction) []*wire.VersionCommand_Note {
	notes, _ := s.Judge(ctx, ids, retractions)
	return notes
}

// Judge is MarkRetracted, and also names the documents that the notes may have a shard index again.
func (s Service) Judge(
	ctx context.Context, ids []string, retractions []*picketv1.Retraction,
) (notes []*wire.VersionCommand_Note, reindexed []string) {
	stored, err := s.readDocuments(ctx, ids)
	if err != nil {
		return nil, nil
	}
	for _, r := range retractions {
		v := stored.of[r.GetDocumentId()]
		isRedirected := len(r.GetChunks()) > 0 && v.GetWithdrawn() && feedmoves.StandingOf(v).HasEnded() // to the ids that have the text
		if v != nil && !isRedirected && keys.RetractionFits(r.ExpectedVersion, r.GetChunks(), v) {
			keys.Retract(v, r.GetChunks())
		}
	}
	if s.readMarks(ctx, stored, isNeverChecked) != nil { // one document's may be too many to read, and mustn't stop the rest
		maps.DeleteFunc(stored.of, func(id string, _ *wire.Version) bool {
			return s.readMarks(ctx, stored, func(other string, v *wire.Version) bool { return other == id && isNeverChecked(id, v) }) != nil
		})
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
		if keys.SortRetracted(v); ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			var found []*wire.VersionCommand_Note
			err := admission.Compute(ctx, len(v.Marks), func(ctx context.Context) error {
				found = s.newDebtor(id, v).notes(ctx, len(retractions) == 0)
				return nil
			})
			mu.Lock()
			defer mu.Unlock()
			if err != nil || size > notesBudget {
				return err
			}
			for _, note := range found {
				notes, size = append(notes, note), size+note.SizeVT()
			}
			if changesRows(v, found) {
				reindexed = append(reindexed, id)
			}
			if size > notesBudget {
				enough()
			}
			return nil
		})
	}
	_ = group.Wait() // what is left out stays a debt, and is tried again
	return notes, reindexed
}

// changesRows reports whether notes may withhold more of a served version's label, or end the wait of the chunk that is indexed with that.
func changesRows(v *wire.Version, notes []*wire.VersionCommand_Note) bool {
	lacksFirst := len(v.RetractedChunks) > 0 && v.RetractedChunks[0] == 0
	return !v.Retracted && slices.ContainsFunc(notes, func(note *wire.VersionCommand_Note) bool {
		check := note.Learned.GetTitleCheck()
		return lacksFirst || check.GetRetracted() || check.GetDoubted() || len(note.Learned.GetWithheldValues()) > 0
	})
}

// isNeverChecked says whose marks are needed. A title that has been checked need only be compared with what is retracted now.
func isNeverChecked(id string, v *wire.Version) bool {
	return v.TitleCheck == nil && keys.TitleUnchecked(id, v)
}

// A debtor marks one document's retracted text. It changes its copy of the record as the store will.
type debtor struct {
	Service
	id string
	v  *wire.Version
	// latest is the latest version's content, once it has been asked for.
	latest    *picketv1.Document
	latestErr error
}

func (s Service) newDebtor(id string, v *wire.Version) *debtor {
	return &debtor{Service: s, id: id, v: v}
}

// notes returns all that can be learned now. A retraction has no time for the older debts.
func (d *debtor) notes(ctx context.Context, older bool) (notes []*wire.VersionCommand_Note) {
	if older {
		notes = slices.Concat(d.payEarlier(ctx), d.settleInherited(ctx))
	}
	notes = append(notes, d.payLatest(ctx)...)
	return append(notes, d.labelNotes(ctx)...)
}

func (d *debtor) content(ctx context.Context) (*picketv1.Document, error) {
	if d.latest == nil && d.latestErr == nil {
		d.latest, d.latestErr = d.read(ctx, d.v)
	}
	return d.latest, d.latestErr
}

func (d *debtor) read(ctx context.Context, v *wire.Version) (*picketv1.Document, error) {
	brief, cancel := context.WithTimeout(ctx, debtTimeout+time.Duration(v.Chunks)*time.Millisecond)
	defer cancel()
	return d.Backend.Content(brief, d.id, v)
}

// payLatest marks what is retracted from the latest version.
func (d *debtor) payLatest(ctx context.Context) []*wire.VersionCommand_Note {
	if !keys.Unmarked(d.v) {
		return nil
	}
	doc, err := d.content(ctx)
	if err != nil && !errors.Is(err, ErrErased) {
		return nil
	}
	learned := d.mark(d.v, doc)
	if doc != nil {
		learned.Sketch = sketchAfterRetraction(d.v, doc.GetChunks())
	}
	if chunks := d.v.RetractedChunks; d.v.Retracted && len(chunks) > int(d.v.TitleCheck.GetRetractedChunks()) {
		// labelNotes passes over a version that is no longer served, but later ones must know its title. Only a check stores that.
		if learned.RetractedTitles = retractedTitleOf(doc, d.v); len(learned.RetractedTitles) > 0 {
			learned.TitleCheck = judgeTitle(doc, &wire.Version{RetractedChunks: chunks}, nil, false)
		}
	}
	d.v.Marked = learned.Marked
	return append(d.valuesNote(rememberedExcerpts(doc, d.v)), d.noteOf(d.v, learned))
}

// payEarlier marks what was retracted from versions that have been superseded. No put could
// bring new text since then without reinstate, so whatever the latest version serves is lifted.
func (d *debtor) payEarlier(ctx context.Context) (notes []*wire.VersionCommand_Note) {
	size := 0
	d.v.Debts = slices.DeleteFunc(slices.Clone(d.v.Debts), func(debt *wire.Debt) bool {
		if debt.Id != d.id || size > notesBudget {
			return false
		}
		doc, err := d.read(ctx, debt.Version)
		if err != nil && !errors.Is(err, ErrErased) {
			return false
		}
		learned := d.mark(debt.Version, doc)
		learned.Content, learned.Number = debt.Version.Content, d.v.Number
		learned.RetractedTitles = retractedTitleOf(doc, debt.Version)
		remembered := rememberedExcerpts(doc, debt.Version)
		if !d.v.Retracted && len(learned.Marks)+len(remembered) > 0 {
			latest, err := d.content(ctx)
			if err != nil {
				return false
			}
			_, served := partition(d.v, latest.GetChunks())
			_, absent := fingerprint.Marks(learned.Marks).Find(served)
			if fingerprint.Marks(learned.Marks).Without(absent).HasSure() { // a put has reinstated the text, and its label with it
				remembered = remembered.ExcerptsNotIn(latest)
				_, learned.RetractedTitles = fingerprint.Title(latest.GetTitle()).Find(learned.RetractedTitles)
			}
			learned.Marks = absent
		}
		notes = append(notes, d.valuesNote(remembered)...)
		notes, size = append(notes, d.noteOf(debt.Version, learned)), size+len(learned.Marks)
		return true
	})
	return notes
}

// settleInherited takes over the marks of the documents whose debts this one shares, once they have paid them.
func (d *debtor) settleInherited(ctx context.Context) []*wire.VersionCommand_Note {
	owed := map[string][]uint64{}
	for _, debt := range d.v.Debts {
		if debt.Id != d.id {
			owed[debt.Id] = append(owed[debt.Id], debt.Version.GetContent())
		}
	}
	if len(owed) == 0 {
		return nil
	}
	others, err := d.readDocuments(ctx, slices.Collect(maps.Keys(owed)))
	maps.DeleteFunc(owed, func(id string, contents []uint64) bool {
		return slices.ContainsFunc(contents, func(content uint64) bool { return keys.Owes(others.of[id], content) })
	})
	isSettled := func(id string, _ *wire.Version) bool { return owed[id] != nil }
	if err != nil || len(owed) == 0 || d.readMarks(ctx, others, isSettled) != nil {
		return nil
	}
	if !d.v.Retracted { // its metadata must be compared with those marks
		if _, err := d.content(ctx); err != nil {
			return nil
		}
		for id := range owed {
			d.v.Marks = fingerprint.Union(d.v.Marks, others.of[id].GetMarks())
			d.v.RetractedTitles = fingerprint.Union(d.v.RetractedTitles, others.of[id].GetRetractedTitles())
		}
	}
	var remembered fingerprint.Marks
	for id := range owed {
		remembered = fingerprint.Union(remembered, fingerprint.Remembered(others.of[id].GetWithheldValues()))
	}
	return append(d.valuesNote(remembered), &wire.VersionCommand_Note{Id: d.id, Inherits: slices.Sorted(maps.Keys(owed))})
}

func (d *debtor) noteOf(v, learned *wire.Version) *wire.VersionCommand_Note {
	d.v.Marks, d.v.Forgotten = fingerprint.Union(d.v.Marks, learned.Marks), d.v.Forgotten || learned.Forgotten
	d.v.RetractedTitles = fingerprint.Union(d.v.RetractedTitles, learned.RetractedTitles)
	return &wire.VersionCommand_Note{Id: d.id, Number: v.Number, Learned: learned}
}

// mark returns what there is to learn from what is left of a version with retracted text. That is nil if it is erased.
// Text with more sentences than can be stored is forgotten too, so all new text in its document is held back.
func (s Service) mark(v *wire.Version, doc *picketv1.Document) *wire.Version {
	retracted, kept := partition(v, doc.GetChunks())
	readable := slices.DeleteFunc(slices.Clone(retracted), isErased)
	marks, complete := fingerprint.MarkAll(readable, kept)
	return &wire.Version{
		Marks: fingerprint.Union(marks, fingerprint.Space(s.Space).Mark(readable)), Marked: keys.RetractedExtent(v),
		Forgotten: doc == nil || !complete || len(retracted)-len(readable) > int(v.Marked),
	}
}

// sketchAfterRetraction lets a file, or what may be one, be known if it is moved, split or copied.
func sketchAfterRetraction(v *wire.Version, chunks []*picketv1.Chunk) []byte {
	if v.Origin == wire.Version_ORIGIN_NAMED {
		return nil
	}
	sketch := fingerprint.ParseSketch(v.Sketch)
	if len(v.Sketch) == 0 {
		sketch = fingerprint.SketchOf(chunks)
	}
	retracted, kept := partition(v, chunks)
	if keys.WhollyRetracted(v) {
		retracted, kept = nil, retracted // no clause stands out
	}
	return sketch.RecordWith(kept, retracted, v.Sketch)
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
