package loading

import (
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/wire"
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
	learned := missing.NotServed(served)
	l.next.Marks = fingerprint.Union(l.next.Marks, learned)
	parts, _ := learned.Find(chunks)
	return union(held, slices.Concat(parts, marks.Doubted(chunks, served))), nil
}

// mayHaveUnmarkedParts is the same doubt for a plain put.
func (p *past) mayHaveUnmarkedParts(ctx context.Context, doc *picketv1.Document) bool {
	if len(p.marks.DoubtedInPut(doc.GetChunks(), nil)) == 0 {
		return false
	}
	served, err := p.served(ctx, doc, nil, lacksParts)
	return err != nil || len(p.marks.DoubtedInPut(doc.GetChunks(), served)) > 0
}
