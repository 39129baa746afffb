package importer

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/admin/importer/tree"
	"larkmoor.example/picket/internal/fingerprint"
)

// A textChange is the sentences that a document has in the store, and in the input.
type textChange struct {
	before, after             fingerprint.Passages
	sketchBefore, sketchAfter fingerprint.Sketch
	// isUnread says that the stored text is in service, and that no index node gave it.
	isUnread bool
}

func (c textChange) gains() fingerprint.Passages { return c.after.Without(c.before) }

// findChained returns the moves that two or more of an import's make together: a's text comes to b, and from there to
// c, which is in service. Comparing c with b won't do, since b still has the readers that it is about to lose. Ids
// that are only shifted or swapped make no such move, as each then gets the text that the other had before.
func (l *loader) findChained(ctx context.Context, found []renumbering) (chained []renumbering, err error) {
	onward, known := map[string][]string{}, map[tree.Move]bool{}
	for _, r := range found {
		if known[r.Move] = true; r.needsComparing() {
			onward[r.From] = append(onward[r.From], r.To)
		}
	}
	involved := map[string]bool{}
	for _, r := range found {
		if r.needsComparing() {
			for _, next := range onward[r.To] {
				involved[r.To], involved[next] = true, true
			}
		}
	}
	if len(involved) == 0 {
		return nil, nil
	}
	texts, err := l.textChanges(ctx, involved)
	if err != nil {
		return nil, err
	}
	for rest := slices.Clone(found); len(rest) > 0; rest = rest[1:] {
		r := rest[0]
		for _, next := range onward[r.To] {
			move := tree.Move{From: r.From, To: next}
			if !r.needsComparing() || next == r.From || known[move] || texts[next].gains().Count(texts[r.To].gains()) == 0 {
				continue
			}
			further := r
			further.Move, further.isSole, known[move] = move, false, true
			chained, rest = append(chained, further), append(rest, further)
		}
	}
	return chained, nil
}

// textChanges reads some stored documents, and the input again. A text that can't be read seems to gain more than it does.
func (l *loader) textChanges(ctx context.Context, ids map[string]bool) (map[string]textChange, error) {
	stored, err := catalog{l.session}.WholeSketches(ctx, slices.Sorted(maps.Keys(ids)))
	if err != nil {
		return nil, err
	}
	texts := map[string]textChange{}
	for _, doc := range stored {
		texts[doc.GetId()] = textChange{
			before: fingerprint.ParsePassages(doc.GetSketch()), sketchBefore: fingerprint.ParseSketch(doc.GetSketch()),
			isUnread: doc.GetUnread() && (doc.GetExpiresAt() == nil || doc.GetExpiresAt().AsTime().After(time.Now())),
		}
	}
	var mu sync.Mutex
	err = eachBatch(ctx, l.input.sources, parallelPuts, func(b batch) error {
		for i, item := range b.items {
			if b.first+i >= len(l.input.ids) {
				return item.At.Wrap(errFileChanged)
			}
			id := l.input.ids[b.first+i]
			if !ids[id] {
				continue
			}
			doc, err := l.decode(ctx, item)
			if err != nil {
				return err
			}
			sketch, after := fingerprint.Outline(doc.GetChunks())
			mu.Lock()
			text := texts[id]
			text.after, text.sketchAfter = after, sketch
			texts[id] = text
			mu.Unlock()
		}
		return nil
	})
	return texts, err
}
