package loading

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// A past is all that has been retracted from a document, under its present id and earlier ones.
type past struct {
	// marks is those that hold, and lifted those that the put is to delete.
	marks, lifted fingerprint.Marks
	// unknown says that some retracted text has no marks, so that any new text might be it.
	// inDebt says that some of that may yet be marked.
	unknown, inDebt bool
	// vouched says that an operator has found none of the erased text in the document.
	vouched bool
	// titleReinstated says that the put asks for its title to be served.
	titleReinstated bool
	// revived and doubted say what reinstate has found: text that is surely retracted, or only some that may be.
	revived, doubted bool
	// notes pay the debts that could be paid meanwhile.
	notes []*wire.VersionCommand_Note
	// debtors is the records, as they will be after the notes.
	debtors []*debtor
	space   fingerprint.Space
}

// recall reads the past of the first of some documents, which inherits from the others.
func (s Service) recall(ctx context.Context, stored records, ids []string) *past {
	p := &past{space: fingerprint.Space(s.Space)}
	for _, id := range ids {
		v := stored.of[id]
		if keys.InDebt(v) {
			v = proto.CloneOf(v) // other documents of the request may inherit from it too
		}
		d := s.newDebtor(id, v)
		if p.debtors = append(p.debtors, d); keys.InDebt(v) && (stored.marksRead[id] || v.MarkPages == 0 || !isNeverChecked(id, v)) {
			// The write may make no version of this document, so its label is compared as well. That can need all its marks.
			p.notes = slices.Concat(p.notes, d.payEarlier(ctx), d.payLatest(ctx), d.labelNotes(ctx))
		}
		marks := fingerprint.Marks(v.GetMarks())
		if id == ids[0] && v.GetLiftPending() && !v.Retracted && stored.marksRead[id] {
			p.lifted = d.servedMarks(ctx)
			marks = marks.Without(p.lifted)
		}
		p.marks = fingerprint.Union(marks, p.marks)
		p.inDebt = p.inDebt || keys.InDebt(v)
		p.unknown = p.unknown || hasUnknownText(v)
	}
	p.lifted = p.lifted.Without(p.marks) // what another document has retracted stays so
	return p
}

// hasUnknownText reports whether new text might be some that a record has no marks of.
func hasUnknownText(v *wire.Version) bool {
	return keys.InDebt(v) || keys.IsForgotten(v)
}

// debts counts those that are still unpaid. If one is paid before the put commits, its version would have neither the debt
// nor a comparison with the marks, so the store sends it back.
func (p *past) debts() (n uint32) {
	for _, d := range p.debtors {
		n += keys.Debts(d.v)
	}
	return n
}

func (p *past) isForgotten() bool {
	return slices.ContainsFunc(p.debtors, func(d *debtor) bool { return keys.IsForgotten(d.v) })
}

// servedMarks returns the marks of the text that the latest version serves, or none if that can't be read.
func (d *debtor) servedMarks(ctx context.Context) fingerprint.Marks {
	doc, _ := d.content(ctx)
	_, served := partition(d.v, doc.GetChunks())
	_, absent := fingerprint.Marks(d.v.Marks).Find(served)
	return fingerprint.Marks(d.v.Marks).Without(absent)
}

// suspects returns the positions of the chunks that might be the unknown text: all but those that are served already.
// digest is the document's, or nil.
func (p *past) suspects(ctx context.Context, doc *picketv1.Document, digest []byte) ([]uint32, error) {
	if !p.unknown {
		positions, _ := p.space.Suspects(p.marks, doc.GetChunks())
		return positions, nil
	}
	served, err := p.served(ctx, doc, digest, hasUnknownText)
	if err != nil {
		return nil, err
	}
	return fingerprint.Novel(doc.GetChunks(), served), nil
}

// served returns the chunks that the document serves, and those of the others that are in doubt. Such a chunk must
// be in every live document that is in doubt, since it may be what one that lacks it has had retracted.
func (p *past) served(
	ctx context.Context, doc *picketv1.Document, digest []byte, inDoubt func(*wire.Version) bool,
) ([]*picketv1.Chunk, error) {
	var own, theirs []*picketv1.Chunk
	var doubted [][]*picketv1.Chunk
	for i, d := range p.debtors {
		// What another document serves says nothing of this one's unknown text.
		if d.v == nil || keys.WhollyRetracted(d.v) || i > 0 && !inDoubt(d.v) || d.hasEndedInDebt() {
			continue
		}
		stored := doc
		if len(digest) == 0 || !bytes.Equal(digest, d.v.Digest) {
			var err error
			if stored, err = d.content(ctx); err != nil && !d.v.Retracted && !errors.Is(err, ErrErased) {
				return nil, unreadable(d.id)
			}
		}
		_, served := partition(d.v, stored.GetChunks())
		if i == 0 {
			own = served
		} else {
			theirs = append(theirs, served...)
		}
		if len(p.debtors) > 1 && !d.v.Retracted && inDoubt(d.v) {
			doubted = append(doubted, served)
		}
	}
	for _, served := range doubted {
		_, theirs = partition(&wire.Version{RetractedChunks: fingerprint.Novel(theirs, served)}, theirs)
	}
	return slices.Concat(own, theirs), nil
}

// hasEndedInDebt reports whether an ended id awaits another's marks. Its own chunks may be what was retracted there.
func (d *debtor) hasEndedInDebt() bool {
	return feedmoves.StandingOf(d.v).HasEnded() && slices.ContainsFunc(d.v.Debts, func(debt *wire.Debt) bool { return debt.Id != d.id })
}

// reinstate lifts the marks of the text that a put's chunks have, and no others. It reports whether they have any.
func (p *past) reinstate(chunks []*picketv1.Chunk) bool {
	found, absent := p.marks.Find(chunks)
	suspects, spaces := p.space.Suspects(p.marks, chunks)
	found, absent = append(found, suspects...), absent.Without(spaces)
	if len(found) > 0 {
		p.revived = p.marks.Without(absent).HasSure()
		p.doubted = !p.revived
		p.keepOnly(absent)
	}
	return len(found) > 0
}

// keepOnly lifts all other marks.
func (p *past) keepOnly(marks fingerprint.Marks) {
	p.lifted, p.marks = fingerprint.Union(p.lifted, p.marks.Without(marks)), marks
}

func union(a, b []uint32) []uint32 {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
