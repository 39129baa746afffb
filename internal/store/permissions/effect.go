package permissions

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// mostStillAllowed bounds the relationships that an answer names.
const mostStillAllowed = 10

// stillAllowed returns the relationships that still give a subject what a removal was meant to take away,
// also under the later ids of a file or folder.
func (w *writer) stillAllowed(removed *picketv1.Relationship) []*picketv1.Relationship {
	found := w.stillAllowedAt(removed)
	if removed.GetRelation() != "viewer" || !w.comparesEnds() {
		return found
	}
	for _, later := range w.reach(removed.Object)[1:] {
		if !later.isSame() {
			continue
		}
		for _, way := range w.stillAllowedAt(&picketv1.Relationship{Object: later.name, Relation: "viewer", Subject: removed.Subject}) {
			isSame := func(r *picketv1.Relationship) bool { return r.Object == way.Object && r.Subject == way.Subject }
			if len(found) < mostStillAllowed && !slices.ContainsFunc(found, isSame) {
				found = append(found, way)
			}
		}
	}
	return found
}

func (w *writer) stillAllowedAt(removed *picketv1.Relationship) (found []*picketv1.Relationship) {
	var objects []string
	switch removed.GetRelation() {
	case "member":
		objects = []string{removed.Object}
	case "viewer":
		objects = []string{removed.Object}
		for f := range w.tree.chain(w.folderOf(removed.Object)) {
			objects = append(objects, f.name)
		}
	default:
		return nil
	}
	principals := slices.Sorted(maps.Keys(w.principals(removed.Subject)))
	if removed.Relation == "viewer" && w.barred(removed.Subject, principals, objects) {
		return nil
	}
	principals = w.grantingPrincipals(removed.Subject)
	for _, object := range objects {
		for _, principal := range principals {
			r := &picketv1.Relationship{Object: object, Relation: removed.Relation, Subject: principal}
			if key, _ := relationshipKey(r); w.load(key).grants() && !w.hasEnded(w.parse(key, nil)) && len(found) < mostStillAllowed {
				found = append(found, r)
			}
		}
		if w.single(object, keys.Parent).WallsOnly || w.isPrivate(object) {
			break
		}
	}
	return found
}

// grantingPrincipals returns a user or group and the groups whose grants it has, sorted.
func (w *writer) grantingPrincipals(name string) []string {
	found := map[string]bool{name: true}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		w.scan(keys.FactKey(queue[0], keys.MemberOf, ""), func(key, value []byte) {
			if fact := w.parse(key, value); !fact.WallsOnly && !found[string(fact.Target)] && !w.hasEnded(fact) {
				found[string(fact.Target)] = true
				queue = append(queue, string(fact.Target))
			}
		})
	}
	return slices.Sorted(maps.Keys(found))
}

// barred reports whether a wall, a level, a required group or a suspension keeps the subject from a chain.
func (w *writer) barred(subject string, principals, chain []string) bool {
	clearance := w.single(subject, keys.Level).Level()
	for _, object := range chain {
		walled := func(principal string) bool { return w.has(keys.FactKey(object, keys.Blocked, principal)) }
		if isUser(subject) && w.single(object, keys.Level).Level() > clearance || slices.ContainsFunc(principals, walled) {
			return true
		}
		for _, limit := range w.limitsOf(object) {
			if isUser(subject) && limit.relation == keys.Requires && !slices.Contains(w.grantingPrincipals(subject), limit.target) {
				return true
			}
		}
	}
	return w.has(keys.FactKey(subject, keys.Suspended, ""))
}

func (w *writer) isWallsOnly(r *picketv1.Relationship) bool {
	if r == nil {
		return false
	}
	key, _ := relationshipKey(r)
	return w.load(key).wallsOnly
}

// endLeftBy returns the end that stands on a change's viewer or member, or nil.
func (w *writer) endLeftBy(change *picketv1.PermissionChange) *timestamppb.Timestamp {
	end := endOf(cmp.Or(change.GetAdd(), change.GetRemove()))
	if end == nil || w.tx.Protocol() < wire.RulesProtocol {
		return nil
	}
	key, _ := relationshipKey(end)
	if until := w.until(key); until != noEnd {
		return keys.EndTimestamp(until)
	}
	return nil
}
