package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// A list repeats none of a feed's moves, so no read here would judge an old id by its new ones. The old id therefore gets
// their denials and expiries. Where copies can't say it all, reads judge it by them after all, until a person releases it.

// A movedAway is an id whose document a feed has moved in the old cluster.
type movedAway struct {
	documentChange
	// way has the moves, the first of which leaves the id.
	way []versions.Link
	// ends are the ids that they lead to.
	ends []documentChange
	// moves has all of that history's, by their old ids.
	moves map[string][]versions.Link
}

// An onlyMoved is a document that has moved on in the old cluster, and has lost no text.
type onlyMoved struct {
	// ends are its ids there that no link here leads to. needsLinks says that they have rules which its own id doesn't get.
	ends       []string
	needsLinks bool
}

// isClosed reports whether the document may have been retracted or deleted, wholly or in part, under any of its ids.
func (m movedAway) isClosed() bool {
	return m.isRetractedSince() || slices.ContainsFunc(m.ends, func(end documentChange) bool { return end.theirs.Retracted || end.isRetractedSince() })
}

// isOver reports whether the old cluster no longer takes an id for the document that a move took from it.
// If the operator wants earlier versions, that is the id's document here, whichever has come since.
func (c documentChange) isOver(move versions.Link, wantsEarlier bool) bool {
	if c.theirs.MovedAt != 0 && c.theirs.MovedOver >= move.Last {
		return !wantsEarlier || c.ours.Number == 0 || c.ours.MovedOver >= move.Last
	}
	hasStayed := c.theirs.StayedAt != 0 && !c.theirs.Retracted && len(c.theirs.PresentIds) == 0
	return hasStayed || max(c.theirs.PartedAt, move.PartedAt) > move.Inherited
}

func (l *lister) noteMovedAway(n *news) error {
	moves, err := n.theirMoves()
	for id := range moves {
		moves[id] = slices.DeleteFunc(moves[id], func(m versions.Link) bool { return m.Kind != wire.MoveRecord_KIND_NAMED })
	}
	changeOf := func(id string) documentChange {
		d := n.changed[string(keys.VersionKey(id))]
		d.key = keys.VersionKey(id)
		c, malformed := n.documentChange(d)
		err = cmp.Or(err, malformed)
		return c
	}
	for _, id := range slices.Sorted(maps.Keys(moves)) {
		doc := movedAway{documentChange: changeOf(id), moves: moves}
		var standing []versions.Link
		for _, move := range moves[id] {
			if doc.isOver(move, l.origin.Earlier) {
				err = cmp.Or(err, l.listDeparture(n, doc.documentChange, move, moves))
			} else {
				standing = append(standing, move)
			}
		}
		doc.way = wayFrom(standing, moves)
		for _, move := range doc.way {
			isLast := len(movesOfVersion(moves[move.To], move.First)) == 0
			if move.To != id && (isLast || slices.Contains(doc.theirs.PresentIds, move.To)) {
				doc.ends = append(doc.ends, changeOf(move.To))
			}
		}
		if len(doc.ends) > 0 {
			l.movedAway = append(l.movedAway, doc)
		}
	}
	return err
}

// wayFrom returns some moves, and then all that have taken their documents further.
func wayFrom(first []versions.Link, moves map[string][]versions.Link) (way []versions.Link) {
	seen := map[*wire.MoveRecord]bool{}
	for rest := slices.Clone(first); len(rest) > 0; rest = rest[1:] {
		if move := rest[0]; !seen[move.MoveRecord] {
			seen[move.MoveRecord], way = true, append(way, move)
			rest = append(rest, movesOfVersion(moves[move.To], move.First)...)
		}
	}
	return way
}

// listDeparture is for a move whose old id gets none of the new one's rules, since it has gone on without that document.
// A line from before the move must not bring the document back there.
func (l *lister) listDeparture(n *news, c documentChange, move versions.Link, moves map[string][]versions.Link) error {
	_, declared, err := parsePair[wire.DeclaredMoves](n.changed[string(keys.DeclaredKey(move.From, move.To))].pair)
	lost := versions.LostDepartureOf(move.From, move.To, declared, c.theirs)
	if err != nil || lost == nil {
		return err
	}
	if l.origin.Earlier { // the operator may want those versions again
		lost.Outdated = nil
	} else if c.base.Number <= move.Last {
		lost.Outdated = append(lost.Outdated, c.base.Digest)
	}
	if c.servesOutdated(lost) && !c.mustWithdraw(l.origin.Earlier) {
		r := restriction{Kind: kindDocument, Document: c.id, Version: c.ours.Number, OnlyEdited: c.isOnlyEdited()}
		l.add(r, "%q: withdraw it until it is put again", c.id)
		l.outdated = append(l.outdated, c.id)
	}
	samePair := slices.DeleteFunc(slices.Clone(moves[move.From]), func(other versions.Link) bool { return other.To != move.To })
	for _, step := range wayFrom(samePair, moves) {
		key := keys.VersionKey(step.To)
		mayBeRest := recordOf(entry{key: key, value: n.changed[string(key)].theirs.GetValue()}).GetStayedAt() != 0
		if mayBeRest || len(movesOfVersion(moves[step.To], step.First)) == 0 {
			lost.PresentIds = append(lost.PresentIds, step.To)
		}
	}
	value, _ := lost.MarshalVT() // ids are valid text
	r := restriction{Kind: kindRecord, Store: token.Versions, Key: keys.LostDepartureKey(lost), Value: value, Adds: true}
	l.add(r, "keep a line of %q from before its move to %q from undoing that", move.From, move.To)
	return nil
}

// servesOutdated reports whether our version would be skipped as a replay, if it were loaded after the catch-up.
func (c documentChange) servesOutdated(lost *wire.LostDeparture) bool {
	isEarlier := max(c.ours.MovedAt, c.ours.StayedAt) < lost.Until && !bytes.Equal(c.ours.Digest, lost.Successor)
	return !c.ours.Retracted && isEarlier && versions.IsAmong(c.ours.Digest, lost.Outdated)
}

// noteTheirFacts keeps the old cluster's changes to facts and pins.
func (l *lister) noteTheirFacts(n *news) {
	if l.theirFacts == nil {
		l.theirFacts, l.theirChanges = map[string][]pair{}, map[string]difference{}
	}
	for _, d := range slices.Concat(n.matched, n.under(isFactOrPin)) {
		l.theirChanges[string(d.key)] = d
	}
	for _, d := range n.under(func(key []byte) bool { return keys.BucketOf(key).HoldsFacts() }) {
		if fact, err := keys.ParseFact(d.key, nil); err == nil { // listFacts reports a malformed one
			l.theirFacts[fact.Name()] = append(l.theirFacts[fact.Name()], d.pair)
		}
	}
}

func (l *lister) listMovedAway(ctx context.Context) error {
	tracer, isOutOfService := l.newTracer(ctx), outOfService(l.list)
	l.onlyMoved = map[string]onlyMoved{}
	for _, doc := range l.movedAway {
		key, ours := keys.VersionKey(doc.id), tracer.Record(doc.id)
		restored, isPutHere := ours, l.edits[token.Versions].clients[string(key)]
		before, isEdited := l.edits[token.Versions].before[string(key)]
		if before != nil {
			restored = recordOf(entry{key: key, value: before.Value})
		}
		places := tracer.Places(doc.id, restored.GetNumber())
		lacked := slices.DeleteFunc(slices.Clone(doc.ends), func(end documentChange) bool {
			return slices.ContainsFunc(places, func(p versions.Place) bool { return p.ID == end.id })
		})
		isReusedHere := isPutHere && ours.MovedAt != restored.GetMovedAt()
		if len(lacked) == 0 || isReusedHere {
			continue
		}
		l.outdated = append(l.outdated, doc.id)
		// Up to release 0.3.0, a move left no trace in the old id's record.
		if isNewHere := isEdited && before == nil; serves(ours, restored) && !isNewHere && !isOutOfService[doc.id] {
			l.add(restriction{Kind: kindDocument, Document: doc.id, Version: ours.Number}, "%q: withdraw it until it is put again", doc.id)
			isOutOfService[doc.id] = true
		}
		needsLinks, err := l.listRulesOfEnds(ctx, doc, ours, lacked)
		if err != nil {
			return err
		}
		if l.onlyMoved[doc.id] = (onlyMoved{idsOf(lacked), needsLinks}); doc.isClosed() {
			delete(l.onlyMoved, doc.id)
		}
		if needsLinks {
			l.listLostMoves(tracer, doc)
		}
		if needsLinks && ours.Number > 0 && !ours.Retracted && !isOutOfService[doc.id] {
			l.listPresentIDs(doc.id, idsOf(lacked))
		}
	}
	return tracer.Err()
}

// listRulesOfEnds gives an old id, with our record, the denials and expiries of some new ones. needsLinks says that those are not all.
func (l *lister) listRulesOfEnds(ctx context.Context, doc movedAway, ours *wire.Version, ends []documentChange) (needsLinks bool, _ error) {
	needsLinks, expires := l.lacksPermissions, false
	for _, end := range ends {
		denials, areAll, err := l.denialsLacked(ctx, "doc:"+doc.id, "doc:"+end.id)
		if err != nil {
			return false, err
		}
		if len(doc.ends) == 1 {
			l.listDenialsFor("doc:"+doc.id, denials)
		}
		// Copies would pass on to the other parts of a split, once that is loaded again.
		needsLinks = needsLinks || !areAll || len(doc.ends) > 1 && len(denials) > 0
		if keys.Postpones(end.theirs.Expires, ours.Expires) {
			l.add(end.expiryFor(doc.id), "%q: expire it with %q", doc.id, end.id)
			expires = true
		}
	}
	if (needsLinks || expires) && ours.Number == 0 && doc.theirs.Number > 0 {
		l.listUnknown(doc.documentChange)
	}
	return needsLinks, nil
}

// denialsLacked returns those that a new id has in the old cluster, and its old id lacks here.
// areAll says that the new id's rules keep nobody else from it.
func (l *lister) denialsLacked(ctx context.Context, from, to string) (denials []restriction, areAll bool, _ error) {
	found, err := l.Read(ctx, token.Permissions, &wire.GetRequest{Prefixes: [][]byte{keys.FactPrefix(from), keys.FactPrefix(to)}})
	if err != nil {
		return nil, false, err
	}
	values := map[string][]byte{}
	maps.Copy(values, found.Values)
	for _, p := range l.theirFacts[to] {
		if values[string(p.key)] = p.theirs.GetValue(); p.theirs == nil {
			delete(values, string(p.key))
		}
	}
	areAll = true
	for _, key := range slices.Sorted(maps.Keys(values)) {
		fact, err := keys.ParseFact([]byte(key), values[key])
		if err != nil {
			return nil, false, err
		}
		other := from
		if fact.Name() == from {
			other = to
		}
		twinKey := append(keys.FactPrefix(other), key[len(keys.FactPrefix(fact.Name())):]...)
		value, hasTwin := values[string(twinKey)]
		twin, _ := keys.ParseFact(twinKey, value) // its key differs only in the owner
		switch {
		case other == to:
			isGranted := hasTwin && !twin.WallsOnly && bytes.Equal(twin.Target, fact.Target)
			areAll = areAll && (isGranted || fact.Restricts())
		case fact.Relation == keys.Parent:
			areAll = areAll && hasTwin
		case !fact.Restricts() || hasTwin && twin.Strength() >= fact.Strength():
		case isDenial(fact):
			denials = append(denials, restriction{Key: []byte(key), Value: values[key]})
		default:
			areAll = false
		}
	}
	return denials, areAll, nil
}

func idsOf(docs []documentChange) (ids []string) {
	for _, doc := range docs {
		ids = append(ids, doc.id)
	}
	return ids
}

func (l *lister) listLostMoves(tracer *versions.Tracer, doc movedAway) {
	list := func(key, value []byte, from, to string) {
		r := restriction{Kind: kindRecord, Store: token.Versions, Key: key, Value: value, Adds: true}
		l.add(r, "keep from %q whoever may not read %q, until picket review releases it", from, to)
	}
	for _, move := range doc.way {
		record := &wire.MoveRecord{
			Kind: move.Kind, Lost: true,
			Last: cmp.Or(doc.numberHere(tracer, move.From, move.Last), move.Last), First: doc.numberHere(tracer, move.To, move.First),
		}
		value, _ := record.MarshalVT() // numbers always encode
		for _, key := range keys.ReleasedMoveKeys(move.From, move.To, record) {
			list(key, value, move.From, move.To)
		}
		if slices.Contains(idsOf(doc.ends), move.From) { // it has kept some of the document
			list(keys.Under(keys.OldIDLinePrefix, move.From), nil, doc.id, move.From)
		}
	}
}

// numberHere returns the number that stands for one of the old cluster's versions. That is our latest, unless its document
// had left the id by then. What came later must not seem to have left with that one.
func (m movedAway) numberHere(tracer *versions.Tracer, id string, theirs uint64) uint64 {
	latest := tracer.Record(id).Number
	isBetween := func(move versions.Link) bool { return move.IsMove() && latest <= move.Last && move.Last < theirs }
	if latest > 0 && slices.ContainsFunc(slices.Concat(m.moves[id], tracer.Links(id)), isBetween) {
		return latest + 1
	}
	return latest
}

// listPresentIDs is for an id that may stay in service. The store would follow its lost moves only at its next put.
func (l *lister) listPresentIDs(id string, present []string) {
	l.add(restriction{Kind: kindDocument, Document: id, PresentIDs: present}, "%q: serve it only to those who may read %q", id, present)
}
