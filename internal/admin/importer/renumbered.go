package importer

import (
	"cmp"
	"context"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/tree"
)

// A renumbering is a move that a feed states, with moved_from.
type renumbering struct {
	tree.Move
	// isServed is about the new id. isRefilled says that the input has a document with the old one too.
	isServed, isRefilled bool
	// isSole says that the document had the old id last, and is made of no other.
	isSole bool
	// bringsText is false if the old id has no document, or the new one has already come from it.
	bringsText bool
}

// findRenumbered returns the moves that the input states and that no import has finished. A feed may name an earlier
// id every night, which must not bring back what a person has since lifted at the new one.
func (l *loader) findRenumbered(ctx context.Context) (found []renumbering, err error) {
	named := map[string]bool{}
	for id, earlier := range l.input.movedFrom {
		named[id] = true
		for _, from := range earlier {
			named[from] = true
		}
	}
	docs, err := catalog{l.session}.Describe(ctx, slices.Collect(maps.Keys(named)), false)
	stored, inInput := map[string]*picketv1.StoredDocument{}, map[string]bool{}
	for _, doc := range docs {
		stored[doc.GetId()] = doc
	}
	for _, id := range l.input.ids {
		if named[id] {
			inInput[id] = true
		}
	}
	for _, to := range slices.Sorted(maps.Keys(l.input.movedFrom)) {
		earlier := l.input.movedFrom[to]
		latest := slices.DeleteFunc(slices.Clone(earlier), func(id string) bool {
			next := stored[id].GetMovedTo()
			return id == to || next != to && slices.Contains(earlier, next)
		})
		latest = slices.Compact(latest)
		for _, from := range earlier {
			isLinked := stored[from].GetMovedTo() == to || slices.Contains(stored[from].GetAlsoMovedTo(), to)
			if from != to && (stored[to] == nil || !isLinked) {
				isServed := stored[to] != nil && !stored[to].GetRetracted()
				next := stored[from].GetMovedTo()
				isSole := slices.Equal(latest, []string{from}) && (next == "" || next == to) && !l.input.merged[to]
				bringsText := stored[from] != nil && stored[to].GetFirstId() != cmp.Or(stored[from].GetFirstId(), from)
				found = append(found, renumbering{tree.Move{From: from, To: to}, isServed, inInput[from], isSole, bringsText})
			}
		}
	}
	return found, err
}

// warnOfRenumbered names the documents in service that a feed's moves have closed to anybody.
func (l *loader) warnOfRenumbered() {
	var closed []string
	for _, r := range l.renumbered {
		if r.isServed && l.closed[tree.Move{From: "doc:" + r.From, To: "doc:" + r.To}] {
			closed = append(closed, r.To)
		}
	}
	l.warn("these documents were in service, and are now closed as far as the ids in their moved_from; "+
		"picket lift lists the grants that they have lost", slices.Compact(closed))
}
