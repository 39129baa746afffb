package permissions

import (
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// followRenamedAccount comes with the first link between two names of a directory's account. The connector has copied the old
// name's restrictions from a listing, so this brings those that have come since. It leaves out what the old name has kept of the
// directory's groups, which the new one is in itself.
func (w *writer) followRenamedAccount(from, to string) (changed bool) {
	w.mark(to)
	r := w.restrictionsOf(from)
	isKept := func(s *slot) bool { return s.present && len(s.others(keys.Kept)) == 0 }
	isDirectorys := func(s *slot) bool { return s.fact.Relation == keys.MemberOf && keys.IsConnectorsGroup(s.fact.Target) }
	r.against, r.own = slices.DeleteFunc(r.against, isKept), slices.DeleteFunc(r.own, isDirectorys)
	r.groups = slices.DeleteFunc(slices.Clone(r.groups), func(group string) bool { return keys.IsConnectorsGroup([]byte(group)) })
	return w.carry(r, to, keys.ByHand)
}
