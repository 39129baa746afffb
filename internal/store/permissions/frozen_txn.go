package permissions

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// A frozenTxn sees every key that a command changes, whichever rule changes it. When the command ends, it tells the heads
// of what has changed at their folders (frozen_heads.go), and deletes the frozen records that nothing names any more.
// It is nil under the protocols before wire.MendsProtocol.
type frozenTxn struct {
	store.Txn
	k *records
	// isRaw is set while keys are stored as they are given. A restore brings the store's own bookkeeping with those.
	isRaw bool
	// viewers has, by folder, those whose grant, end or pin has changed. members has those whose memberships have.
	viewers map[string]map[string]bool
	members map[string]bool
	// hasRegrouped says that a group is among those.
	hasRegrouped bool
	// unnamed has the records that may have lost their last name, or never got one.
	unnamed map[string]bool
}

// namersPrefix, a frozen record's name and a key say that the key's value names the record. A departure's objects are under
// bearerPrefix instead. The keys are in the bucket keys.Derived, and the digit is the format's version.
const namersPrefix = "NamedBy1/"

// leavingKeys begin the keys that hold a wire.Leaving.
var leavingKeys = [][]byte{keys.Derived.Key(leavingPrefix), keys.Derived.Key(copiedPrefix), keys.Derived.Key(suspectedPrefix), keys.WaitingKeys}

// withFrozen runs a command's step, with a frozenTxn if the protocol has them.
func withFrozen(tx store.Txn, isRaw bool, step func(store.Txn, *frozenTxn) error) error {
	if tx.Protocol() < wire.MendsProtocol {
		return step(tx, nil)
	}
	t := &frozenTxn{Txn: tx, k: &records{tx: tx}, isRaw: isRaw}
	if err := step(t, t); err != nil {
		return err
	}
	t.tellHeads()
	t.free()
	return t.k.err
}

func (t *frozenTxn) Set(key, value []byte) error {
	t.note(key, value, true)
	return t.Txn.Set(key, value)
}

func (t *frozenTxn) Delete(key []byte) error {
	t.note(key, nil, false)
	return t.Txn.Delete(key)
}

func (t *frozenTxn) note(key, value []byte, isPresent bool) {
	if keys.BucketOf(key) != keys.Derived && !bytes.HasPrefix(key, keys.AllFrozenPrefix) {
		t.noteFact(key)
		return
	}
	if t.isRaw {
		return
	}
	if bytes.HasPrefix(key, bearerKeys) {
		departure, _, _ := parseIndexKey(bearerPrefix, key)
		put(&t.unnamed, departure, !isPresent)
	} else if holdsNames(key) {
		t.followNames(key, value, isPresent)
	}
}

// noteFact takes the key of a fact, of its pin or of its provisional restrictions, and passes over any other.
func (t *frozenTxn) noteFact(key []byte) {
	if keys.BucketOf(key) == keys.Pinned {
		key = keys.Name(key)
	}
	key, _ = keys.CutProvisionalKey(key)
	if len(key) < 2 || keys.BucketOf(key) != keys.Folders && keys.BucketOf(key) != keys.Principals {
		return
	}
	switch fact, _ := keys.ParseFact(key, nil); fact.Relation {
	case keys.Viewer, keys.ViewerEnd:
		memo(&t.viewers, fact.Name(), func() map[string]bool { return map[string]bool{} })[string(fact.Target)] = true
	case keys.MemberOf, keys.MemberEnd:
		put(&t.members, fact.Name(), true)
		t.hasRegrouped = t.hasRegrouped || isGroup(fact.Name())
	default:
	}
}

func holdsNames(key []byte) bool {
	isUnder := func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) }
	return isUnder(keys.AllFrozenPrefix) || isUnder(headKeys) || slices.ContainsFunc(leavingKeys, isUnder)
}

// namesIn returns the frozen records that the value of such a key needs.
func (t *frozenTxn) namesIn(key, value []byte) (names []string) {
	switch {
	case bytes.HasPrefix(key, keys.AllFrozenPrefix):
		record := t.k.decodeFrozen(key, value)
		names = slices.Concat(record.Departure.GetExclusions(), record.Departure.GetViewers(), []string{record.Rules.GetBase()})
	case bytes.HasPrefix(key, headKeys):
		var head wire.FrozenHead
		t.k.fail(head.UnmarshalVT(value))
		names = []string{head.Viewers, head.Revocations}
		for _, ends := range head.Ends {
			names = append(names, ends.Rules)
		}
	default:
		var leaving wire.Leaving
		t.k.fail(leaving.UnmarshalVT(value))
		for _, covered := range leaving.Covered {
			names = append(names, covered.Rules)
		}
		for _, draft := range leaving.Drafts {
			names = slices.Concat(names, draft.Departure.GetExclusions(), draft.Departure.GetViewers())
		}
	}
	return nameSet(names)
}

// followNames comes before a key gets a value.
func (t *frozenTxn) followNames(key, value []byte, isPresent bool) {
	old, existed := t.k.get(key)
	if isPresent && !existed && bytes.HasPrefix(key, keys.AllFrozenPrefix) {
		put(&t.unnamed, t.k.parse(key, nil).Name(), true)
	}
	before, after := t.namesIn(key, old), t.namesIn(key, value)
	for _, name := range before {
		if _, isKept := slices.BinarySearch(after, name); !isKept {
			t.k.delete(indexKey(namersPrefix, name, string(key)))
			put(&t.unnamed, name, true)
		}
	}
	for _, name := range after {
		if _, isOld := slices.BinarySearch(before, name); !isOld {
			t.k.set(indexKey(namersPrefix, name, string(key)), nil)
			put(&t.unnamed, name, false)
		}
	}
}

// free deletes the records that nothing names, and then those that only they named.
func (t *frozenTxn) free() {
	for len(t.unnamed) > 0 && t.k.err == nil {
		round := t.unnamed
		t.unnamed = nil
		for _, name := range slices.Sorted(maps.Keys(round)) {
			if round[name] && !t.k.hasPrefix(indexKey(namersPrefix, name, "")) && !t.k.hasPrefix(indexKey(bearerPrefix, name, "")) {
				t.deleteRecord(name)
			}
		}
	}
}

func (t *frozenTxn) deleteRecord(name string) {
	key := keys.FrozenKey(name)
	value, _ := t.k.get(key)
	record := t.k.decodeFrozen(key, value)
	if !record.Tracked {
		return
	}
	if holder := record.Rules.GetHolder(); holder != "" {
		t.k.delete(indexKey(holderPrefix, holder, name))
		t.k.delete(indexKey(listedPrefix, name, ""))
	}
	t.k.fail(t.Delete(key))
}

// tellHeads lists the command's changes for the heads that they outdate.
func (t *frozenTxn) tellHeads() {
	for _, folder := range slices.Sorted(maps.Keys(t.viewers)) {
		t.tellHead(folder, viewerChange, slices.Sorted(maps.Keys(t.viewers[folder]))...)
	}
	if len(t.members) == 0 || !t.k.hasPrefix(watchKeys) {
		return
	}
	for _, member := range slices.Sorted(maps.Keys(t.members)) {
		prefix := indexKey(watchPrefix, member, "")
		switch watchers := t.k.count(prefix, mostWatchersTold+1); {
		case watchers > mostWatchersTold:
			t.k.set(eraKey, binary.AppendUvarint(nil, t.k.era()+1))
		case watchers > 0:
			for _, folder := range t.k.suffixes(prefix) {
				t.tellHead(folder, memberChange, member)
				if !t.isRaw { // the head watches again when it has read the change
					t.k.delete(indexKey(watchPrefix, member, folder))
				}
			}
		}
	}
}

// tellHead leaves a head stale after raw keys. If they are a restore's, the next may bring a head that knows of them.
func (t *frozenTxn) tellHead(folder, kind string, principals ...string) {
	head := t.k.readHead(folder)
	switch {
	case head == nil || head.Stale:
	case t.isRaw:
		head.Stale = true
		t.k.saveHead(folder, head)
	default:
		for _, principal := range principals {
			t.k.set(append(changesPrefix(folder, head), kind+principal...), nil)
		}
	}
}
