package versions

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// This file gives the log entries of protocol 7 and earlier the effect that they had then. Don't change it.
//
// A feed's move leaves the old id in service, and nobody may read the document there who may not read it where it is now.
// Reads enforce that, by the present_ids in the old id's record. This file keeps those true to the links, in the command that
// changes them. So an id gains them with its move, and loses them with the put that gives it to another document.

// A relinking is what a command has changed that present ids depend on.
type relinking struct {
	// links has the feeds' moves that were saved or deleted, and ids the documents whose stays may differ.
	links []link
	ids   []string
}

// A moveName tells a link from all others.
type moveName struct{ from, to versionName }

func (l link) name() moveName {
	return moveName{versionName{l.from, l.Last}, versionName{l.to, l.First}}
}

// A timedMove is a move, and the time that it has on some path.
type timedMove struct {
	moveName
	at int64
}

// A landing is the version that a move has brought about, and the earliest time that the move may have.
type landing struct {
	versionName
	since int64
}

// A locator follows feeds' moves to their ends, each only once. It must not outlast a change to the links.
type locator struct {
	*walk
	isUpgrade bool
	// found has the ends that each landing leads to.
	found map[landing][]string
	// path has the moves that are being followed, and depths the position of each there.
	path   []link
	depths map[timedMove]int
	// undone has the moves after which the document has come back unchanged. Only moves without a time make such a circle.
	undone map[moveName]bool
}

func (w *writer) newLocator() *locator {
	return &locator{walk: w.newWalkWithReleased(), found: map[landing][]string{}, depths: map[timedMove]int{}, undone: map[moveName]bool{}}
}

// movesSince returns the moves that have left an id from a version on, until that was given to another document.
func (k *locator) movesSince(id string, number uint64) (moves []link) {
	h := k.of(id)
	for _, l := range k.waysFrom(id) {
		if l.Kind == named && number <= k.lastTaken(l) && h.startOf(l.Last) <= number && !k.undone[l.name()] {
			moves = append(moves, l)
		}
	}
	return moves
}

// timeOf returns the earliest time that a move may have, if it is no earlier than another. The same ids may have had several.
// It reports false if all were earlier.
func (k *locator) timeOf(l link, since int64) (_ int64, ok bool) {
	var times []int64
	for _, m := range k.declaredOver(l) {
		times = append(times, m.At)
	}
	if len(times) == 0 || slices.Contains(times, 0) {
		return 0, true
	}
	if times = slices.DeleteFunc(times, func(at int64) bool { return at < since }); len(times) == 0 {
		return 0, false
	}
	return slices.Min(times), true
}

// takesAll reports whether a move has left no document of its own at the old id, as far as anybody has said.
// What is said of an id once another document has it doesn't count.
func (k *locator) takesAll(l link) bool {
	old := k.of(l.from)
	return l.Last < old.startOf(old.Number) || !l.isParted(old.Version) && !k.saysItStays(old.Version, l)
}

// endsOf returns the ids that a move has led to. One that has since been given to another document still counts,
// unless this one has moved on: it keeps the restrictions that it had.
func (k *locator) endsOf(l link) []string {
	for !k.undone[l.name()] {
		if ends, ok := k.tryEndsOf(l, 0); ok {
			return ends
		}
	}
	return nil
}

// tryEndsOf reports false if it has met a circle, which it then breaks after the latest move.
// after is the time of the move that has led to this one.
func (k *locator) tryEndsOf(l link, after int64) (ends []string, ok bool) {
	since, _ := k.timeOf(l, after)
	arrival, move := landing{l.name().to, since}, timedMove{l.name(), since}
	if known, ok := k.found[arrival]; ok {
		return known, true
	}
	if depth, isOnPath := k.depths[move]; isOnPath {
		circle := k.path[depth:]
		latest := slices.MaxFunc(circle, func(a, b link) int { return cmp.Or(cmp.Compare(a.Inherited, b.Inherited), cmp.Compare(a.to, b.to)) })
		k.undone[circle[(slices.Index(circle, latest)+1)%len(circle)].name()] = true
		return nil, false
	}
	k.depths[move], k.path = len(k.path), append(k.path, l)
	defer func() {
		delete(k.depths, move)
		k.path = k.path[:len(k.path)-1]
	}()
	// A move that is loaded late arrives in a version which an earlier document may have left too.
	onward := slices.DeleteFunc(k.movesSince(l.to, l.First), func(next link) bool {
		_, isLater := k.timeOf(next, since)
		return !isLater
	})
	// The line of a split's rest may also come before the move. It then looks like an edit, and the move like another.
	mayFollowCut := func(next link) bool { return next.Doubted && next.Last > l.First }
	isInPlace := k.of(l.to).startOf(k.of(l.to).Number) <= l.First
	if !slices.ContainsFunc(onward, k.takesAll) || isInPlace && (k.mayBeRest(l.to) || slices.ContainsFunc(onward, mayFollowCut)) {
		ends = append(ends, l.to)
	}
	for _, next := range onward {
		further, ok := k.tryEndsOf(next, since)
		if !ok {
			return nil, false
		}
		ends = append(ends, further...)
	}
	k.found[arrival] = bounded(ends)
	return k.found[arrival], true
}

// mostEnds bounds the ids that one move leads to, or a merge and then a split would cost the product of their sizes.
const mostEnds = 16

func bounded(ends []string) []string {
	if ends = sortedSet(ends); len(ends) > mostEnds {
		return []string{keys.ManyIDs}
	}
	return ends
}

// mayBeRest reports whether an old id may have kept some of its document, since it has had a line with or since the move.
// An earlier release recorded no lines, so there any id with other text than has moved may be.
func (k *locator) mayBeRest(id string) bool {
	_, hasLine := k.get(keys.Under(keys.OldIDLinePrefix, id))
	return hasLine || k.isUpgrade && slices.ContainsFunc(k.standingMoves(id), func(l link) bool { return l.Doubted || l.Last < k.of(id).Number })
}

// standingMoves returns the moves of the document that an id stands for.
func (k *locator) standingMoves(id string) []link {
	h := k.of(id)
	return slices.DeleteFunc(k.movesSince(id, h.startOf(h.Number)), func(l link) bool { return !k.takesAll(l) })
}

// locate brings an id's present ids up to date. One that serves nothing needs none, until its next put.
func (k *locator) locate(id string) (isOldID bool) {
	v := k.of(id).Version
	var present []string
	if v.Number > 0 && !v.Retracted {
		for _, l := range k.standingMoves(id) {
			present = append(present, k.endsOf(l)...)
		}
	}
	present = slices.DeleteFunc(sortedSet(present), func(other string) bool { return other == id })
	if !slices.Equal(present, v.PresentIds) {
		for _, other := range v.PresentIds {
			if _, stays := slices.BinarySearch(present, other); !stays {
				k.delete(keys.Under(keys.OldIDsPrefix(other), id))
			}
		}
		for _, other := range present {
			k.set(keys.Under(keys.OldIDsPrefix(other), id), nil)
		}
		if len(present) >= len(v.PresentIds) { // no late copy of a release may cover a later move
			k.tx.Closes(keys.Under(keys.OldIDLinePrefix, id))
		}
		v.PresentIds = present
		k.setMessage(keys.VersionKey(id), v)
	}
	return len(present) > 0
}

// affectedBy returns the ids whose present ones may have changed.
func (k *locator) affectedBy(changed relinking) []string {
	ids, stays := changed.ids, map[versionName]bool{}
	var ends []string
	for _, l := range changed.links {
		ids, ends = append(ids, l.from), append(ends, k.endsOf(l)...)
		// Earlier ids of the same document have the ends of its other moves.
		if stay := (versionName{l.from, k.of(l.from).startOf(l.Last)}); !stays[stay] {
			stays[stay] = true
			for _, other := range k.movesSince(stay.id, stay.number) {
				ends = append(ends, k.endsOf(other)...)
			}
		}
	}
	affected := map[string]bool{}
	for _, id := range sortedSet(ids) {
		affected[id], ends = true, append(append(ends, id), k.of(id).PresentIds...)
	}
	for _, id := range sortedSet(ends) {
		prefix := keys.OldIDsPrefix(id)
		for _, op := range k.scan(prefix) {
			affected[string(op.Key[len(prefix):])] = true
		}
	}
	return slices.Sorted(maps.Keys(affected))
}

// locateOldIDs comes after all of a command's other work.
func (w *writer) locateOldIDs(puts []*wire.VersionCommand_Put) {
	if !w.isProtocol7() || w.verdict() != nil {
		return
	}
	k, hasLine := w.newLocator(), map[string]bool{}
	affected := k.affectedBy(w.linking.changed)
	if len(affected) == 0 {
		return
	}
	for _, p := range puts {
		hasLine[p.Id] = len(p.Moves) == 0 // with a move, the document only passes through it
	}
	for _, id := range affected {
		if len(k.standingMoves(id)) == 0 {
			w.delete(keys.Under(keys.OldIDLinePrefix, id))
		} else if hasLine[id] {
			w.noteLine(id)
		}
	}
	for _, id := range affected {
		k.locate(id)
	}
}

// noteLine has the review queue look at an old id, which may have a document of its own.
func (w *writer) noteLine(id string) {
	key := keys.Under(keys.OldIDLinePrefix, id)
	if _, isNoted := w.get(key); !isNoted {
		w.set(key, nil)
	}
}

// answerOldIDs applies a person's word on whether some old ids have documents of their own.
func (w *writer) answerOldIDs(a *wire.Answer) {
	if !w.isProtocol7() {
		return
	}
	answered := map[string][]string{}
	for _, hop := range a.Hops {
		if old := strings.TrimPrefix(hop.Taker, "doc:"); hop.Kind == wire.Hop_KIND_NEW_ID {
			answered[old] = append(answered[old], strings.TrimPrefix(hop.Giver, "doc:"))
		}
	}
	k := w.newLocator()
	var parted []link
	for _, old := range slices.Sorted(maps.Keys(answered)) {
		key, present := keys.Under(keys.OldIDLinePrefix, old), sortedSet(answered[old])
		if !a.Release {
			w.set(key, binary.AppendUvarint(nil, k.of(old).Number))
			w.tx.Closes(key)
			continue
		}
		w.tx.Opens(key, old)
		isAnswered := func(id string) bool { _, ok := slices.BinarySearch(present, id); return ok }
		for _, l := range k.standingMoves(old) {
			if slices.ContainsFunc(k.endsOf(l), isAnswered) {
				parted = append(parted, l)
			}
		}
	}
	for _, l := range parted {
		if l.PartedAt = w.tx.Revision(); slices.Contains(k.releasedMoves(l.from), l) {
			w.noteReleased(l)
		} else {
			w.saveLink(l)
		}
	}
}
