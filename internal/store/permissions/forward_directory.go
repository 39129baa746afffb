package permissions

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"

	"golang.org/x/text/unicode/norm"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// A directory ignores the case of a name, and rules don't. So a user may have other spellings, each of which is
// linked both ways with the name that the directory uses, and with no other.

// spellingPrefix and two names, in the bucket keys.Derived, say that they are one user's.
// The value is not empty if the first is the directory's.
const spellingPrefix = "s"

// A directoryRecord is what the store reads of a user or group that package scim keeps.
type directoryRecord struct {
	Names    []string `json:"names"`
	Spelling string   `json:"spelling"`
}

// directoryNames returns the names of the user or group that has, or last had, a name in the directory.
func (w *writer) directoryNames(name string) []string { return w.directoryRecord(name).Names }

func (w *writer) directoryRecord(name string) directoryRecord {
	if !w.isUsed(keys.Directory.Key("")) {
		return directoryRecord{}
	}
	id, ok := w.get(keys.DirectoryHolderKey(name))
	if !ok {
		return directoryRecord{}
	}
	if last, ok := w.get(keys.DirectoryLeaverKey(string(id))); ok {
		if holder, _ := w.get(keys.DirectoryHolderKey(string(last))); !bytes.Equal(holder, id) {
			return directoryRecord{} // a newcomer has it
		}
		return directoryRecord{Names: []string{string(last)}}
	}
	var record directoryRecord
	if encoded, ok := w.get(keys.DirectoryRecordKey(string(id))); ok && json.Unmarshal(encoded, &record) != nil {
		return directoryRecord{} // a damaged record must not hold up a revocation
	}
	if isGroup(name) && !slices.Contains(record.Names, name) {
		return directoryRecord{}
	}
	return record
}

func (w *writer) spellings(name string) []string {
	if !isUser(name) || !w.isUsed(keys.Derived.Key(spellingPrefix)) {
		return nil
	}
	return w.suffixes(indexKey(spellingPrefix, name, ""))
}

// findSpelling links a name that a rule uses to the directory's user, if it differs from theirs only in case or Unicode form.
func (w *writer) findSpelling(name string) (changed bool) {
	if !isUser(name) || !w.isUsed(keys.Directory.Key("")) || w.links.looked[name] {
		return false
	}
	put(&w.links.looked, name, true)
	names := w.directoryNames(name)
	if len(names) == 0 {
		other, _ := w.get(keys.DirectoryFormKey(name))
		names = w.directoryNames(cmp.Or(string(other), keys.PlainForm(name)))
	}
	if composed := norm.NFKC.String(name); len(names) == 0 && composed != name { // release 0.1.2 stored no forms
		names = w.directoryNames(composed)
	}
	return len(names) > 0 && names[0] != name && len(w.spellings(name)) == 0 && w.linkSpelling(name, names[0])
}

// linkSpelling closes each of the two names as far as the other is. An old name is no spelling: it has its own links.
func (w *writer) linkSpelling(spelling, name string) (changed bool) {
	if w.has(indexKey(spellingPrefix, name, spelling)) || len(w.linksFrom(spelling)) > 0 {
		return false
	}
	w.joinSpellings(spelling, name)
	ofSpelling, ofName := w.restrictionsToShare(spelling), w.restrictionsToShare(name)
	changed = w.carry(ofSpelling, name, keys.DirectorySource)
	changed = w.carry(ofName, spelling, keys.DirectorySource) || changed
	if w.load(keys.FactKey(name, keys.Suspended, "")).has(keys.DirectorySource) {
		changed = w.suspendSpellings(name, true) || changed
	}
	return changed
}

func (w *writer) joinSpellings(spelling, name string) {
	w.unlinkSpellings(spelling)
	w.setDerived(spellingPrefix, name, spelling, []byte{1})
	w.setDerived(spellingPrefix, spelling, name, nil)
	w.set(oldNameKey(spelling), nil)
	w.set(oldNameKey(name), nil)
}

// restrictionsToShare leaves out the directory's own suspension, which is for suspendSpellings.
func (w *writer) restrictionsToShare(name string) restrictions {
	r := w.restrictionsOf(name)
	r.own = slices.DeleteFunc(r.own, isSuspendedByDirectoryAlone)
	return r
}

func isSuspendedByDirectoryAlone(s *slot) bool {
	return s.fact.Relation == keys.Suspended && s.present && len(s.others(keys.DirectorySource)) == 0
}

func (w *writer) unlinkSpellings(name string) {
	for _, other := range w.spellings(name) {
		w.delete(indexKey(spellingPrefix, name, other))
		w.delete(indexKey(spellingPrefix, other, name))
	}
}

// suspendSpellings suspends or resumes a user's other spellings as the directory does, so that it can undo that.
func (w *writer) suspendSpellings(name string, suspended bool) (changed bool) {
	defer func(was bool) { w.links.repeating = was }(w.links.repeating)
	w.links.repeating = true
	for _, spelling := range w.spellings(name) {
		if isDirectorys, _ := w.get(indexKey(spellingPrefix, name, spelling)); len(isDirectorys) == 0 {
			continue
		}
		change := &picketv1.PermissionChange{Source: keys.DirectorySource, Change: &picketv1.PermissionChange_Resume{Resume: spelling}}
		if suspended {
			change.Change = &picketv1.PermissionChange_Suspend{Suspend: spelling}
		}
		w.mark(spelling)
		changed = w.apply(change) || changed
	}
	return changed
}

// clearancePrefix and a user, in the bucket keys.Derived, hold the clearance that a person last set. A renamed user's
// clearance stays with the old name, so setting a lower one under the new name lowers nothing, and leaves no pin.
const clearancePrefix = "l"

func (w *writer) noteClearance(user string, level int) {
	if len(w.directoryNames(user)) > 0 {
		w.set(indexKey(clearancePrefix, user, ""), []byte{byte(level)})
	}
}

// carryClearance keeps a user who returns to a name from getting back more than a person has left them.
func (w *writer) carryClearance(from, to string) (changed bool) {
	set, ok := w.get(indexKey(clearancePrefix, from, ""))
	if !ok {
		return false
	}
	level := max(set[0], w.single(from, keys.Level).Level())
	w.set(indexKey(clearancePrefix, to, ""), []byte{level})
	return w.links.reused[to] && w.lowerClearance(to, int(level), false)
}

// carryRevokedMembers takes out of a group whoever was revoked from a name that it is about to be nested in.
// The ends of that name's members follow too.
func (w *writer) carryRevokedMembers(name, group, source string) (changed bool) {
	for _, s := range w.pinnedGrants(name) {
		if s.fact.Relation != keys.MemberOf || s.grants() || !s.closedTo(source) {
			continue
		}
		before := w.load(keys.FactKey(s.fact.Name(), keys.MemberOf, group))
		after := before.clone()
		if w.carryRevocationOf(s, after); before.has(source) {
			after.deferEdit(edit{source: source, present: true}, pinned) // a directory never sends a row again
		}
		changed = w.saveCarried(before, after, source) || changed
	}
	for _, s := range w.endsAgainst(keys.MemberEnd, name) {
		changed = w.carrySlot(s, w.load(keys.FactKey(s.fact.Name(), keys.MemberEnd, group)), exactLink, source) || changed
	}
	return changed
}
