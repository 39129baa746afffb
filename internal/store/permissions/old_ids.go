package permissions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// A feed's move leaves the old id in service, with the document as it was. So what closes the new id is laid over its
// old ones too. It is provisional, since an old id may be given to another document. It is listed only from then on,
// and never passes to what else leaves that id.

// These begin keys in the bucket keys.Derived.
const (
	// oldIDPrefix, a feed's new id and an old one are a link backwards.
	oldIDPrefix = "Old1/"
	// leftPrefix and an old id say that its feed had no line for it when a document last moved from it.
	leftPrefix = "Left1/"
	// oldIDsBuiltKey holds the last link of an earlier release that has those keys, or everyName.
	oldIDsBuiltKey = "OldBuilt1"
)

// noteOldID records a move that a feed has declared. An old id that has a line of its own in the same load is the rest
// of a split, unless the document only passes through it.
func (w *writer) noteOldID(c *picketv1.CopyRestrictions) {
	if w.tx.Protocol() < wire.LoadsProtocol || c.From == c.To || !c.ProvisionalLater && !c.Declared {
		return
	}
	w.setDerived(oldIDPrefix, c.To, c.From, nil)
	w.isJoined(c.From) // which finds the new ids of all the request's moves
	switch _, isOnTheWay := w.links.joined[c.From]; {
	case !c.ProvisionalLater: // it is another document's by now
	case !c.Refilled || isOnTheWay:
		w.setDerived(leftPrefix, c.From, "", nil)
	default:
		w.delete(indexKey(leftPrefix, c.From, ""))
	}
}

// linksAStep is how many links of earlier releases one command gives their keys.
const linksAStep = 10_000

// noteOlderOldIDs takes one step through those links. A merged link is what the rest of a split has.
func (w *writer) noteOlderOldIDs() {
	if w.tx.Protocol() < wire.LoadsProtocol {
		return
	}
	done, _ := w.get(keys.Derived.Key(oldIDsBuiltKey))
	if string(done) == everyName {
		return
	}
	var links []Forward
	w.scan(keys.Derived.Key(forwardPrefix), func(key, _ []byte) {
		if f, ok := ParseForward(key); ok && isDocument(f.From) && isDocument(f.To) && string(key) > string(done) && len(links) < linksAStep {
			links = append(links, f)
		}
	})
	reached := []byte(everyName)
	for _, f := range links {
		key := indexKey(forwardPrefix, f.From, f.To)
		if len(links) == linksAStep {
			reached = key
		}
		value, _ := w.get(key)
		if to := w.parseLink(f.To, value); slices.ContainsFunc(to.paths, isFeedsMove) {
			if w.setDerived(oldIDPrefix, f.To, f.From, nil); to.link != mergedLink {
				w.setDerived(leftPrefix, f.From, "", nil)
			}
		}
	}
	w.set(keys.Derived.Key(oldIDsBuiltKey), reached)
}

func isFeedsMove(path *wire.Path) bool {
	return !slices.ContainsFunc(path.Hops, func(hop *wire.Hop) bool { return hop.Kind != wire.Hop_KIND_OLD_ID })
}

// closeLateOldID lays over a renamed document's old ids the restrictions that its later ids had before the rename was
// declared. It comes before the copy, so that none of the old id's own come back to it.
func (w *writer) closeLateOldID(c *picketv1.CopyRestrictions, heard hearing) {
	if w.tx.Protocol() < wire.LoadsProtocol || heard != first || !c.ProvisionalLater || w.kindOf(c) != exactLink {
		return
	}
	for _, later := range w.reach(c.To) {
		if later.link != exactLink || !isDocument(later.name) {
			continue
		}
		for _, s := range w.restrictionsOf(later.name).own {
			if s.present && s.fact.Restricts() && !s.isTempWall() && w.err == nil {
				w.countWall(c.To)
				w.closeOldIDs(s, s, edit{present: true, target: s.target})
			}
		}
	}
}

// oldIDsOf returns the ids that a document has left, and that still stand for it.
func (w *writer) oldIDsOf(doc string) []string {
	if !isDocument(doc) || !w.isUsed(keys.Derived.Key(oldIDPrefix)) {
		return nil
	}
	all, seen := []string{doc}, map[string]bool{doc: true}
	for i := 0; i < len(all); i++ {
		for _, old := range w.suffixes(indexKey(oldIDPrefix, all[i], "")) {
			if !seen[old] {
				all, seen[old] = append(all, old), true
			}
		}
	}
	// Ids are used again, and only the links forwards keep track of that.
	leads := map[string]bool{doc: true}
	var leadsThere func(place) bool
	leadsThere = func(p place) bool {
		if _, known := leads[p.name]; !known {
			leads[p.name] = false
			leads[p.name] = slices.ContainsFunc(w.linksFrom(p.name), leadsThere)
		}
		return leads[p.name]
	}
	return slices.DeleteFunc(all[1:], func(old string) bool { return !w.has(indexKey(leftPrefix, old, "")) || !leadsThere(place{name: old}) })
}

// closeOldIDs follows a change that has just been applied to a slot.
func (w *writer) closeOldIDs(before, after *slot, e edit) {
	isParent := after.fact.Relation == keys.Parent
	if w.tx.Protocol() < wire.LoadsProtocol || !isParent && after.fact.Restricts() != e.present {
		return
	}
	if e.missing && (after.present || !before.present) { // another source still has the row, or none had
		return
	}
	e.missing = false
	for _, id := range w.oldIDsOf(after.fact.Name()) {
		hop := provisional.Hop{Giver: after.fact.Name(), Taker: id, Kind: wire.Hop_KIND_NEW_ID}
		old := place{name: id, link: mergedLink, paths: provisional.Paths{}.Then(hop)}
		if isParent {
			w.forwardParentProvisionally(before, after, e, old)
		} else {
			w.forwardProvisionally(after, e, old, string(after.fact.Target))
		}
	}
}
