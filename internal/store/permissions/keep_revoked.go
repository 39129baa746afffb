package permissions

import (
	"bytes"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/keys"
)

// A revocation on a folder, of a viewer or of its parent, keeps somebody from what is in it. Text that leaves the folder
// for another id keeps that as a wall, against only those whom its new place would give it back to.

// leftPrefix, an id and a folder say that the id has text which has been in that folder, when that had a pin.
// The value is the folder that it lay in directly. A later move may give back what the first did not.
// The digit is the format's version.
const leftPrefix = "q1"

// mostMembersWalled bounds the walls that stand for one against a whole group.
const mostMembersWalled = 32

// pinnedFolders returns those with a pin among a folder, the ones above it, and the ones that any of them was taken out of.
func (w *writer) pinnedFolders(in *folder) (names []string) {
	seen := map[*folder]bool{}
	for queue := []*folder{in}; len(queue) > 0; queue = queue[1:] {
		for f := range w.tree.chain(queue[0]) {
			if !seen[f] && !w.noPins && w.hasPrefix(keys.PinKey(keys.FactPrefix(f.name))) {
				names = append(names, f.name)
				for _, id := range w.revokedParents(f.name) {
					queue = append(queue, w.tree.folder(id))
				}
			}
			seen[f] = true
		}
	}
	return names
}

// revokedParents returns the folders that one has been taken out of. Nil stands for one that nothing names any more.
func (w *writer) revokedParents(name string) (ids [][]byte) {
	s := w.load(keys.FactKey(name, keys.Parent, ""))
	if !s.pin.GetClosed() && !s.has(keys.ByHand) {
		return nil
	}
	for _, request := range s.pin.GetWishes() {
		if len(request.Target) > 0 && !request.Restricts && request != s.guess() && !bytes.Equal(request.Target, s.target) {
			ids = append(ids, request.Target)
		}
	}
	switch directory := path.Dir(string(folderID(name))); {
	case s.grants() || !s.pin.GetClosed():
		return ids
	case s.wallsOnly:
		return append(ids, s.target)
	case len(ids) > 0:
		return ids
	case w.known("folder:" + directory):
		return [][]byte{[]byte(directory)}
	}
	return [][]byte{nil}
}

func folderID(name string) []byte { return []byte(strings.TrimPrefix(name, "folder:")) }

// noteLeft records that an object has left a folder with a pin, unless its place is inside that.
func (w *writer) noteLeft(object, origin string, lay []byte) (isOutside bool) {
	for f := range w.tree.chain(w.folderOf(object)) {
		if f.name == origin {
			return false
		}
	}
	if earlier, ok := w.get(indexKey(leftPrefix, object, origin)); ok && !bytes.Equal(earlier, lay) {
		lay = folderID(origin)
	}
	if object != origin {
		w.setDerived(leftPrefix, object, origin, lay)
	}
	return object != origin
}

// keepRevocations is for a new id that is in its folder.
func (w *writer) keepRevocations(r restrictions, to, source string) (changed bool) {
	left, in := map[string][]byte{}, w.folderOf(to)
	if prefix := indexKey(leftPrefix, r.name, ""); w.isUsed(keys.Derived.Key(leftPrefix)) {
		w.scan(prefix, func(key, lay []byte) { left[string(key[len(prefix):])] = bytes.Clone(lay) })
	}
	for _, origin := range w.pinnedFolders(r.folder) {
		left[origin] = folderID(r.folder.name)
	}
	origins, readers := slices.Sorted(maps.Keys(left)), []string(nil)
	if len(origins) > 0 {
		readers = w.readersOf(w.restrictionsOf(to).own)
	}
	for _, origin := range origins {
		walled := w.exitOf(r.name, origin).Walled
		if len(walled) > 0 && w.isBackIn(origin, in) {
			walled = slices.DeleteFunc(walled, func(principal string) bool {
				return w.isKeptOut(principal, readers) && w.dropStandIn(to, principal)
			})
		}
		if !w.noteLeft(to, origin, left[origin]) {
			continue
		}
		e := exit{id: to, origin: origin, Had: slices.Concat(w.readersOf(r.own), w.viewers(left[origin])), Walled: walled}
		changed = w.wallRegainers(&e, e.Had, readers, source) || changed
		w.saveExit(e, readers)
	}
	return changed
}

// wallRegainers walls an id off from those who were revoked from its origin, and whom some readers let in and others did not.
func (w *writer) wallRegainers(e *exit, had, readers []string, source string) (changed bool) {
	gained, in := w.keptOutOf(readers, had), w.folderOf(e.id)
	if len(gained) == 0 {
		return false
	}
	fromOutside := w.withoutOwnViewers(gained, e.origin, in)
	wall := func(revoked string, had, grants []string) {
		if isGroup(revoked) {
			grants = fromOutside
		}
		for _, principal := range w.regainers(revoked, had, grants) {
			e.Walled = append(e.Walled, principal)
			if w.countWall(e.id); w.err == nil && !w.isWalled(in, principal) {
				changed = changed || !w.has(keys.FactKey(e.id, keys.Blocked, principal))
				w.keepWall(e.id, principal, e.origin, source)
			}
		}
	}
	revoked := w.revokedFrom(e.origin, fromOutside)
	for _, viewer := range revoked.viewers {
		wall(viewer, had, gained)
	}
	// A feed may have moved the folder's own rows to its new name already.
	lay, _ := w.get(indexKey(leftPrefix, e.id, e.origin))
	own := slices.Concat(w.endedGrants(e.origin), w.endedGrants("folder:"+string(lay)))
	for _, viewer := range revoked.above {
		wall(viewer, had, slices.Concat(fromOutside, w.keptOutOf(gained, own)))
	}
	for _, viewer := range revoked.onceAbove {
		wall(viewer, slices.Concat(had, own), gained)
	}
	return changed
}

// keptOutOf returns the principals that have none of some viewers' grants.
func (w *writer) keptOutOf(principals, viewers []string) []string {
	return slices.DeleteFunc(slices.Clone(principals), func(principal string) bool { return !w.isKeptOut(principal, viewers) })
}

// isBackIn reports whether a folder's revocations hold in a place by themselves.
func (w *writer) isBackIn(origin string, in *folder) bool {
	return w.laterName(origin, in) != nil || slices.Contains(w.pinnedFolders(in), origin)
}

// dropStandIn removes an object's wall if it only stands for the revocations of folders that the object is back in.
func (w *writer) dropStandIn(object, principal string) (isGone bool) {
	in, before := w.folderOf(object), w.load(keys.FactKey(object, keys.Blocked, principal))
	seen := map[string]bool{object: true}
	for queue := []*slot{before}; len(queue) > 0; queue = queue[1:] {
		if len(queue[0].others(keys.Kept)) > 0 || len(queue[0].pin.GetKeptFrom()) == 0 {
			return !before.present
		}
		for _, origin := range queue[0].pin.KeptFrom {
			standsIn := slices.Contains(w.exitOf(w.copying.From, origin).Walled, principal) && w.isBackIn(origin, in)
			if !standsIn && !seen[origin] { // it may be a folder that left with the object, and kept the wall for it
				seen[origin], queue = true, append(queue, w.load(keys.FactKey(origin, keys.Blocked, principal)))
			}
		}
	}
	after := before.clone()
	after.remove()
	after.pin = nil
	w.noteFormer(before, after)
	w.store(before, after)
	return true
}

// readersOf returns the viewers that an object's slots give it, or will once its file has text.
func (w *writer) readersOf(own []*slot) (readers []string) {
	for _, s := range own {
		switch {
		case s.fact.Relation == keys.Viewer && s.present:
			readers = append(readers, string(s.fact.Target))
		case s.fact.Relation == keys.Parent && (s.grants() || s.mirrorMayGrant()):
			readers = append(readers, w.viewers(s.target)...)
		}
	}
	return readers
}

// withoutOwnViewers leaves out the readers that a place has from within a folder, if it lies in that under a later name.
// They are often a part of a revoked group, and their rows may have left the old name.
func (w *writer) withoutOwnViewers(readers []string, origin string, in *folder) []string {
	f := w.laterName(origin, in)
	if f == nil {
		return readers
	}
	above := w.readersOf([]*slot{w.load(keys.FactKey(f.name, keys.Parent, ""))})
	return slices.DeleteFunc(slices.Clone(readers), func(reader string) bool {
		return w.isKeptOut(reader, above) && !w.bypassesParent(origin, f, reader)
	})
}

// bypassesParent reports whether a viewer of a folder's later name is one that it could have had only from its revoked parent.
// Unless the name ends alike, nobody can tell that from another folder, into which it was emptied.
func (w *writer) bypassesParent(origin string, later *folder, viewer string) bool {
	if endAlike(origin, later.name) || !w.has(keys.FactKey(later.name, keys.Viewer, viewer)) || len(w.revokedParents(later.name)) == 0 ||
		w.has(keys.FactKey(origin, keys.Viewer, viewer)) || w.has(indexKey(endedPrefix, origin, viewer)) {
		return false
	}
	revoked := w.revokedFrom(origin, nil)
	return slices.ContainsFunc(slices.Concat(revoked.above, revoked.onceAbove), func(principal string) bool {
		return principal == viewer || isGroup(principal) && !w.isKeptOut(principal, []string{viewer})
	})
}

func endAlike(a, b string) bool {
	return path.Base(string(folderID(a))) == path.Base(string(folderID(b)))
}

// laterName returns the folder at or above a place that is the origin, under any of its names, or nil.
// If it was divided, and one part has kept the end of its name, the others are not it.
func (w *writer) laterName(origin string, in *folder) *folder {
	names := w.reach(origin)
	var namesakes []string
	for _, next := range w.linksFrom(origin) {
		if endAlike(next.name, origin) {
			namesakes = append(namesakes, next.name)
		}
	}
	if len(namesakes) > 0 {
		names = w.reach(namesakes...)
	}
	for f := range w.tree.chain(in) {
		if slices.ContainsFunc(names, func(p place) bool { return p.name == f.name }) {
			return f
		}
	}
	return nil
}

// revocations are the users and groups that a folder has been taken from.
type revocations struct {
	viewers []string
	// above are the viewers of its revoked parents. onceAbove were, and a feed may have moved their rows to a new name.
	above, onceAbove []string
}

// revokedFrom takes the suspects for the viewers of a parent that isn't known.
func (w *writer) revokedFrom(name string, suspects []string) (r revocations) {
	for _, viewer := range w.suffixes(keys.PinKey(keys.FactKey(name, keys.Viewer, ""))) {
		if s := w.load(keys.FactKey(name, keys.Viewer, viewer)); s.pin.GetClosed() && !s.present {
			r.viewers = append(r.viewers, viewer)
		}
	}
	var queue []string
	for _, id := range w.revokedParents(name) {
		if id == nil {
			r.above = append(r.above, suspects...)
		} else {
			r.above, queue = append(r.above, w.viewers(id)...), append(queue, "folder:"+string(id))
		}
	}
	for seen := map[string]bool{name: true}; len(queue) > 0; queue = queue[1:] {
		switch at := queue[0]; {
		case seen[at] || slices.Contains(r.above, at):
		case isPrincipal(at):
			r.onceAbove = append(r.onceAbove, at)
		default:
			queue = slices.Concat(queue, w.targets(at, keys.Viewer), w.endedGrants(at))
			if parent := w.load(keys.FactKey(at, keys.Parent, "")); parent.grants() {
				queue = append(queue, "folder:"+string(parent.target))
			}
		}
		seen[queue[0]] = true
	}
	return r
}

// endedPrefix, a folder and a viewer or parent say that the folder has lost that, at a time when some folder had a pin.
const endedPrefix = "q2"

// noteEnded follows a change to a fact.
func (w *writer) noteEnded(before, after *slot) {
	if w.protocol3 || before.fact.Bucket != keys.Folders || !before.grants() || before.fact.Restricts() || after.sameFact(before) ||
		!w.isUsed(keys.PinKey(keys.Folders.Key(""))) {
		return
	}
	lost := string(before.fact.Target)
	if before.fact.Relation == keys.Parent {
		lost = "folder:" + lost
	}
	w.setDerived(endedPrefix, before.fact.Name(), lost, nil)
}

func (w *writer) endedGrants(name string) []string {
	return w.suffixes(indexKey(endedPrefix, name, ""))
}

// A memberCache is what a command has learned of groups' members since it last changed any.
type memberCache struct {
	// byGroup is nil until it is needed.
	byGroup map[string][]string
	// regainers is by the arguments of that function, which the files of a folder have in common.
	regainers map[string][]string
}

// regainers returns a principal, or else the groups and users within it, that some grants let in and others did not.
func (w *writer) regainers(principal string, had, grants []string) []string {
	if !isGroup(principal) {
		return w.findRegainers(principal, had, grants)
	}
	if w.members.regainers == nil {
		w.members.regainers = map[string][]string{}
	}
	key := fmt.Sprintf("%q%q%q", principal, had, grants)
	if _, ok := w.members.regainers[key]; !ok {
		w.members.regainers[key] = w.findRegainers(principal, had, grants)
	}
	return w.members.regainers[key]
}

func (w *writer) findRegainers(principal string, had, grants []string) (found []string) {
	seen := map[string]bool{}
	for queue := []string{principal}; len(queue) > 0 && len(grants) > 0; queue = queue[1:] {
		switch name := queue[0]; {
		case seen[name] || !w.isKeptOut(name, had):
		case !w.isKeptOut(name, grants):
			if found = append(found, name); len(found) > mostMembersWalled {
				return []string{principal}
			}
		case isGroup(name):
			queue = append(queue, w.membersOf(name)...)
		}
		seen[queue[0]] = true
	}
	return found
}

// membersOf returns those that have a group's grants. Memberships are stored by their member, so the first call reads them all.
func (w *writer) membersOf(group string) []string {
	if w.members.byGroup == nil {
		w.members.byGroup = map[string][]string{}
		w.scan(keys.Principals.Key(""), func(key, value []byte) {
			if fact := w.parse(key, value); fact.Relation == keys.MemberOf && !fact.WallsOnly {
				w.members.byGroup[string(fact.Target)] = append(w.members.byGroup[string(fact.Target)], fact.Name())
			}
		})
	}
	return w.members.byGroup[group]
}
