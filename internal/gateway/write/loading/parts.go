package loading

import (
	"bytes"
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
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
}

// markEdit marks what a file has gained while it is retracted as a whole. That text is never stored, so only this load can.
func (l *load) markEdit(ctx context.Context) error {
	if !l.GetFiles() || bytes.Equal(l.next.Digest, l.latest.GetDigest()) {
		return nil
	}
	mayOutlast, err := l.marksMayOutlastRetraction(ctx)
	if !mayOutlast {
		l.next.Marks = fingerprint.Union(l.next.Marks, fingerprint.Mark(l.doc.GetChunks(), nil).Without(l.past.marks))
	}
	return err
}

// marksMayOutlastRetraction reports whether a release could serve a file again and leave it its marks. Those end only
// with all of its retracted text, of which some may have come by another way than the retraction of the whole.
func (l *load) marksMayOutlastRetraction(ctx context.Context) (bool, error) {
	if !keys.WhollyRetracted(l.latest) {
		return slices.ContainsFunc(l.ids, func(id string) bool {
			return l.stored.hasRetractions(id) && (!keys.WhollyRetracted(l.stored.of[id]) || !slices.Contains(l.movedFrom, id))
		}), nil
	}
	found, err := l.getter(ctx)([][]byte{keys.ProvisionalVersionKey(l.doc.GetId())}, nil)
	var account wire.ProvisionalVersion
	if err == nil && len(found) > 0 {
		err = account.UnmarshalVT(found[0].Value)
	}
	whole := provisional.Restrictions(account.Restrictions).Find(&wire.Restriction{Kind: wire.Restriction_KIND_RETRACTED})
	return whole != nil && !provisional.IsPermanent(whole), err
}

// mayHaveUnmarkedParts is the same doubt for a plain put.
func (p *past) mayHaveUnmarkedParts(ctx context.Context, doc *picketv1.Document) bool {
	if len(p.marks.Doubted(doc.GetChunks(), nil)) == 0 {
		return false
	}
	served, err := p.served(ctx, doc, nil, lacksParts)
	return err != nil || len(fingerprint.Union(p.marks, p.marks.SettledBy(served)).Doubted(doc.GetChunks(), served)) > 0
}
