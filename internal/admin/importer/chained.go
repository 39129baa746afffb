package importer

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/tree"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/succession"
)

// A textChange is the sentences that a document has in the store, and in the input.
type textChange struct {
	succession.Change
	// isUnreachable says that the stored text is in service, and that no index node gave it.
	isUnreachable bool
}

// movesWithin returns the moves between two documents of the input, but for finished ones whose new id is unchanged.
func (l *loader) movesWithin(stored map[string]*picketv1.StoredDocument, inInput map[string]bool, found []renumbering) (within []tree.Move) {
	unfinished := map[string]bool{}
	for _, r := range found {
		unfinished[r.To] = true
	}
	for _, to := range slices.Sorted(maps.Keys(l.input.digests)) {
		if unfinished[to] || !bytes.Equal(stored[to].GetDigest(), l.input.digests[to]) {
			for _, from := range l.input.giversOf(to) {
				if from != to && inInput[from] {
					within = append(within, tree.Move{From: from, To: to})
				}
			}
		}
	}
	return within
}

// readChanges reads the documents of some moves, and those that their old ids take text from.
func (l *loader) readChanges(ctx context.Context, moves []tree.Move) (*succession.Load, error) {
	involved := map[string]bool{}
	if len(moves) == 0 {
		return loadOf(nil), nil
	}
	for _, m := range moves {
		for _, id := range slices.Concat([]string{m.From, m.To}, l.input.giversOf(m.From), l.unnamed[m.From]) {
			involved[id] = true
		}
	}
	texts, err := l.textChanges(ctx, involved)
	return loadOf(texts), err
}

func loadOf(texts map[string]textChange) *succession.Load {
	changes := map[string]succession.Change{}
	for id, text := range texts {
		changes[id] = text.Change
	}
	return succession.New(changes)
}

// findChained returns the moves that two or more of an import's make together: a's text comes to b, and from there to
// c, perhaps a new id. Comparing c with b won't do, since b still has the readers that it is about to lose. Ids
// that are only shifted or swapped make no such move, as each then gets the text that the other had before.
func findChained(found []renumbering, changes *succession.Load) (chained []renumbering) {
	onward, known := map[string][]string{}, map[tree.Move]bool{}
	for _, r := range found {
		if known[r.Move] = true; r.needsComparing() || r.gainsNext && !r.isInService {
			onward[r.From] = append(onward[r.From], r.To)
		}
	}
	for rest := slices.Clone(found); len(rest) > 0; rest = rest[1:] {
		r := rest[0]
		for _, next := range onward[r.To] {
			move := tree.Move{From: r.From, To: next}
			if !r.needsComparing() || next == r.From || known[move] || !changes.Brings(r.From, r.To, next) {
				continue
			}
			further := r
			further.Move, further.isSole, known[move] = move, false, true
			chained, rest = append(chained, further), append(rest, further)
		}
	}
	return chained
}

// textChanges reads some stored documents, and the input again. A text that can't be read seems to gain more than it does.
func (l *loader) textChanges(ctx context.Context, ids map[string]bool) (map[string]textChange, error) {
	stored, err := catalog{l.session}.WholeSketches(ctx, slices.Sorted(maps.Keys(ids)))
	if err != nil {
		return nil, err
	}
	texts, records := map[string]textChange{}, map[string]*picketv1.StoredDocument{}
	for _, doc := range stored {
		records[doc.GetId()] = doc
		before := succession.Text{
			Passages: fingerprint.ParsePassages(doc.GetSketch()), Sketch: fingerprint.ParseSketch(doc.GetSketch()), Digest: doc.GetDigest(),
			WordsDigest: doc.GetWordsDigest(), ProseDigest: doc.GetProseDigest(),
		}
		texts[doc.GetId()] = textChange{
			Change:        succession.Change{Before: before, IsUnread: doc.GetUnread() || doc.GetRetracted() || len(doc.GetRetractedChunks()) > 0},
			isUnreachable: doc.GetUnread() && (doc.GetExpiresAt() == nil || doc.GetExpiresAt().AsTime().After(time.Now())),
		}
	}
	changes := map[string]succession.Change{}
	for id := range ids {
		text := texts[id]
		text.Givers = slices.Concat(l.input.giversOf(id), l.unnamed[id])
		text.FirstID, text.Namings = records[id].GetFirstId(), map[string]succession.Naming{}
		text.Leftover = succession.Leftover{Giver: records[id].GetReplacedBy(), Passages: records[id].GetKeptPassages()}
		for _, from := range text.Givers {
			if slices.Contains(nextIDs(records[from]), id) {
				text.Namings[from] = succession.Present
			} else if records[id] != nil && slices.Contains(records[from].GetEarlierMovedTo(), id) {
				text.Namings[from] = succession.Earlier
			}
		}
		texts[id], changes[id] = text, text.Change
	}
	known := succession.New(changes)
	return texts, l.eachText(ctx, func(id string) bool { return ids[id] }, func(id string, after succession.Text) {
		if !known.NeedsWords(id) { // all the input's wouldn't fit in memory
			after.Words = nil
		}
		text := texts[id]
		text.After = after
		texts[id] = text
	})
}

// eachText reads the input again, and visits the wanted documents one at a time.
func (l *loader) eachText(ctx context.Context, wanted func(id string) bool, visit func(id string, text succession.Text)) error {
	var mu sync.Mutex
	return eachBatch(ctx, l.input.sources, parallelPuts, func(b batch) error {
		for i, item := range b.items {
			if b.first+i >= len(l.input.ids) {
				return item.At.Wrap(errFileChanged)
			}
			id := l.input.ids[b.first+i]
			if id == "" || !wanted(id) {
				continue
			}
			doc, err := l.decode(ctx, item)
			if err != nil {
				return err
			}
			text := succession.TextOf(doc)
			mu.Lock()
			visit(id, text)
			mu.Unlock()
		}
		return nil
	})
}
