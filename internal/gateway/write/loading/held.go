package loading

import (
	"bytes"
	"context"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// heldChunks returns the positions of the chunks that must not be served. Those that only may have retracted text are a
// question for a person, and are served once that is released.
func (l *load) heldChunks(ctx context.Context) ([]uint32, error) {
	chunks := l.doc.GetChunks()
	marked, _ := l.past.marks.Find(chunks)
	sure, err := l.past.suspects(ctx, l.doc, l.next.Digest)
	if err != nil {
		return nil, err
	}
	held := union(slices.Concat(marked, sure), reworded(l.past.marks, l.doc))
	if l.past.isForgotten() && !l.past.inDebt && len(sure) > 0 {
		// Whoever lifts the unknown text vouches only for what the file has then.
		l.next.Marks = fingerprint.Mark(partition(&wire.Version{RetractedChunks: held}, chunks)).Without(l.past.marks)
	}
	if len(held) > 0 {
		l.next.Marks = fingerprint.Union(l.next.Marks, l.past.marks.Subjects(fingerprint.Envelopes(l.doc)))
	}
	if held, err = l.holdUnmarkedParts(ctx, held); err != nil {
		return nil, err
	}
	// What was retracted by its position stays so. What a load held back is judged again, since a debt may be paid.
	if bytes.Equal(l.next.Digest, l.latest.GetDigest()) && l.latest.RetractedAt == l.latest.Written {
		sure = union(sure, l.latest.RetractedChunks)
	}
	if len(without(held, sure)) > 0 {
		marks := fingerprint.Union(l.past.marks, l.next.Marks).SureIn(chunks)
		found, _ := marks.Find(chunks)
		sure = union(sure, slices.DeleteFunc(union(found, reworded(marks, l.doc)), func(i uint32) bool { return !has(held, i) }))
	}
	l.outcome.DoubtedChunks, err = l.holdInDoubt(ctx, without(held, sure))
	return union(sure, l.outcome.DoubtedChunks), err
}

// has takes sorted positions.
func has(positions []uint32, position uint32) bool {
	_, found := slices.BinarySearch(positions, position)
	return found
}

func without(positions, others []uint32) (rest []uint32) {
	for _, position := range positions {
		if !has(others, position) {
			rest = append(rest, position)
		}
	}
	return rest
}
