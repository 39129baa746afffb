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
	for _, origin := range slices.Sorted(maps.Keys(left)) {
		if !w.noteLeft(to, origin, left[origin]) {
			continue
		}
		had := slices.Concat(w.readersOf(r.own), w.viewers(left[origin]))
		gained := slices.DeleteFunc(w.readersOf(w.restrictionsOf(to).own), func(reader string) bool { return !w.isKeptOut(reader, had) })
		if len(gained) == 0 {
			continue
		}
		fromOutside := w.withoutOwnViewers(gained, origin, in)
		for _, revoked := range w.revokedFrom(origin, fromOutside) {
			grants := gained
			if isGroup(revoked) {
				grants = fromOutside
			}
			for _, principal := range w.regainers(revoked, had, grants) {
				if w.countWall(to); w.err == nil && !w.isWalled(in, principal) {
					changed = changed || !w.has(keys.FactKey(to, keys.Blocked, principal))
					w.keepWall(to, principal, origin, source)
				}
			}
		}
	}
	return changed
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
	names := w.reach(origin)
	for f := range w.tree.chain(in) {
		if slices.ContainsFunc(names, func(p place) bool { return p.name == f.name }) {
			above := w.readersOf([]*slot{w.load(keys.FactKey(f.name, keys.Parent, ""))})
			return slices.DeleteFunc(above, func(reader string) bool { return !slices.Contains(readers, reader) })
		}
	}
	return readers
}

// revokedFrom returns the users and groups that a folder has been taken from. If that isn't known, it is all of the suspects.
func (w *writer) revokedFrom(name string, suspects []string) (principals []string) {
	for _, viewer := range w.suffixes(keys.PinKey(keys.FactKey(name, keys.Viewer, ""))) {
		if s := w.load(keys.FactKey(name, keys.Viewer, viewer)); s.pin.GetClosed() && !s.present {
			principals = append(principals, viewer)
		}
	}
	for _, id := range w.revokedParents(name) {
		if principals = append(principals, w.viewers(id)...); id == nil {
			principals = append(principals, suspects...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(principals)))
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
