package loading

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/feedgate"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A load decides what becomes of one document from a file or feed.
type load struct {
	Service
	*picketv1.Load
	doc    *picketv1.Document
	put    *wire.VersionCommand_Put
	stored records

	// latest is the document's record, or nil. next is the record that the load would give it.
	latest, next *wire.Version
	// own reads the latest version's content for servedChunks, once.
	own *debtor
	// movedFrom is the documents that it has been, and takes every restriction from.
	movedFrom []string
	// skipped is the givers of text whose expiry it takes.
	skipped []string
	// ids is the document's id, then movedFrom, and then the documents that have only given it some text.
	ids     []string
	past    *past
	outcome *picketv1.LoadOutcome
	// reinstates is what mayReinstate has found.
	reinstates bool
	// doubt is the encoded question that holdInDoubt has raised, if any.
	doubt []byte
	// asked is the questions that takeInDoubt has raised.
	asked []*picketv1.Suspicion
	// writes says that the plan makes a version.
	writes bool
	// verdict is what judge has found.
	verdict feedmoves.Verdict
	// order is the line's place among its source's words about the id.
	order feedgate.Order
}

func (l *load) plan(ctx context.Context) (step, error) {
	l.latest, l.next = l.stored.of[l.doc.GetId()], l.put.Version
	l.outcome, l.next.Digest = &picketv1.LoadOutcome{}, digestIn(l.Load, l.doc)
	if l.stored.notesTouches {
		l.next.TouchableKeys = factBits(l.GetPatchedKeys()...)
	}
	if l.GetOnlyMoves() {
		return l.onlyMove(), nil
	}
	l.judge()
	l.order = l.stored.gate.Order(l.latest, l.doc.SourceVersion)
	l.findGivers()
	if err := l.findSkipped(ctx); err != nil {
		return step{}, err
	}
	if err := l.takeFromNewcomers(ctx); err != nil {
		return step{}, err
	}
	l.outcome.ExpiryKept = l.inheritExpiry()
	if l.GetOnlyExpiries() {
		return l.shorten(), nil
	}
	if l.verdict != feedmoves.Loads {
		return l.turnAway(), nil
	}
	if err := l.inheritRetractions(ctx); err != nil {
		return step{}, err
	}
	planned, err := l.decide(ctx)
	if err == nil {
		err = l.noteCut(ctx, &planned)
	}
	return planned, err
}

// decide makes a version, or says why not.
func (l *load) decide(ctx context.Context) (step, error) {
	if l.next.Retracted && keys.WhollyRetracted(l.latest) {
		l.outcome.ExpiryKept = false
		return l.skip(picketv1.LoadOutcome_KIND_RETRACTED), nil
	}
	switch same, err := l.unchanged(ctx); {
	case err != nil:
		return step{}, err
	case same:
		skipped := l.skip(picketv1.LoadOutcome_KIND_UNCHANGED)
		skipped.put.RepeatsLine = l.stored.gate != nil
		return skipped, nil
	case l.isOutdated() && !l.mendsStoredVersion() && !l.servesAgain():
		l.outcome.ExpiryKept = false
		return l.skip(picketv1.LoadOutcome_KIND_OUTDATED), nil
	case !l.stored.gate.Admits(l.latest, l.next):
		return l.skipLate(), nil
	}
	return l.write(), nil
}

// isOutdated reports whether both have a source_version, and the document's is no higher.
func (l *load) isOutdated() bool {
	return l.latest != nil && l.latest.SourceVersion != nil && l.doc.SourceVersion != nil && !l.isNewer()
}

// mendsStoredVersion reports whether the document is the source's version that is stored, and is now to be served
// under other restrictions: its text is reinstated, a debt has been paid, or it has a new giver.
func (l *load) mendsStoredVersion() bool {
	latest, next := l.latest, l.next
	if latest.Withdrawn || !equal(latest.SourceVersion, next.SourceVersion) {
		return false
	}
	if keys.WhollyRetracted(latest) || len(l.put.Lifted) > 0 && l.reinstates || l.put.LiftsForgotten {
		return true
	}
	return bytes.Equal(latest.Digest, next.Digest) && (len(l.ids) > 1 || l.holdsBackOtherwise())
}

// holdsBackOtherwise reports whether the next version would withhold other text than the latest does.
func (l *load) holdsBackOtherwise() bool {
	latest, next := l.latest, l.next
	return !slices.Equal(latest.RetractedChunks, next.RetractedChunks) ||
		latest.TitleCheck.GetRetracted() && !next.TitleCheck.GetRetracted() ||
		latest.TitleCheck.GetDoubted() && !next.TitleCheck.GetDoubted() ||
		!bytes.Equal(markset.WithoutTitleApart(latest.WithheldValues), markset.WithoutTitleApart(next.WithheldValues))
}

// isNewer reports whether the source's own numbers show the document to be newer than the stored one.
func (l *load) isNewer() bool {
	return l.latest != nil && l.latest.SourceVersion != nil && l.doc.GetSourceVersion() > *l.latest.SourceVersion
}

// inheritRetractions says what of the next version is retracted from the start, and which marks it lifts.
func (l *load) inheritRetractions(ctx context.Context) error {
	next := l.next
	for i, id := range l.ids {
		v := l.stored.of[id]
		if !keys.HasRetractions(v) {
			continue
		}
		if i > len(l.movedFrom) {
			next.RetractedAt = max(next.RetractedAt, v.RetractedAt) // its marks hold back what it gave
			continue
		}
		if keys.WhollyRetracted(v) {
			// A document that another was merged into loses only the other's text.
			next.Retracted = next.Retracted || !l.staysItself()
		}
		if v.RetractedAt >= next.RetractedAt {
			next.RetractedAt, next.RetractedSketch = v.RetractedAt, v.RetractedSketch
		}
	}
	l.past = l.recall(ctx, l.stored, l.ids)
	l.put.Debts = l.past.debts()
	l.takeQuotations()
	var err error
	switch l.reinstates, err = l.mayReinstate(); {
	case err != nil:
	case l.reinstates:
		l.put.LiftsForgotten = l.GetReinstateUnknown() && l.past.isForgotten()
		next.Retracted, l.put.Quotations = false, nil
		l.past.reinstate(slices.Concat(l.doc.GetChunks(), earlierChunks(l.doc)))
		if l.GetReinstateUnknown() {
			next.Marks = l.past.marks.Settled(l.past.space)
		}
	case !next.Retracted:
		err = l.holdBack(ctx)
	default:
		l.learnParts()
		l.markEdit()
	}
	if err != nil {
		return err
	}
	next.Marked, l.put.Lifted = keys.RetractedExtent(next), l.past.lifted
	next.LiftPending = l.past.inDebt && (l.reinstates || l.latest.GetLiftPending()) // any other load serves no new text meanwhile
	l.screenTitle(ctx, l.reinstates)
	next.WithheldValues = l.withheldValues()
	return nil
}

// staysItself reports whether a served file still has most of its own sentences, whatever it has gained.
func (l *load) staysItself() bool {
	had := fingerprint.ParsePassages(l.latest.GetSketch())
	if len(had) == 0 || l.latest.GetRetracted() {
		return false
	}
	_, has := fingerprint.Outline(l.doc.GetChunks())
	return 2*has.Count(had) > len(had)
}

// isPartOf reports whether a new document is much shorter than the one that its text comes from.
// The parts of a file that was split are separate files from then on.
func (l *load) isPartOf(whole *wire.Version) bool {
	return l.latest == nil && 3*l.next.Chunks <= 2*whole.GetChunks()
}

// hasLittleOf reports whether a file has only taken a clause from a document, and is no later place or copy of it.
func (l *load) hasLittleOf(giver *wire.Version) bool {
	had := fingerprint.ParsePassages(giver.GetSketch())
	_, has := fingerprint.Outline(l.doc.GetChunks())
	return l.GetFiles() && giver.GetMovedTo() != l.doc.GetId() && 3*has.Count(had) < max(len(had), has.InRangeOf(had))
}

// mayReinstate reports whether the caller asks for retracted text back, and knew of the last retraction.
func (l *load) mayReinstate() (bool, error) {
	expected := l.doc.ExpectedVersion == nil || l.doc.GetExpectedVersion() == l.latest.GetNumber()
	if l.doc.GetReinstate() && expected && token.PointOf(l.put.BasedOn).Covers(l.lastRetraction()) {
		return true, nil
	}
	return l.coversRetractions(l.GetReinstateThrough())
}

func (l *load) lastRetraction() token.Point {
	return token.Point{History: l.stored.at.History, Revision: l.next.RetractedAt}
}

// coversRetractions takes a token, which may be empty.
func (l *load) coversRetractions(text string) (bool, error) {
	if text == "" {
		return false, nil
	}
	through, err := l.Backend.Point(text)
	return through.Covers(l.lastRetraction()), err
}

// unchanged reports whether the next version would differ from the latest only in its number.
func (l *load) unchanged(ctx context.Context) (bool, error) {
	latest, next := l.latest, l.next
	switch {
	case latest == nil, latest.Retracted, len(latest.PresentIds) > 0, next.Retracted, latest.Chunks != next.Chunks, len(l.put.Lifted) > 0, l.put.LiftsForgotten,
		l.holdsBackOtherwise(), !equal(latest.Expires, next.Expires),
		next.SourceVersion != nil && !equal(latest.SourceVersion, next.SourceVersion):
		return false, nil
	case len(latest.Digest) > 0:
		return bytes.Equal(latest.Digest, next.Digest), nil
	}
	// No load wrote the latest version, so it has no digest.
	old, err := l.Backend.Content(ctx, l.doc.GetId(), latest)
	if errors.Is(err, ErrErased) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	_, served := partition(latest, old.GetChunks())
	_, wanted := partition(latest, l.doc.GetChunks())
	digest := func(doc *picketv1.Document, chunks []*picketv1.Chunk) []byte {
		return digestIn(l.Load, &picketv1.Document{
			Title: doc.GetTitle(), Metadata: doc.GetMetadata(), MetadataLists: doc.GetMetadataLists(), Chunks: chunks,
		})
	}
	return bytes.Equal(digest(old, served), digest(l.doc, wanted)), nil
}

func equal[T comparable](a, b *T) bool { return a == b || a != nil && b != nil && *a == *b }

// skip makes no version. It notes what the record lacks: an earlier release wrote
// it, or it is retracted and must still know its file, in case that moves.
func (l *load) skip(kind picketv1.LoadOutcome_Kind) step {
	latest, next := l.latest, l.next
	l.outcome.Kind, l.outcome.HeldChunks = kind, latest.GetRetractedChunks()
	skipped := l.confirm()
	skipped.notes, skipped.put.Proof = slices.Concat(l.past.notes, l.expiryNotes()), l.newProof()
	if kind == picketv1.LoadOutcome_KIND_OUTDATED {
		l.outcome.DoubtedChunks = nil // they aren't the stored version's
		return skipped
	}
	complete := bytes.Equal(latest.Digest, next.Digest) && latest.MovedTo == "" && latest.FileIdentity == l.fileIdentity() &&
		(!l.GetFiles() || latest.Origin == wire.Version_ORIGIN_FILE) && len(l.put.Inherits)+len(next.Marks) == 0
	if complete {
		return skipped
	}
	l.identify()
	note := l.note(&wire.Version{Origin: next.Origin, Digest: next.Digest, Sketch: next.Sketch, Marks: next.Marks, FileIdentity: next.FileIdentity})
	note.Inherits, note.MadeFrom, note.TextFrom = l.put.Inherits, l.put.MadeFrom, l.put.TextFrom
	skipped.notes = append(skipped.notes, note)
	return skipped
}

// confirm begins a step that makes no version. The store still checks the document's conditions, and closes it to late
// writes. As for a plain put, based_on says nothing of a document that its source_version keeps out.
func (l *load) confirm() step {
	seen := l.stored.seen(l.doc.GetId())
	if seen.Confirms = true; !l.GetRerunnable() {
		if l.doc.GetExpectedVersion() != 0 || !l.latest.GetPlaceholder() {
			seen.ExpectedVersion = l.put.ExpectedVersion
		}
		if !l.isOutdated() {
			seen.BasedOn = l.put.BasedOn
		}
	}
	put := &wire.VersionCommand_Put{Id: l.doc.GetId(), NamedExpiry: l.put.NamedExpiry, NamedBy: l.put.NamedBy, Cores: l.put.Cores}
	return step{put: put, outcome: l.outcome, read: l.named(), confirmed: seen}
}

func (l *load) note(learned *wire.Version) *wire.VersionCommand_Note {
	return &wire.VersionCommand_Note{Id: l.doc.GetId(), Number: l.latest.Number, Learned: learned}
}

// identify gives the next version its origin. A file's document stays the file's, whatever loads it, until the file has gone.
func (l *load) identify() {
	gone := l.latest.GetWithdrawn() || (keys.RetractedAndDeleted(l.latest) || l.latest.GetMovedTo() != "") && !l.next.Retracted
	if !l.GetFiles() && (l.latest.GetOrigin() != wire.Version_ORIGIN_FILE || gone) {
		return
	}
	next, chunks := l.next, l.doc.GetChunks()
	next.Origin, next.FileIdentity = wire.Version_ORIGIN_FILE, l.fileIdentity()
	if next.Retracted { // its text is never stored, so a sample would be all that is known of it
		next.Sketch = fingerprint.SketchOf(chunks).RecordWith(chunks, nil, nil)
		return
	}
	if len(next.RetractedChunks) == 0 {
		next.Sketch = fingerprint.Record(chunks)
		return
	}
	held, kept := partition(next, chunks)
	next.Sketch = fingerprint.SketchOf(chunks).RecordWith(kept, held, nil)
}

// fileIdentity returns the identity that the record is to have. A load that knows none leaves the one that is known.
func (l *load) fileIdentity() uint64 {
	if l.GetFiles() && l.doc.GetFileIdentity() != 0 {
		return l.doc.GetFileIdentity()
	}
	return l.latest.GetFileIdentity()
}

// write makes a version.
func (l *load) write() step {
	l.identify()
	l.next.FirstId, l.writes = l.latest.GetFirstId(), true
	switch {
	case len(l.movedFrom) == 0 || l.staysItself():
	case l.isPartOf(l.stored.of[l.movedFrom[0]]), l.hasLittleOf(l.stored.of[l.movedFrom[0]]):
		l.next.RetractedSketch = nil // that of the whole would match the other parts
	default:
		l.next.FirstId = cmp.Or(l.stored.of[l.movedFrom[0]].GetFirstId(), l.movedFrom[0])
	}
	l.put.WholeRecord, l.put.Reinstate = true, true
	if l.doc.GetExpectedVersion() == l.latest.GetNumber() || l.doc.GetExpectedVersion() == 0 && l.latest.GetPlaceholder() {
		l.put.ExpectedVersion = nil // the store checks more than that: all that was read
	}
	switch l.outcome.HeldChunks = l.next.RetractedChunks; {
	case l.next.Retracted:
		l.outcome.Kind = picketv1.LoadOutcome_KIND_RETRACTED
	case l.latest == nil || l.latest.Withdrawn:
		l.outcome.Kind = picketv1.LoadOutcome_KIND_ADDED
	default:
		l.outcome.Kind = picketv1.LoadOutcome_KIND_REPLACED
	}
	return step{put: l.put, notes: l.past.notes, outcome: l.outcome, read: l.named()}
}
