package permissions

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// restrictionOf returns a wall, a level or a limit as a provisional restriction.
func restrictionOf(relation keys.Relation, target []byte) *wire.Restriction {
	switch relation {
	case keys.Blocked:
		return &wire.Restriction{Kind: wire.Restriction_KIND_WALL}
	case keys.Level:
		return levelOf(keys.Strength(target))
	default:
		return &wire.Restriction{Kind: wire.Restriction_KIND_LIMIT, Number: keys.ParseEnd(target)}
	}
}

// targetOf undoes restrictionOf.
func targetOf(r *wire.Restriction) []byte {
	switch {
	case r.Kind == wire.Restriction_KIND_LEVEL:
		return []byte{byte(r.Number)}
	case r.Number != 0:
		return keys.EndValue(r.Number)
	}
	return nil
}

func revocation() *wire.Restriction { return &wire.Restriction{Kind: wire.Restriction_KIND_REVOCATION} }

func levelOf(level int) *wire.Restriction {
	return &wire.Restriction{Kind: wire.Restriction_KIND_LEVEL, Number: int64(level)}
}

// withheldOutside takes the one folder whose grants may stay, or nil.
func withheldOutside(folder []byte) *wire.Restriction {
	return &wire.Restriction{Kind: wire.Restriction_KIND_WITHHELD, Value: folder}
}

func parentKey(object string) []byte { return keys.FactKey(object, keys.Parent, "") }

// questionOf returns the paths of what follows a copy's link later.
func questionOf(c *picketv1.CopyRestrictions) provisional.Paths {
	switch {
	case c.Provisional:
		return provisional.Paths{}.Then(provisional.Hop{Giver: c.From, Taker: c.To})
	case c.ProvisionalLater:
		return provisional.Paths{}.Then(provisional.Hop{Giver: c.From, Taker: c.To, Kind: wire.Hop_KIND_OLD_ID})
	}
	return nil
}

// copyProvisionally lays all that closes a copy's old id over the new one. It changes no slot.
func (w *writer) copyProvisionally(c *picketv1.CopyRestrictions) (changed bool) {
	hop := provisional.Hop{Giver: c.From, Taker: c.To}
	w.tx.Closes(keys.PairKey(c.From, c.To))
	add := func(key []byte, r *wire.Restriction) {
		if r == nil {
			return
		}
		if w.countWall(c.To); w.err == nil {
			changed = w.restrict(key, provisional.Passed(r, hop)) || changed
		}
	}
	old := w.restrictionsOf(c.From)
	for _, s := range w.withoutGates(c, old.own) {
		if isDocument(c.To) || s.fact.Restricts() {
			add(s.keyAt(c.To), s.asRestriction())
			changed = w.passOn(s, hop) || changed
		}
	}
	if !c.Placed {
		return changed
	}
	changed = w.restrictAsIfIn(c.To, old.folder, provisional.Paths{}.Then(hop)) || changed
	if !isDocument(c.To) {
		return changed
	}
	filed, own := w.load(parentKey(c.From)), w.load(parentKey(c.To))
	if filed.grants() && len(w.placers(filed)) > 0 && (!own.grants() || w.exposes(own, c.From, filed.target)) {
		add(own.key, withheldOutside(filed.target))
	}
	if c.Anew {
		for _, s := range w.grantsBeyond(c.To, c.From) {
			if s.fact.Relation == keys.Parent {
				add(s.key, withheldOutside(nil))
			} else {
				add(s.key, revocation())
			}
		}
	}
	return changed
}

// asRestriction returns what a slot closes by itself, or nil.
func (s *slot) asRestriction() *wire.Restriction {
	switch relation := s.fact.Relation; {
	case s.fact.Restricts() && s.present && !s.isTempWall():
		return restrictionOf(relation, s.target)
	case relation == keys.Viewer && !s.present && s.pin.GetClosed():
		return revocation()
	case relation == keys.Parent && !s.grants() && (s.pin.GetClosed() || s.isReserved() || len(s.others(keys.FolderSource)) > 0):
		return withheldOutside(nil)
	}
	return nil
}

// restrictAsIfIn gives an object the walls and level that it would have in a folder, and lacks in its own.
func (w *writer) restrictAsIfIn(object string, in *folder, paths provisional.Paths) (changed bool) {
	lost := w.withoutFoldersGates(&picketv1.CopyRestrictions{Provisional: true}, w.restrictionsLost(object, in, w.folderOf(object)))
	add := func(key []byte, r *wire.Restriction) {
		changed = w.restrict(key, provisional.With(r, provisional.Paths(r.Paths).Along(paths))) || changed
	}
	for _, left := range lost.walls {
		key := left.keptAt(object)
		add(key, restrictionOf(w.parse(key, nil).Relation, nil))
	}
	if level := max(lost.level, lost.hidden); level > 0 {
		add(keys.FactKey(object, keys.Level, ""), levelOf(int(level)))
	}
	for _, s := range lost.provisional {
		for _, r := range s.provisional {
			add(s.keyAt(object), r)
		}
	}
	return changed
}

// provisionalLost returns the slots of a folder's provisional walls and level, with those that another place might not keep up.
func (w *writer) provisionalLost(left, to *folder) (lost []*slot) {
	for _, s := range w.provisionalSlots(left.name) {
		if !s.fact.Restricts() {
			continue
		}
		for f := range w.tree.chain(to) {
			there := w.load(s.keyAt(f.name))
			s.provisional = s.provisional.Without(func(r *wire.Restriction) bool {
				same := there.provisional.Find(r)
				return !there.isClosedFurtherBy(r) || same != nil && provisional.Paths(same.Paths).Outlasts(r.Paths)
			})
		}
		lost = append(lost, s)
	}
	return lost
}

// grantsBeyond returns the slots by which a document has a reader that another lacks.
func (w *writer) grantsBeyond(doc, other string) []*slot {
	allowed := w.readersOf(other)
	if parent := w.load(parentKey(other)).shown(); parent.grants() && !w.isPrivate(other) {
		allowed = append(allowed, w.viewers(parent.target)...)
	}
	own := w.restrictionsOf(doc).own
	viewers := w.viewersAmong(own)
	return slices.DeleteFunc(own, func(s *slot) bool {
		switch {
		case !s.grants():
			return true
		case s.fact.Relation == keys.Parent:
			return !w.hasOtherReaders(s.target, allowed)
		}
		return s.fact.Relation != keys.Viewer || !w.gains(string(s.fact.Target), allowed, viewers)
	})
}

// withholdLeaver keeps a copy's new id from its folder's grants if they would undo a revocation on a folder that it has left.
// Only a strict copy asks about permanent revocations. Any other has had them weighed by withholdIfRevoked.
// isAsked says that a person has the question, or has answered it.
func (w *writer) withholdLeaver(c *picketv1.CopyRestrictions, heard hearing) (changed, isAsked bool) {
	if heard == first { // another file has come, of which no release has said anything
		for _, folder := range w.suffixes(keys.PairsPrefix(c.To)) {
			w.delete(keys.PairKey(folder, c.To))
		}
	}
	if !c.Placed || c.Unchanged || c.Provisional && !isDocument(c.To) || !c.Strict && !w.anyProvisional() {
		return false, false
	}
	from, to := w.folderOf(c.From), w.folderOf(c.To)
	withheld := withheldOutside(nil)
	if from != nil {
		withheld = withheldOutside(folderID(from.name))
	}
	for _, left := range slices.Concat(w.foldersLeftBehind(from, to), w.takenAlong(c, from, to)) {
		if heard == repeated && w.has(keys.PairKey(left.name, c.To)) {
			isAsked = true
			continue
		}
		for _, paths := range w.revocationsOf(left, c) {
			changed = w.restrict(parentKey(c.To), provisional.With(withheld, paths)) || changed
			isAsked = c.Strict
		}
	}
	return changed, isAsked
}

// revocationsOf returns the paths by which a folder's revocations withhold a copy's new id.
func (w *writer) revocationsOf(f *folder, c *picketv1.CopyRestrictions) (all []provisional.Paths) {
	var question provisional.Paths
	if c.Provisional {
		question = questionOf(c)
	}
	if c.Strict && w.hasPins(f) && (w.isFiledAway(f) || w.admitsRevoked(c.To, f)) {
		all = append(all, question.Then(provisional.Hop{Giver: f.name, Taker: c.To, Kind: wire.Hop_KIND_REVOKED_FOLDER}))
		w.tx.Closes(keys.PairKey(f.name, c.To))
	}
	for _, s := range w.provisionalSlots(f.name) {
		for _, r := range s.provisional {
			if !s.fact.Restricts() && (r.Kind == wire.Restriction_KIND_REVOCATION || s.isClosedFurtherBy(r)) {
				all = append(all, provisional.Paths(r.Paths).Along(question).Then(provisional.Sure(f.name, c.To)))
			}
		}
	}
	return all
}

// admitsRevoked reports whether a new id's folders let in a viewer that is revoked from another folder. If they don't, nobody
// need be asked: the departure keeps that viewer out, whatever is granted later. Up to protocol 8 any revoked viewer counts.
func (w *writer) admitsRevoked(object string, left *folder) bool {
	if w.tx.Protocol() < wire.MendsProtocol {
		return len(w.revokedFrom(left).viewers) > 0
	}
	return slices.ContainsFunc(w.audiencesOf(w.folderOf(object)), func(readers *audience) bool { return len(w.regainersOf(left, readers).each) > 0 })
}

// takenAlong returns a folder with a revoked viewer if it has itself moved below one that was not above it before.
// Its revocation goes with it, but doesn't keep that viewer from the grants of the folder that it has entered.
func (w *writer) takenAlong(c *picketv1.CopyRestrictions, from, to *folder) []*folder {
	if !c.Strict || isDocument(c.From) {
		return nil
	}
	moved := w.tree.folder(folderID(c.From))
	if !w.hasPins(moved) || len(w.revokedFrom(moved).viewers) == 0 {
		return nil
	}
	wasAbove := map[string]bool{}
	for f := range w.tree.chain(from) {
		for _, later := range w.reach(f.name) {
			wasAbove[later.name] = wasAbove[later.name] || later.link == exactLink
		}
	}
	for f := range w.tree.chain(to) {
		if !wasAbove[f.name] {
			return []*folder{moved}
		}
	}
	return nil
}

// foldersLeftBehind returns the folders at and above one place that are not above another, under any exact name.
func (w *writer) foldersLeftBehind(from, to *folder) (left []*folder) {
	above := map[string]bool{}
	for f := range w.tree.chain(to) {
		above[f.name] = true
	}
	for f := range w.tree.chain(from) {
		if slices.ContainsFunc(w.reach(f.name), func(p place) bool { return p.link == exactLink && above[p.name] }) {
			break
		}
		left = append(left, f)
	}
	return left
}

// pathsFrom returns the paths of what an old id passes to a place that only questions lead to.
func (p place) pathsFrom(old string) provisional.Paths {
	if slices.ContainsFunc(p.paths, func(path *wire.Path) bool { return path.Hops[len(path.Hops)-1].Taker != p.name }) {
		return p.paths.Then(provisional.Sure(old, p.name))
	}
	return p.paths
}

// forwardProvisionally repeats a restriction or a revocation at a place that only questions lead to.
func (w *writer) forwardProvisionally(s *slot, e edit, to place, target string) (changed bool) {
	r := revocation()
	if s.fact.Restricts() {
		r = restrictionOf(s.fact.Relation, e.target)
	}
	if s.fact.Relation == keys.Level {
		target = ""
	}
	return w.restrict(keys.FactKey(to.name, s.fact.Relation, target), provisional.With(r, to.pathsFrom(s.fact.Name())))
}

// takesProvisionally reports whether a change to an old id's parent only closes a place, under its questions.
// A person's placement follows an exact link as it is.
func (p place) takesProvisionally(e edit) bool {
	return len(p.paths) > 0 && (!e.present || !e.byHand() || p.link != exactLink)
}

// forwardParentProvisionally is forwardProvisionally for a change to where an old id lies.
func (w *writer) forwardParentProvisionally(before, after *slot, e edit, to place) (changed bool) {
	paths, isMoved := to.pathsFrom(after.fact.Name()), e.byHand() || !after.sameFact(before)
	switch {
	case e.present && isMoved && (to.link != mergedLink || w.exposes(w.load(parentKey(to.name)), after.fact.Name(), e.target)):
		changed = w.restrict(parentKey(to.name), provisional.With(withheldOutside(e.target), paths))
	case !e.present && !e.missing && !after.present && isMoved:
		return w.restrict(parentKey(to.name), provisional.With(withheldOutside(nil), paths))
	}
	changed = e.present && w.keepEndsOf(to.name, w.tree.folder(e.target), paths, e.source) || changed
	return e.present && w.restrictAsIfIn(to.name, w.tree.folder(e.target), paths) || changed
}
