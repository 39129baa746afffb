package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

// A movedTwice is a document of the backup whose text has moved in both clusters.
type movedTwice struct {
	id string
	// isReplacedThere says that another file has the id in the old cluster. What the document had by then went with it.
	isReplacedThere bool
	// lost are the ids that only the old cluster gave it, and that still stood for it there.
	lost []documentChange
}

// theirFileMoves returns the old cluster's later moves of files by their old ids, each id's in order. Links tell them where
// records don't, since another file may have taken the id.
func (n *news) theirFileMoves() (map[string][]versions.Link, error) {
	moves := map[string][]versions.Link{}
	for _, d := range n.under(hasPrefix(keys.AllLinksPrefix)) {
		_, record, err := parsePair[wire.MoveRecord](d.pair)
		if err != nil {
			return nil, err
		}
		from, to, _ := keys.ParseLinkKey(d.key)
		if link := (versions.Link{From: from, To: to, MoveRecord: record}); d.theirs != nil && link.IsMove() && record.Kind != wire.MoveRecord_KIND_NAMED {
			moves[from] = append(moves[from], link)
		}
	}
	for _, links := range moves {
		slices.SortStableFunc(links, func(a, b versions.Link) int { return cmp.Compare(a.Last, b.Last) })
	}
	return moves, nil
}

func (l *lister) noteMovedTwice(n *news, ourTakers map[string][]string) error {
	moves, err := n.theirFileMoves()
	for _, id := range slices.Sorted(maps.Keys(moves)) {
		if len(ourTakers[id]) == 0 && n.edits.before != nil {
			continue
		}
		lost, err := n.lostIDs(id, moves)
		if err != nil {
			return err
		}
		isReplaced := isRefilled(moves[id], numberIn(id, n.changed[string(keys.VersionKey(id))].theirs))
		l.movedTwice = append(l.movedTwice, movedTwice{id: id, isReplacedThere: isReplaced, lost: lost})
	}
	return err
}

// isRefilled takes the moves by which a file left an id, and that id's latest version.
func isRefilled(moves []versions.Link, latest uint64) bool {
	return len(moves) > 0 && moves[0].Last < latest
}

// movesOfVersion returns those of an id's moves that took the file of a version.
func movesOfVersion(moves []versions.Link, number uint64) []versions.Link {
	later := slices.DeleteFunc(slices.Clone(moves), func(l versions.Link) bool { return l.Last < number })
	if i := slices.IndexFunc(later, func(l versions.Link) bool { return l.Last > later[0].Last }); i >= 0 {
		return later[:i] // the others moved the id's later files
	}
	return later
}

// lostIDs follows the backup's version of a document through the old cluster's moves.
func (n *news) lostIDs(first string, moves map[string][]versions.Link) (lost []documentChange, _ error) {
	seen := map[*wire.MoveRecord]bool{}
	for rest := movesOfVersion(moves[first], 0); len(rest) > 0; rest = rest[1:] {
		link := rest[0]
		d := n.changed[string(keys.VersionKey(link.To))]
		if seen[link.MoveRecord] || d.theirs == nil {
			continue
		}
		seen[link.MoveRecord] = true
		place, err := n.documentChange(d)
		if err != nil {
			return nil, err
		}
		next := movesOfVersion(moves[link.To], link.First)
		isAnothers := isRefilled(next, place.theirs.Number)
		if rest = append(rest, next...); !isAnothers && !n.edits.clients[string(d.key)] && place.base.Number == 0 {
			lost = append(lost, place)
		}
	}
	return lost, nil
}

// listLostIDs makes old ids, in both stores, of those that only the old cluster gave a document which both have moved.
// A later restriction under one would otherwise be acknowledged, and miss the document.
func (l *lister) listLostIDs(ctx context.Context) error {
	tracer := versions.NewTracer(l.getter(ctx))
	misleading := map[string]bool{}
	for _, doc := range l.movedTwice {
		var ours []string
		record := tracer.Record(doc.id)
		restored := cmp.Or(numberIn(doc.id, l.edits[token.Versions].before[string(keys.VersionKey(doc.id))]), record.Number)
		for _, place := range tracer.Places(doc.id, restored) {
			if place.ID != doc.id && place.Record.MovedTo == "" {
				ours = append(ours, place.ID)
			}
		}
		if len(ours) == 0 {
			continue
		}
		for _, lost := range doc.lost {
			r := restriction{Kind: kindSameFile, Document: lost.id, Version: lost.theirs.Number, MovedTo: ours[0], AlsoMovedTo: ours[1:]}
			l.add(r, "note that the old cluster's %q is %q here", lost.id, ours[0])
			l.heirs[lost.id] = slices.Concat(l.heirs[lost.id], ours)
			for _, id := range ours {
				l.listForward(permissions.Forward{From: "doc:" + lost.id, To: "doc:" + id}, nil)
			}
			// The first id may be another file's here, whose restrictions must not follow.
			misleading[string(permissions.Forward{From: "doc:" + doc.id, To: "doc:" + lost.id}.Key())] = record.MovedTo == ""
		}
	}
	l.list = slices.DeleteFunc(l.list, func(r restriction) bool { return misleading[string(r.Key)] })
	return tracer.Err()
}
