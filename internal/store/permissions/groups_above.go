package permissions

import (
	"maps"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// groupsAbove is what a leaver of a group must know of it and of all the groups above it, which may be thousands.
// Its leavers share one, in one request or in many, so that each pays only for the groups that restrict something.
// Nobody may change it.
type groupsAbove struct {
	// live has those that are reached without a membership that was only kept.
	live map[string]bool
	// walled has those with walls against them. marked has those that a departure names, or that have left such a group.
	walled, marked []string
	// toWalls has the memberships by which a walled group is reached.
	toWalls []nesting
	err     error
}

type nesting struct{ member, group string }

// sharesGroups reports whether above may be used.
func (w *writer) sharesGroups() bool {
	return w.tx.Protocol() >= wire.MendsProtocol && w.walls.isWhole()
}

func (w *writer) above(group string) *groupsAbove {
	found, _ := w.tx.Memo(group, func() any { return readGroupsAbove(w.tx, group) }).(*groupsAbove)
	w.fail(found.err)
	return found
}

// readGroupsAbove uses none of the request's caches, so that it reads the same records whenever it runs.
func readGroupsAbove(tx store.Txn, group string) *groupsAbove {
	w := &writer{records: newRecords(tx, nil), groups: map[string][]string{}}
	found := &groupsAbove{live: w.livePrincipals(group)}
	members := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(w.principals(group))) {
		walls := wallsPrefix
		if isTempWallGroup(name) { // its other walls are temporary
			walls = keptPrefix
		}
		if w.hasPrefix(indexKey(walls, name, "")) {
			found.walled = append(found.walled, name)
		}
		if w.has(indexKey(excludedPrefix, name, "")) || w.hasPrefix(keys.FactKey(name, keys.Leaver, "")) {
			found.marked = append(found.marked, name)
		}
		for _, above := range w.groups[name] {
			members[above] = append(members[above], name)
		}
	}
	for queue := slices.Clone(found.walled); len(queue) > 0; queue = queue[1:] {
		for _, member := range members[queue[0]] {
			found.toWalls, queue = append(found.toWalls, nesting{member, queue[0]}), append(queue, member)
		}
		delete(members, queue[0])
	}
	found.err = w.err
	return found
}

// walledAbove returns a group and those above it, as far as they have walls against them, in order.
func (w *writer) walledAbove(group string) []string {
	if w.sharesGroups() {
		return slices.Clone(w.above(group).walled)
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(w.principals(group))), func(g string) bool { return w.walls.countAgainst(g, 1) == 0 })
}

// stillIn returns a test for a member's livePrincipals as they are now.
func (w *writer) stillIn(member string) func(group string) bool {
	var sets []map[string]bool
	if w.sharesGroups() {
		for _, group := range w.liveGroups(member) {
			sets = append(sets, w.above(group).live)
		}
	} else {
		sets = append(sets, w.livePrincipals(member))
	}
	return func(group string) bool {
		return group == member || slices.ContainsFunc(sets, func(live map[string]bool) bool { return live[group] })
	}
}

// markedBefore returns at least those of a member's principals before the request that its leaving leaves a marker for.
func (d *departureWriter) markedBefore(member string) []string {
	view := d.old.view
	if !d.w.sharesGroups() {
		return slices.Sorted(maps.Keys(view.principals(member)))
	}
	marked := []string{member}
	for _, group := range view.targets(member, keys.MemberOf) {
		if !d.w.frozen.hasRegrouped {
			marked = append(marked, d.w.above(group).marked...)
			continue
		}
		before := memo(&d.aboveBefore, group, func() *groupsAbove { return readGroupsAbove(view.tx, group) })
		d.w.fail(before.err)
		marked = append(marked, before.marked...)
	}
	return nameSet(marked)
}
