package mirror

import (
	"context"

	"github.com/bits-and-blooms/bitset"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/access"
)

const (
	// mostSteps bounds the memberships that one question follows, while all others wait for it.
	mostSteps = 1 << 30
	// mostCachedBytes bounds the lists of users that a membership remembers.
	mostCachedBytes = 64 << 20
)

// An effort counts the work on one question. Once err is set, the work is cut short, and its result is wrong.
type effort struct {
	ctx  context.Context
	left int
	err  error
}

func newEffort(ctx context.Context) *effort { return &effort{ctx: ctx, left: mostSteps} }

// spend reports whether the work may go on.
func (e *effort) spend(steps int) bool {
	if e.err == nil {
		e.err = e.ctx.Err()
	}
	if e.left -= steps; e.err == nil && e.left < 0 {
		e.err = refusal.Invalid("the answer needs more than %d memberships to be followed: preview fewer changes at a time", mostSteps)
	}
	return e.err == nil
}

// A membership leads from groups down to their users. Listing each user's groups instead would take the product of the
// users and the depth.
type membership struct {
	*effort
	nodes map[access.Principal]*member
	size  uint // the users
	edges int
	// walk numbers the walks, and queue is room for one.
	walk  int
	queue []*member

	cached      map[*member]userSet
	cachedBytes int
}

type member struct {
	principal access.Principal
	// position is a user's, or -1.
	position int
	// below has its direct members.
	below []*member
	// walk is the last that reached it.
	walk int
}

// A userSet has a bitmap or positions, whichever is smaller.
type userSet struct {
	bitmap    *bitset.BitSet
	positions []uint32
}

// newMembership takes the users by position, with 0 for any that the state lacks. groupsOf returns direct groups.
func newMembership(e *effort, s *state, users []id, groupsOf func(access.Principal) []access.Principal) *membership {
	m := &membership{effort: e, nodes: map[access.Principal]*member{}, size: uint(len(users)), cached: map[*member]userSet{}}
	node := func(p access.Principal) *member {
		if m.nodes[p] == nil {
			m.nodes[p] = &member{principal: p, position: -1}
		}
		return m.nodes[p]
	}
	for position, user := range users {
		if user != 0 {
			node(access.Principal(user)).position = position
		}
	}
	s.principals.each(func(i id, _ *principal, _ *sets) {
		for _, p := range groupsOf(access.Principal(i)) {
			group := node(p)
			group.below = append(group.below, node(access.Principal(i)))
			m.edges++
		}
	})
	return m
}

// addTo adds to a set the users at or below some principals. It follows each membership three times at most.
func (m *membership) addTo(set *bitset.BitSet, principals ...access.Principal) {
	var together []*member
	until := m.left - m.edges
	for _, p := range principals {
		from := m.nodes[p]
		if from == nil {
			continue
		}
		users, known := m.cached[from]
		switch {
		case known:
			users.addTo(set)
		case m.left < until || len(from.below) == 0:
			together = append(together, from)
		default:
			m.remember(from).addTo(set)
		}
	}
	userSet{positions: m.usersBelow(together...)}.addTo(set)
}

func (m *membership) remember(group *member) userSet {
	const overhead = 64
	users := userSet{positions: m.usersBelow(group)}
	size := 4 * len(users.positions)
	if bitmapSize := int(m.size / 8); size > bitmapSize {
		bitmap := bitset.New(m.size)
		users.addTo(bitmap)
		users, size = userSet{bitmap: bitmap}, bitmapSize
	}
	if m.cachedBytes += overhead + size; m.cachedBytes > mostCachedBytes {
		clear(m.cached)
		m.cachedBytes = overhead + size
	}
	m.cached[group] = users
	return users
}

func (m *membership) usersBelow(from ...*member) (positions []uint32) {
	if len(from) == 0 || m.err != nil {
		return nil
	}
	m.walk++
	m.queue = m.queue[:0]
	steps := 0
	reach := func(members []*member) {
		for _, n := range members {
			if steps++; n.walk != m.walk {
				n.walk, m.queue = m.walk, append(m.queue, n)
			}
		}
	}
	reach(from)
	for i := 0; i < len(m.queue); i++ { //nolint:intrange // it grows on the way
		if position := m.queue[i].position; position >= 0 {
			positions = append(positions, uint32(position))
		}
		reach(m.queue[i].below)
	}
	m.spend(steps)
	return positions
}

func (u userSet) addTo(set *bitset.BitSet) {
	if u.bitmap != nil {
		set.InPlaceUnion(u.bitmap)
	}
	for _, position := range u.positions {
		set.Set(uint(position))
	}
}

// directMembers are in the order of their ids.
func (m *membership) directMembers(group access.Principal) []*member {
	if n := m.nodes[group]; n != nil {
		return n.below
	}
	return nil
}
