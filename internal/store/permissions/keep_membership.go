package permissions

import (
	"bytes"
	"math"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A kept membership stands for its member's copies of the walls against one group, and must hold as long as they would.
// So it rests on no other row, and nothing rests on it:
//
//   - It is in the walled group itself, and not in one beneath, which may leave.
//   - It spares nobody a copy but its own member, and only of that group's walls: see livePrincipals and coveredGroups.
//   - To every other rule its member has left: see isLive.
//   - Only its own lift or a rejoining ends it, and a wall that the group loses is copied then: see leaveWallToLeavers.
//   - It is chosen for a lift, and its later copies are listed, by the source that took its member out: see keys.LeftBy.
//   - An export carries it as it is: see relayKeptMembership.

// keptMemberPrefix, a group and a principal, in the bucket keys.Derived, say that the principal may have only kept a membership of the group.
// keptMembersKey says that every such membership is among them. The digit is the format's version.
const keptMemberPrefix = "KeptMember1/"

var keptMembersKey = keys.Derived.Key("KeptMembers1")

func keptMemberKey(membership keys.Fact) []byte {
	return indexKey(keptMemberPrefix, string(membership.Target), membership.Name())
}

// mostWallsCopied bounds the walls of one group that a user gets copies of, and so what leaving costs.
const mostWallsCopied = 16

// mostCopiesForOne bounds the copies that one request makes for a user or group, of all groups' walls together.
// Past it, a group keeps a membership too. So no removal is too large to be saved. Tests lower it.
var mostCopiesForOne = 1000

// keepWallsAgainst keeps a principal behind a group's walls, but for those that an authoritative source, if one is given, has alone.
// A group gets copies as far as it can: they are its own walls, which its leavers and their other names keep in turn.
func (w *writer) keepWallsAgainst(group, member, owner, source string) {
	most := w.copiesLeftFor(member)
	if isUser(member) {
		most = min(most, mostWallsCopied)
	}
	if w.keepsByMembership(group, member, owner, source, most) {
		if most < mostWallsCopied { // it may stand for a single copy
			w.countWall(member)
		}
		return
	}
	for _, object := range w.othersWallsAgainst(group, owner) {
		if w.countWall(member); w.err == nil {
			w.keepGroupsWall(object, member, group, source)
		}
	}
}

func (w *writer) copiesLeftFor(member string) int {
	if w.tx.Protocol() < wire.MendsProtocol {
		return math.MaxInt
	}
	return max(mostCopiesForOne-w.leavers[member], 0)
}

// keepsByMembership gives a principal a kept membership if it has one, or if the group has over so many walls.
// It reports whether it has.
func (w *writer) keepsByMembership(group, member, owner, source string, most int) bool {
	if most == math.MaxInt || isTempWallGroup(group) || member == group {
		return false
	}
	membership := w.load(keys.FactKey(member, keys.MemberOf, group))
	if w.isLive(membership) || !membership.present && !w.hasMoreWalls(group, owner, most) {
		return false
	}
	w.keepMembership(membership, source)
	return true
}

// keepAllWalls gives a principal that is not in a group all of the group's walls, for a name of it that is.
func (w *writer) keepAllWalls(principal, group, source string) (hasAny bool) {
	if w.keepsByMembership(group, principal, "", source, w.copiesLeftFor(principal)) {
		w.tx.Closes(keys.FactKey(principal, keys.MemberOf, group))
		return true
	}
	objects := w.walls.against(group)
	if len(objects) > 0 && w.tx.Protocol() >= wire.MendsProtocol {
		w.leavers[principal] += len(objects)
	}
	for _, object := range objects {
		w.keepGroupsWall(object, principal, group, source)
	}
	return len(objects) > 0
}

// hasMoreWalls leaves out those that an authoritative source, if one is given, has alone.
func (w *writer) hasMoreWalls(group, owner string, than int) bool {
	if w.walls.countAgainst(group, than+1) <= than {
		return false
	}
	if owner == "" {
		return true
	}
	if w.tx.Protocol() >= wire.MendsProtocol {
		if summary, exists := w.get(summaryKey(group)); exists && !slices.Contains(parseFeeds(summary), owner) {
			return true
		}
	}
	return len(w.othersWallsAgainst(group, owner)) > than
}

// othersWallsAgainst returns the objects. Only the walls themselves say whose they are, so a command looks
// through a group's once for all its leavers.
func (w *writer) othersWallsAgainst(group, owner string) []string {
	found, isKnown := w.walls.others[group]
	if !isKnown || found.owner != owner {
		found = othersWalls{owner, slices.DeleteFunc(slices.Clone(w.walls.against(group)), func(object string) bool {
			return w.isOwnedBy(owner, keys.FactKey(object, keys.Blocked, group))
		})}
		w.walls.others[group] = found
	}
	return found.objects
}

// keepMembership leaves a leaver behind all of a group's walls with one fact. It is listed as a person's request,
// which no feed's silence withdraws. One that is kept already stays its first source's, as copies do.
func (w *writer) keepMembership(ended *slot, leftBy string) {
	s := ended.clone()
	s.put(nil, keys.Kept)
	s.wallsOnly = true
	s.deferEdit(edit{source: keys.ByHand}, kept)
	if !w.isOnlyKept(ended) {
		s.requestOf(keys.ByHand).LeftBy = leftBy
	}
	w.noteDeferred(s, keys.ByHand)
	w.store(ended, s)
	delete(w.groups, s.fact.Name())
}

func (s *slot) leftBy() string { return keys.LeftBy(s.requestOf(keys.ByHand)) }

// endKeptMembership follows a removal. Any but its lift would have left copies standing, and so leaves the membership.
// Its lift leaves the copies that liftsLiveWall would.
func (w *writer) endKeptMembership(before, after *slot, source string) {
	member, group := after.fact.Name(), string(after.fact.Target)
	w.store(before, after)
	delete(w.groups, member)
	if !w.req.Lift || w.carrying || !w.endsKeptMembership(before, edit{source: source}) {
		w.keepMembership(after, before.leftBy())
		return
	}
	w.guardLeaver(before)
	for _, other := range w.groupsOfOtherNames(member) {
		for _, object := range w.walls.against(other) {
			if w.has(keys.FactKey(object, keys.Blocked, group)) {
				w.keepGroupsWall(object, member, other, before.leftBy())
			}
		}
	}
}

// listIfOnlyKept lists a membership for lifting for just as long as it is only kept, however it came to be so.
func (w *writer) listIfOnlyKept(before, s *slot) {
	if w.isOnlyKept(before) && !w.isOnlyKept(s) {
		w.delete(keptMemberKey(s.fact))
	}
	switch {
	case w.isOnlyKept(s):
		s.deferEdit(edit{source: keys.ByHand}, kept)
		w.set(keptMemberKey(s.fact), nil)
	case s.fact.Relation == keys.MemberOf && w.tx.Protocol() >= wire.RulesProtocol && reason(s.requestOf(keys.ByHand).GetReason()) == kept:
		s.dropRequest(keys.ByHand)
	}
}

// isKeptMembership is false under earlier protocols, whose entries treat one as they do any other kept fact.
func (w *writer) isKeptMembership(s *slot) bool {
	return s.fact.Relation == keys.MemberOf && s.has(keys.Kept) && w.tx.Protocol() >= wire.RulesProtocol
}

// isOnlyKept is isKeptMembership for one that nobody has asked for since.
func (w *writer) isOnlyKept(s *slot) bool { return w.isKeptMembership(s) && len(s.sources) == 1 }

// isLive reports whether a slot has a fact, other than a membership that was only kept.
func (w *writer) isLive(s *slot) bool { return s.present && !w.isOnlyKept(s) }

// endsKeptMembership reports whether an edit is the removal that keepMembership has listed. To lift that is no revocation,
// which would reach the memberships of the leaver's other names, and shed their walls.
func (w *writer) endsKeptMembership(s *slot, e edit) bool {
	return w.isKeptMembership(s) && !e.present && reason(s.requestOf(e.source).GetReason()) == kept && !w.links.repeating
}

// livePrincipals is principals without the memberships that were only kept, which a lift may end.
func (w *writer) livePrincipals(name string) map[string]bool {
	if w.tx.Protocol() < wire.RulesProtocol {
		return w.principals(name)
	}
	found := map[string]bool{name: true}
	for queue := []string{name}; len(queue) > 0; queue = queue[1:] {
		for _, group := range w.liveGroups(queue[0]) {
			if !found[group] {
				found[group] = true
				queue = append(queue, group)
			}
		}
	}
	return found
}

// liveGroups loads only the memberships that may not be live, since a leaver has some sixty above them.
func (w *writer) liveGroups(member string) (live []string) {
	var doubted []string
	prefix, doubtsAll := keys.FactKey(member, keys.MemberOf, ""), w.anyProvisional()
	w.scan(prefix, func(key, value []byte) {
		if group := string(key[len(prefix):]); doubtsAll || bytes.Contains(value, []byte(keys.Kept)) {
			doubted = append(doubted, group)
		} else {
			live = append(live, group)
		}
	})
	return append(live, slices.DeleteFunc(doubted, func(group string) bool {
		return !w.isLive(w.load(keys.FactKey(member, keys.MemberOf, group)))
	})...)
}

// coveredGroups returns the groups of whose walls a principal needs no copies.
func (w *writer) coveredGroups(name string) map[string]bool {
	covered := w.livePrincipals(name)
	if w.tx.Protocol() >= wire.RulesProtocol {
		for _, group := range w.targets(name, keys.MemberOf) {
			covered[group] = true
		}
	}
	return covered
}

// leaveWallToLeavers follows the end of a wall. Those who have kept a membership for it get their copies now.
func (w *writer) leaveWallToLeavers(wall *slot) {
	for _, leaver := range w.leaversBehind(wall) {
		if w.countWall(leaver); w.err == nil {
			group := string(wall.fact.Target)
			w.keepWall(keys.FactKey(wall.fact.Name(), keys.Blocked, leaver), group, w.load(keys.FactKey(leaver, keys.MemberOf, group)).leftBy())
			if w.tx.Protocol() >= wire.MendsProtocol { // a group's copy must reach its members' other names
				w.noteClosing(w.parse(keys.FactKey(wall.fact.Name(), keys.Blocked, leaver), nil))
			}
		}
	}
}

// leaversBehind returns those who have kept a membership of the group that a wall is against.
func (w *writer) leaversBehind(wall *slot) []string {
	group := string(wall.fact.Target)
	if w.tx.Protocol() < wire.RulesProtocol || wall.fact.Relation != keys.Blocked || !isGroup(group) || isTempWallGroup(group) {
		return nil
	}
	w.indexKeptMembers()
	return slices.DeleteFunc(w.suffixes(indexKey(keptMemberPrefix, group, "")), func(member string) bool {
		return !w.isOnlyKept(w.load(keys.FactKey(member, keys.MemberOf, group)))
	})
}

// indexKeptMembers finds, once in a store's life, those that were kept under an earlier protocol or have been restored.
// Each is listed, and so has a pin with a request.
func (w *writer) indexKeptMembers() {
	if w.has(keptMembersKey) {
		return
	}
	var found [][]byte
	w.scan(keys.PinKey(keys.Principals.Key("")), func(key, value []byte) {
		var pin wire.PermissionPin
		w.fail(pin.UnmarshalVT(value))
		if fact := w.parse(keys.Name(key), nil); fact.Relation == keys.MemberOf && len(pin.Wishes) > 0 {
			found = append(found, keptMemberKey(fact))
		}
	})
	for _, key := range found {
		w.set(key, nil)
	}
	w.set(keptMembersKey, nil)
}
