package loading

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// lacksParts reports whether an earlier release marked some of a record's text, and no load has brought that since.
func lacksParts(v *wire.Version) bool { return fingerprint.Marks(v.GetMarks()).LackParts() }

// holdUnmarkedParts learns what the marks lack from the chunks that they have found. It adds to held the chunks that
// have those parts, or may have some that are still unknown.
func (l *load) holdUnmarkedParts(ctx context.Context, held []uint32) ([]uint32, error) {
	if len(l.past.marks) == 0 {
		return held, nil
	}
	chunks := l.doc.GetChunks()
	found, _ := partition(&wire.Version{RetractedChunks: held}, chunks)
	missing := l.past.marks.Missing(slices.Concat(found, earlierChunks(l.doc)), l.past.space)
	marks := fingerprint.Union(l.past.marks, missing)
	if len(missing) == 0 && len(marks.Doubted(chunks, nil)) == 0 {
		return held, nil
	}
	served, err := l.past.served(ctx, l.doc, l.next.Digest, lacksParts)
	if err != nil {
		return nil, err
	}
	learned, settled := missing.NotServed(served), marks.SettledBy(served)
	l.next.Marks = fingerprint.Join(l.next.Marks, learned, settled)
	parts, _ := learned.Find(chunks)
	known := union(held, parts)
	if l.past.vouched {
		return known, nil
	}
	return union(known, fingerprint.Union(marks, settled).Doubted(chunks, served)), nil
}

// holdBack retracts chunks of the next version. If the caller vouches for the document, that ends every doubt about
// text which has been erased, and lifts nothing else.
func (l *load) holdBack(ctx context.Context) (err error) {
	p, next := l.past, l.next
	if p.vouched, err = l.coversRetractions(l.GetReinstateUnknownThrough()); err != nil {
		return err
	}
	if p.vouched {
		l.put.LiftsForgotten, p.unknown = p.isForgotten(), p.inDebt
	}
	if next.RetractedChunks, err = l.heldChunks(ctx); err != nil || !p.vouched {
		return err
	}
	next.Marks = fingerprint.Union(next.Marks, p.marks.Settled(p.space))
	if l.put.LiftsForgotten && !p.inDebt { // only marks can now keep out what is held by its position
		next.Marks = fingerprint.Union(next.Marks, fingerprint.Mark(partition(next, l.doc.GetChunks())).Without(p.marks))
	}
	return nil
}

// learnParts is for a document that stays retracted as a whole. The doubt would pass to any file that takes some of its text.
func (l *load) learnParts() {
	if l.past.marks.LackParts() {
		l.next.Marks = l.past.marks.Missing(slices.Concat(l.doc.GetChunks(), earlierChunks(l.doc)), l.past.space)
	}
	l.next.Marks = fingerprint.Union(l.next.Marks, l.past.marks.Subjects(fingerprint.Envelopes(l.doc)))
}

// markEdit marks the text that a file has while it is retracted as a whole. That is never stored, so only this load can.
// If only a question keeps the file retracted, the store ends these marks with its release.
func (l *load) markEdit() {
	if !l.GetFiles() || bytes.Equal(l.next.Digest, l.latest.GetDigest()) && keys.WhollyRetracted(l.latest) {
		return
	}
	marks := fingerprint.Mark(l.doc.GetChunks(), nil)
	if keys.WhollyRetracted(l.latest) { // a first version keeps even the marks that it inherits, which a release may end
		marks = marks.Without(l.past.marks)
	}
	l.next.Marks = fingerprint.Union(l.next.Marks, marks)
}

// mayHaveUnmarkedParts is the same doubt for a plain put.
func (p *past) mayHaveUnmarkedParts(ctx context.Context, doc *picketv1.Document) bool {
	if len(p.marks.Doubted(doc.GetChunks(), nil)) == 0 {
		return false
	}
	served, err := p.served(ctx, doc, nil, lacksParts)
	return err != nil || len(fingerprint.Union(p.marks, p.marks.SettledBy(served)).Doubted(doc.GetChunks(), served)) > 0
}
