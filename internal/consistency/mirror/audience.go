package mirror

import (
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"larkmoor.example/picket/internal/consistency/access"
)

const (
	// manyMembers is the size from which a group is quicker to add as a bitmap.
	manyMembers = 256
	// mostCachedFolders bounds an audience's memory among a million folders.
	mostCachedFolders = 4096
)

// An audience applies the permission store's half of the rule to many users at once. Each has a bit, by their position.
type audience struct {
	*state
	size    uint
	members map[access.Principal][]uint32
	bitmaps map[access.Principal]*bitset.BitSet
	// wallsOnly has, for each group, those who have only its walls.
	wallsOnly map[access.Principal][]uint32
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

func newAudience(s *state, users []string) *audience {
	a := &audience{
		state: s, size: uint(len(users)), members: map[access.Principal][]uint32{},
		bitmaps: map[access.Principal]*bitset.BitSet{}, chains: map[uint32]crowdChain{},
		wallsOnly: map[access.Principal][]uint32{},
	}
	for position, name := range users {
		user := s.user(name)
		for _, p := range user.Principals.Members {
			a.members[p] = append(a.members[p], uint32(position))
		}
		for _, p := range user.WallsOnly() {
			a.wallsOnly[p] = append(a.wallsOnly[p], uint32(position))
		}
		a.users = append(a.users, access.User{Level: user.Level, Suspended: user.Suspended})
	}
	for p, members := range a.members {
		if len(members) >= manyMembers {
			bitmap := bitset.New(a.size)
			a.addTo(bitmap, p)
			a.bitmaps[p] = bitmap
		}
	}
	return a
}

func (a *audience) addTo(set *bitset.BitSet, principals ...access.Principal) {
	for _, p := range principals {
		if bitmap := a.bitmaps[p]; bitmap != nil {
			set.InPlaceUnion(bitmap)
			continue
		}
		for _, position := range a.members[p] {
			set.Set(uint(position))
		}
	}
}

// addWalledTo is addTo for the principals of walls.
func (a *audience) addWalledTo(set *bitset.BitSet, principals ...access.Principal) {
	a.addTo(set, principals...)
	for _, p := range principals {
		for _, position := range a.wallsOnly[p] {
			set.Set(uint(position))
		}
	}
}

func (a *audience) with(set *bitset.BitSet, subjects access.Subjects, add func(*bitset.BitSet, ...access.Principal)) *bitset.BitSet {
	if !slices.ContainsFunc(subjects.Members, func(p access.Principal) bool { return a.members[p] != nil || a.wallsOnly[p] != nil }) {
		return set
	}
	set = set.Clone()
	add(set, subjects.Members...)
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
			granted: a.with(above.granted, in.subjects(r.viewers), a.addTo),
			blocked: a.with(above.blocked, in.subjects(r.blocked), a.addWalledTo),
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
	a.addTo(set, in.subjects(r.viewers).Members...)
	set.InPlaceIntersection(a.clearedFor(level))
	if above.walled {
		set.InPlaceDifference(above.blocked)
	}
	if r.blocked != 0 {
		a.addWalledTo(scratch.ClearAll(), in.subjects(r.blocked).Members...)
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
