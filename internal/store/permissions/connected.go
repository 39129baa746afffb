package permissions

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Only a connector opens what a connector says (promise 12). Its rows are known by their names:
//
//   - the memberships of its groups (keys.IsConnectorsGroup), which alone make those groups grant;
//   - the end of each source's lease;
//   - a share's gates: the requires and blocked on its own files and folders that name its own groups.
//
// Anybody may close these further. Every write of a slot passes overrulesConnector, and the rest of this file keeps
// what would otherwise get round it. See journal/only-a-connector-fills-its-groups.md.

// connectedKey, in the bucket keys.Derived, says that no membership from before that rule grants. The digit is the format's version.
var connectedKey = keys.Derived.Key("Connected1")

// retiredNote is the note of a source whose gates people may remove.
const retiredNote = "{}"

func retiresSource(req *picketv1.WritePermissionsRequest) bool {
	return keys.IsConnectorsSource(req.Source) && string(req.SourceNote) == retiredNote
}

func (w *writer) guardsConnectors() bool { return w.tx.Protocol() >= wire.RulesProtocol }

// isConnector is false of a load of files, whatever its source is called.
func (w *writer) isConnector() bool {
	return keys.IsConnectorsSource(w.req.Source) && w.mayLift && !w.lacksConnect && !w.confined && w.req.ExportId == "" && !w.req.Exported
}

// overrulesConnector reports whether somebody else's change of a slot could serve what the source refuses.
func (w *writer) overrulesConnector(before, after *slot) bool {
	f := after.fact
	if !keys.IsConnectorsGroup(f.Target) || !w.guardsConnectors() || w.isConnector() {
		return false
	}
	isWeaker := after.strength() < before.strength()
	switch f.Relation {
	case keys.MemberOf:
		return after.grants() && !before.grants() && !w.liftsForConnector(before, after)
	case keys.MemberEnd:
		return isWeaker && keys.IsLeased(string(f.Target)) && !w.liftsForConnector(before, after)
	default:
		return isWeaker && w.isGate(f.Name(), f.Relation, string(f.Target))
	}
}

// liftsForConnector reports whether a change only applies what a connector has asked for, and a person has held back.
func (w *writer) liftsForConnector(before, after *slot) bool {
	return w.req.Lift && after.present && slices.ContainsFunc(before.pin.GetWishes(), func(wish *wire.PermissionPin_Wish) bool {
		return keys.IsConnectorsSource(wish.Source) && wish.Present && after.strength() >= strength(true, wish.Target)
	})
}

func errConnectors(f keys.Fact) error {
	remedy := "change the rules at the share, or retire the source first"
	if f.Relation == keys.MemberOf || f.Relation == keys.MemberEnd {
		remedy = "change the directory or the share, or undo a revocation with picket lift"
	}
	r := f.Relationship()
	return refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "only picket connect, with the scope connect, may open %q; %s", r.Object+" "+r.Relation+" "+r.Subject, remedy)
}

func folderByPath(object string) string {
	_, id, _ := strings.Cut(object, ":")
	return "folder:" + path.Dir(id)
}

func (w *writer) isGate(object string, relation keys.Relation, group string) bool {
	share := keys.ShareOf(object)
	if !keys.IsGate(share, relation, group) || !w.guardsConnectors() {
		return false
	}
	note, _ := w.get(slices.Concat(keys.NotePrefix, []byte(keys.ConnectSource+"."+share)))
	return string(note) != retiredNote
}

// spareConnected returns what an edit may make of a slot. An export repeats what a connector has written in another cluster,
// so its load doesn't fail: a new member brings its group's walls alone, and no gate or lease is opened.
//
// A connector's membership that anybody else ends stays walls-only. The source still has the member in the group, and
// goes on refusing them what it denies that group. See journal/a-revoked-member-is-still-denied.md.
func (w *writer) spareConnected(before, after *slot) *slot {
	isMembership := before.fact.Relation == keys.MemberOf && keys.IsConnectorsGroup(before.fact.Target)
	switch {
	case isMembership && before.has(keys.ConnectSource) && !after.present && !w.isConnector() && w.guardsConnectors():
		after.put(nil, keys.ConnectSource)
		after.wallsOnly = true
	case !w.req.Exported || !w.overrulesConnector(before, after):
	case isMembership && !before.present:
		after.wallsOnly, after.pin = true, before.clone().pin
	default:
		return before.clone()
	}
	return after
}

// keepGates gives a share's file or folder the gates of the folders that somebody has taken it out of, whatever their scopes.
// It gets all of them, since a folder that is not the share's may leave in turn. The share's own import places by path.
func (w *writer) keepGates(object string, from, to *folder, source string) {
	share := keys.ShareOf(object)
	isOwnImport := (source == share || source == keys.FolderSource) && !w.req.Lift && (to == nil || to.name == folderByPath(object))
	if from == nil || from == to || isOwnImport || !w.guardsConnectors() || !w.known(keys.ConnectGroupPrefix+share) {
		return
	}
	for left := range w.tree.chain(from) {
		w.copyGates(left.name, object)
	}
}

func (w *writer) copyGates(folder, object string) {
	for _, relation := range []keys.Relation{keys.Requires, keys.Blocked} {
		for _, group := range w.targets(folder, relation) {
			if w.isGate(object, relation, group) {
				w.putGate(w.load(keys.FactKey(object, relation, group)))
			}
		}
	}
}

// putGate reports whether the gate is new. The share takes it down if it has no use for it.
func (w *writer) putGate(before *slot) bool {
	if before.present {
		return false
	}
	after := before.clone()
	after.put(nil, keys.ConnectSource)
	w.store(before, after)
	w.tx.Closes(after.key)
	return true
}

// disarmOlderMembers comes before a connector's first write to a store. Under an earlier protocol anybody could fill
// its groups, and a backup may bring those rows. They become walls-only, with no pin.
func (w *writer) disarmOlderMembers() {
	if !w.isConnector() || !w.guardsConnectors() || w.has(connectedKey) {
		return
	}
	w.set(connectedKey, nil)
	if !w.hasPrefix(keys.Seen.Key(keys.ConnectorsPrefix)) { // no fact has ever named such a group
		return
	}
	var found [][]byte
	w.scan(keys.Principals.Key(""), func(key, value []byte) {
		if !bytes.Contains(key, []byte(keys.ConnectorsPrefix)) {
			return
		}
		f := w.parse(key, value)
		if f.Relation == keys.MemberOf && keys.IsConnectorsGroup(f.Target) && !slices.ContainsFunc(strings.Split(f.Sources(), ","), keys.IsConnectorsSource) {
			found = append(found, slices.Clone(key))
		}
	})
	for _, key := range found {
		if before := w.load(key); before.grants() {
			after := before.clone()
			after.wallsOnly = true
			w.store(before, after)
		}
	}
}
