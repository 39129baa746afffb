package permissions

import (
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store"
)

// Release 0.1.2 linked at most one of a user's spellings, and only towards the directory's name. Nor did it nest a
// group's names in the next. Steps of the upgrade do both, so no caller's write waits for that or fails with it.

// namesUpgradedKey, in the bucket keys.Derived, holds the last name that a step has done, or everyName.
const namesUpgradedKey, everyName = "indexed names", "*"

// callsAStep is about how many keys a step reads and writes. It always finishes the name that it is at.
const callsAStep = 20_000

type countingTxn struct {
	store.Txn
	calls int
}

func (t *countingTxn) Get(key []byte) ([]byte, bool, error) {
	t.calls++
	return t.Txn.Get(key)
}

func (t *countingTxn) Set(key, value []byte) error {
	t.calls++
	return t.Txn.Set(key, value)
}

func upgradeNames(txn store.Txn) error {
	tx := &countingTxn{Txn: txn}
	k := newRecords(tx, nil)
	last, _ := k.get(keys.Derived.Key(namesUpgradedKey))
	if string(last) == everyName || !k.hasPrefix(keys.Directory.Key("")) {
		return k.err
	}
	w := &writer{
		records: k, req: &picketv1.WritePermissionsRequest{AllowUnknown: true}, mayLift: true, tree: newTree(k), walls: openIndexes(k),
		groups: map[string][]string{}, leavers: map[string]int{}, closings: map[string][]keys.Fact{}, shed: map[string]bool{},
	}
	reached := everyName
	for _, name := range w.namesToUpgrade() {
		if name <= string(last) {
			continue
		}
		if isUser(name) {
			w.upgradeSpelling(name)
		} else {
			w.nestInNextName(name)
		}
		if tx.calls > callsAStep {
			reached = name
			break
		}
	}
	w.set(keys.Derived.Key(namesUpgradedKey), []byte(reached))
	return w.err
}

// namesToUpgrade returns, in order, the users and groups that have links, and the users that differ from another only in case.
func (w *writer) namesToUpgrade() []string {
	names, byLowerCase := map[string]bool{}, map[string]string{}
	for _, id := range w.suffixes(keys.Seen.Key("user:")) {
		lower := strings.ToLower(id)
		if other, ok := byLowerCase[lower]; ok {
			names["user:"+id], names["user:"+other] = true, true
		}
		byLowerCase[lower] = id
	}
	w.scan(keys.Derived.Key(forwardPrefix), func(key, _ []byte) {
		if f, ok := ParseForward(key); ok && isPrincipal(f.From) {
			names[f.From] = true
		}
	})
	return slices.Sorted(maps.Keys(names))
}

func (w *writer) upgradeSpelling(name string) {
	for _, to := range w.linksFrom(name) {
		if record := w.directoryRecord(to.name); record.Spelling == name && slices.Contains(record.Names, to.name) {
			w.cutLinks(name)
			w.joinSpellings(name, to.name)
			// The link has carried the other way already, and a person may have lifted some of that since.
			w.carry(w.withoutCopies(w.restrictionsToShare(to.name), name), name, keys.DirectorySource)
			return
		}
	}
	if !w.suspension(name).has(keys.DirectorySource) { // or it is the name of a user who has left
		w.findSpelling(name)
	}
}

// withoutCopies leaves out the walls and the suspension that a spelling has already. The directory's name got copies
// of those, which count as made by hand. Carried back, they would keep a feed from ending its own.
func (w *writer) withoutCopies(r restrictions, spelling string) restrictions {
	r.own = slices.DeleteFunc(r.own, func(s *slot) bool {
		return s.fact.Relation == keys.Suspended && len(w.suspension(spelling).others(keys.DirectorySource)) > 0
	})
	r.against = slices.DeleteFunc(r.against, func(s *slot) bool {
		return s.fact.Relation == keys.Blocked && len(w.load(keys.FactKey(s.fact.Name(), keys.Blocked, spelling)).others(keys.Kept)) > 0
	})
	return r
}

// nestInNextName passes over a group's first name, which is nested in all the others.
func (w *writer) nestInNextName(group string) {
	names := w.directoryNames(group)
	if i := slices.Index(names, group); i > 0 && i+1 < len(names) {
		before := w.load(keys.FactKey(group, keys.MemberOf, names[i+1]))
		if after := before.clone(); !before.present {
			after.decideWallsOnly(edit{source: keys.DirectorySource, present: true})
			w.saveCarried(before, after, keys.DirectorySource)
		}
	}
}
