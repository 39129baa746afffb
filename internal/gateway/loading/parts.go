package loading

import (
	"bytes"
	"context"
	"slices"

	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/wire"
)

// lacksParts reports whether a version holds back chunks that release 0.1.2 may have marked, without their parts.
func lacksParts(v *wire.Version) bool {
	return len(v.GetRetractedChunks()) > 0 && fingerprint.Marks(v.GetMarks()).LackParts()
}

// holdUnmarkedParts learns what such marks lack from the chunks that they have found. Until a load has brought all of
// those chunks, any new cell, labelled line, short sentence or bare vector might be from one, and is added to held.
func (l *load) holdUnmarkedParts(ctx context.Context, marked, held []uint32) ([]uint32, error) {
	chunks, marks := l.doc.GetChunks(), l.past.marks
	wanted := 0
	for _, d := range l.past.debtors {
		if lacksParts(d.v) {
			wanted += len(d.v.RetractedChunks)
		}
	}
	if wanted == 0 && len(marked) == 0 {
		return held, nil
	}
	found, kept := partition(&wire.Version{RetractedChunks: held}, chunks)
	learned := marks.MissingParts(found, kept)
	whole := marks.Whole(found)
	if wanted > 0 || marks.LackParts() {
		learned = fingerprint.Join(learned, fingerprint.Mark(whole, kept), l.past.space.Mark(whole)).Without(marks)
	}
	l.next.Marks = fingerprint.Union(l.next.Marks, learned)
	if wanted == 0 {
		return held, nil
	}
	if len(whole) >= wanted || len(marked) >= wanted && bytes.Equal(l.next.Digest, l.latest.GetDigest()) {
		l.next.Marks = fingerprint.Union(l.next.Marks, fingerprint.PartsKnown().Without(l.latest.GetMarks()))
		return held, nil
	}
	unserved, err := l.past.unserved(ctx, l.doc, l.next.Digest, lacksParts)
	return union(held, slices.DeleteFunc(unserved, func(i uint32) bool { return !fingerprint.HasParts(chunks[i]) })), err
}
