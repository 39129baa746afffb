package permissions

import (
	"bytes"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store"
)

// records is the store as one command sees it. After its first error it does nothing more.
type records struct {
	tx         store.Txn
	err        error
	seen       map[string]bool // names whose mark is known to be stored
	hasContent map[string]bool
	// noPins says that the store is known to hold none, as during a first load.
	noPins bool
	links  linkCache
	// hasProvisional is anyProvisional's.
	hasProvisional *bool
	// frozen is beneath tx, unless the entry is of an earlier protocol.
	frozen *frozenTxn
}

func newRecords(tx store.Txn, knownDocuments []string) *records {
	k := &records{tx: tx, seen: map[string]bool{}, hasContent: map[string]bool{}}
	for _, doc := range knownDocuments {
		k.hasContent["doc:"+doc] = true
	}
	return k
}

func (k *records) fail(err error) {
	if k.err == nil {
		k.err = err
	}
}

func (k *records) get(key []byte) (value []byte, ok bool) {
	if k.err == nil {
		value, ok, k.err = k.tx.Get(key)
	}
	return value, ok
}

func (k *records) has(key []byte) bool {
	_, ok := k.get(key)
	return ok
}

func (k *records) hasPrefix(prefix []byte) (ok bool) {
	if k.err == nil {
		ok, k.err = k.tx.HasPrefix(prefix)
	}
	return ok
}

// count returns how many keys are under a prefix, but stops at most.
func (k *records) count(prefix []byte, most int) (n int) {
	if k.err == nil {
		n, k.err = k.tx.Count(prefix, most)
	}
	return n
}

func (k *records) set(key, value []byte) {
	if k.err == nil {
		k.err = k.tx.Set(key, value)
	}
}

func (k *records) delete(key []byte) {
	if k.err == nil {
		k.err = k.tx.Delete(key)
	}
}

func (k *records) scan(prefix []byte, visit func(key, value []byte)) {
	if k.err == nil {
		k.fail(k.tx.Scan(prefix, visit))
	}
}

// suffixes returns the rest of each key under a prefix.
func (k *records) suffixes(prefix []byte) (found []string) {
	k.scan(prefix, func(key, _ []byte) { found = append(found, string(key[len(prefix):])) })
	return found
}

// targets returns the principals or groups that an object has in one relation.
func (k *records) targets(object string, relation keys.Relation) []string {
	return k.suffixes(keys.FactKey(object, relation, ""))
}

func (k *records) parse(key, value []byte) keys.Fact {
	fact, err := keys.ParseFact(key, value)
	k.fail(err)
	return fact
}

// single returns an object's parent or level. The fact has no target if there is none.
func (k *records) single(object string, relation keys.Relation) keys.Fact {
	key := keys.FactKey(object, relation, "")
	value, _ := k.get(key)
	return k.parse(key, value)
}

// ownLevel returns an object's level, leaving out any that is provisional.
func (k *records) ownLevel(object string) uint8 {
	if k.anyProvisional() {
		return uint8(k.load(keys.FactKey(object, keys.Level, "")).strength())
	}
	return k.single(object, keys.Level).Level()
}

// hasOwnWall reports whether an object has a wall against a principal that is not provisional.
func (k *records) hasOwnWall(object, principal string) bool {
	return k.hasOwn(keys.FactKey(object, keys.Blocked, principal))
}

// hasOwn reports whether a restriction is there, and is not provisional.
func (k *records) hasOwn(key []byte) bool {
	return k.has(key) && (!k.anyProvisional() || k.load(key).present)
}

// fewFacts have their pins read sooner than the store can say that it has none.
const fewFacts = 8

// prefetch reads the facts, pins and marks that the changes will need, which the transaction then remembers.
// In the order of their keys, that takes much less time than in the order of the changes.
func (k *records) prefetch(changes []*picketv1.PermissionChange) {
	facts, names := make([][]byte, 0, len(changes)), make([]string, 0, len(changes))
	for _, change := range changes {
		key, _, _ := factOf(change)
		facts = append(facts, key)
		for _, name := range []string{change.GetAdd().GetObject(), change.GetAdd().GetSubject()} {
			if name != "" && !isDocument(name) {
				names = append(names, name)
			}
		}
	}
	slices.SortFunc(facts, bytes.Compare)
	slices.Sort(names)
	names = slices.Compact(names)
	for _, key := range facts {
		k.get(key)
	}
	k.seen = make(map[string]bool, len(names))
	for _, name := range names {
		k.seen[name] = k.has(keys.Seen.Key(name))
	}
	k.noPins = len(facts) > fewFacts && !k.hasPrefix(keys.Pinned.Key(""))
	for _, key := range facts {
		k.getPin(key)
	}
}

func (k *records) getPin(factKey []byte) (value []byte, ok bool) {
	if k.noPins {
		return nil, false
	}
	return k.get(keys.PinKey(factKey))
}

// factOf returns the key that a change is about, and whether it wants a fact there. A parent, a level or an end has a target.
func factOf(change *picketv1.PermissionChange) (key, target []byte, present bool) {
	switch c := change.Change.(type) {
	case *picketv1.PermissionChange_Add:
		key, target = relationshipKey(c.Add)
		return key, target, true
	case *picketv1.PermissionChange_Remove:
		key, target = relationshipKey(c.Remove)
		return key, target, false
	case *picketv1.PermissionChange_SetLevel:
		level := c.SetLevel.GetLevel()
		return keys.FactKey(c.SetLevel.Object, keys.Level, ""), []byte{byte(level)}, level > 0
	case *picketv1.PermissionChange_Suspend:
		return keys.FactKey(c.Suspend, keys.Suspended, ""), nil, true
	default:
		return keys.FactKey(change.GetResume(), keys.Suspended, ""), nil, false
	}
}

func relationshipKey(r *picketv1.Relationship) (key, target []byte) {
	switch r.Relation {
	case "member", keys.MemberWalls:
		return keys.FactKey(r.Subject, keys.MemberOf, r.Object), nil
	case "parent", keys.ParentWalls:
		return keys.FactKey(r.Object, keys.Parent, ""), bytes.TrimPrefix([]byte(r.Subject), []byte("folder:"))
	case "viewer":
		return keys.FactKey(r.Object, keys.Viewer, r.Subject), nil
	case "requires":
		return keys.FactKey(r.Object, keys.Requires, r.Subject), nil
	case "inherit":
		return noInheritKey(r.Object), nil
	case keys.DepartureRelation:
		return keys.FactKey(r.Object, keys.Departure, r.Subject), nil
	case keys.ViewerUntil:
		return keys.FactKey(r.Object, keys.ViewerEnd, r.Subject), endValue(r)
	case keys.MemberUntil:
		return keys.FactKey(r.Subject, keys.MemberEnd, r.Object), endValue(r)
	}
	return keys.FactKey(r.Object, keys.Blocked, r.Subject), nil
}

func isDocument(name string) bool { return strings.HasPrefix(name, "doc:") }

func isFolder(name string) bool { return strings.HasPrefix(name, "folder:") }

func isUser(name string) bool { return strings.HasPrefix(name, "user:") }

func isGroup(name string) bool { return strings.HasPrefix(name, "group:") }

func isPrincipal(name string) bool { return isUser(name) || isGroup(name) }
