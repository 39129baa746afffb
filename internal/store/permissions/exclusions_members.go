package permissions

import (
	"fmt"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
)

// Memberships are stored by their members, so listing a group takes a scan of them all. That is made once for a request,
// and only to spare a whole group a wall.

const (
	// mostMembershipsListed keeps that scan from holding up revocations for more than about a tenth of a second.
	mostMembershipsListed = 200_000
	// mostWalledSingly bounds the walls that one text gets in place of a group's.
	mostWalledSingly = 50
	// mostMembersCompared bounds one request's work on the members that it has listed.
	mostMembersCompared = 300_000
	// manyMembersKey, in the bucket keys.Derived, says that a scan has found too many, so that no other is made.
	manyMembersKey = "ManyMembers1"
)

// listMembers fills w.members, and reports whether it could.
func (w *writer) listMembers() bool {
	if w.members != nil || w.has(keys.Derived.Key(manyMembersKey)) {
		return w.members != nil
	}
	members, scanned := map[string][]string{}, 0
	w.scan(keys.Principals.Key(""), func(key, _ []byte) {
		if scanned++; scanned > mostMembershipsListed {
			return
		}
		if fact := w.parse(key, nil); fact.Relation == keys.MemberOf {
			members[string(fact.Target)] = append(members[string(fact.Target)], fact.Name())
		}
	})
	if scanned > mostMembershipsListed {
		w.set(keys.Derived.Key(manyMembersKey), nil)
		return false
	}
	w.members = members
	return true
}

// noteMember follows the storing of a slot.
func (w *writer) noteMember(s *slot) {
	if w.members != nil && s.fact.Relation == keys.MemberOf && s.present {
		w.members[string(s.fact.Target)] = append(w.members[string(s.fact.Target)], s.fact.Name())
	}
}

// usersWithin returns the users in a group, directly or not. It may add some who have left during the request.
func (w *writer) usersWithin(group string) map[string]bool {
	return memo(&w.access.users, group, func() map[string]bool {
		found := map[string]bool{group: true}
		for queue := []string{group}; len(queue) > 0; queue = queue[1:] {
			for _, member := range w.members[queue[0]] {
				if w.membersCompared++; !found[member] {
					found[member], queue = true, append(queue, member)
				}
			}
		}
		maps.DeleteFunc(found, func(name string, _ bool) bool { return !isUser(name) })
		return found
	})
}

// wayOf returns the same string for texts that go the same way: from under the same exclusions and readers, to the same readers.
func (w *writer) wayOf(excluded *viewerSet, after readers, before ...standing) string {
	number := func(set *viewerSet) int {
		return memo(&w.access.numbers, set, func() int { return len(w.access.numbers) })
	}
	way := fmt.Sprint(number(excluded))
	for _, s := range append(before, standing{readers: after}) {
		way += fmt.Sprintf("%q", slices.Sorted(maps.Keys(s.keptOut)))
		for _, set := range s.readers {
			way += fmt.Sprint(" ", number(set))
		}
	}
	return way
}

// narrow replaces the presumed overlap of an excluded group by those of its users whom a new place's groups let in,
// and who are not allowed. If they are many, or can't be listed, the presumption stands.
func (w *writer) narrow(presumed overlap, end int64, gainers []string, after readers, isAllowed func(overlap) bool) (found []overlap) {
	if w.membersCompared > mostMembersCompared || !w.listMembers() {
		return []overlap{presumed}
	}
	var shared []string
	for _, group := range gainers {
		gaining, excluded := w.usersWithin(group), w.usersWithin(presumed.excluded)
		if w.membersCompared += min(len(gaining), len(excluded)); w.membersCompared > mostMembersCompared {
			return []overlap{presumed}
		}
		shared = append(shared, sharedKeys(gaining, excluded)...)
	}
	for _, user := range slices.Compact(slices.Sorted(slices.Values(shared))) {
		if o := (overlap{user, presumed.excluded, w.readsUntil(user, after)}); o.until > end && !isAllowed(o) {
			if found = append(found, o); len(found) > mostWalledSingly {
				return []overlap{presumed}
			}
		}
	}
	return found
}
