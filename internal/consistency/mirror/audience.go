package mirror

import (
	"math"

	"github.com/bits-and-blooms/bitset"

	"larkmoor.example/picket/internal/consistency/access"
)

// mostCachedFolders bounds an audience's memory among a million folders.
const mostCachedFolders = 4096

// An audience applies the permission store's half of the rule to many users at once. Each has a bit, by their position.
type audience struct {
	*state
	size uint
	// grants has the memberships that grant, and walls also those that bring only a group's walls.
	grants, walls *membership
	// cleared has, by level, those who have it and are not suspended.
	cleared [256]*bitset.BitSet
	users   []access.User
	chains  map[uint32]crowdChain
}

// A crowdChain is access.Chain for all of an audience. Its bitmaps are shared, and never changed.
type crowdChain struct {
	granted, blocked *bitset.BitSet
	level            uint8
	walled           bool
}

func newAudience(e *effort, s *state, users []string) *audience {
	a := &audience{state: s, size: uint(len(users)), chains: map[uint32]crowdChain{}}
	ids := make([]id, len(users))
	for position, name := range users {
		ids[position] = s.principals.find([]byte("user:" + name))
		p, _ := s.principals.row(ids[position])
		a.users = append(a.users, access.User{Level: p.level, Suspended: p.suspended})
	}
	a.grants = newMembership(e, s, ids, func(member access.Principal) []access.Principal {
		p, in := s.principals.row(id(member))
		return in.subjects(p.groups).Members
	})
	a.walls = newMembership(e, s, ids, s.allGroupsOf)
	return a
}

// with returns a set that also has the users of some subjects.
func (m *membership) with(set *bitset.BitSet, subjects access.Subjects) *bitset.BitSet {
	if len(subjects.Members) > 0 {
		set = set.Clone()
		m.addTo(set, subjects.Members...)
	}
	return set
}

// chain takes how many folders lie below, since ops of a slightly later revision could close a cycle.
func (a *audience) chain(folder uint32, steps int) crowdChain {
	c, known := a.chains[folder]
	switch {
	case known:
		return c
	case folder == 0 || steps > math.MaxUint16:
		c = crowdChain{granted: bitset.New(a.size), blocked: bitset.New(a.size)}
	default:
		r, in := a.folders.row(id(folder))
		above := a.chain(r.parent, steps+1)
		if r.wallsOnly {
			above.granted = bitset.New(a.size)
		}
		c = crowdChain{
			granted: a.grants.with(above.granted, in.subjects(r.viewers)),
			blocked: a.walls.with(above.blocked, in.subjects(r.blocked)),
			level:   max(above.level, r.level), walled: above.walled || r.blocked != 0,
		}
	}
	if len(a.chains) >= mostCachedFolders {
		clear(a.chains)
	}
	a.chains[folder] = c
	return c
}

// admitted puts into set those whom a document's rule and its folders admit. It returns the chain's level and walls.
func (a *audience) admitted(set, scratch *bitset.BitSet, r *rule, in *sets) (level uint8, walled bool) {
	above := a.chain(r.parent, 0)
	level = max(above.level, r.level)
	if above.granted.Copy(set); r.wallsOnly {
		set.ClearAll()
	}
	a.grants.addTo(set, in.subjects(r.viewers).Members...)
	set.InPlaceIntersection(a.clearedFor(level))
	if above.walled {
		set.InPlaceDifference(above.blocked)
	}
	if r.blocked != 0 {
		a.walls.addTo(scratch.ClearAll(), in.subjects(r.blocked).Members...)
		set.InPlaceDifference(scratch)
	}
	return level, above.walled || r.blocked != 0
}

func (a *audience) clearedFor(level uint8) *bitset.BitSet {
	if a.cleared[level] == nil {
		a.cleared[level] = bitset.New(a.size)
		for position := range a.users {
			a.cleared[level].SetTo(uint(position), access.Admits(&a.users[position], access.Chain{Granted: true, Level: level}))
		}
	}
	return a.cleared[level]
}
