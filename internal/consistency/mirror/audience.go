package mirror

import (
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"larkmoor.example/picket/internal/consistency/access"
)

// mostCachedFolders bounds an audience's memory among a million folders.
const mostCachedFolders = 4096

// An audience applies the permission store's half of the rule to many users at once. Each has a bit, by their position.
type audience struct {
	*state
	size uint
	time int64
	// grants has the memberships that grant, and walls also those that bring only a group's walls.
	grants, walls *membership
	// cleared has, by level, those who have it and are not suspended.
	cleared [256]*bitset.BitSet
	users   []access.User
	chains  map[uint32]crowdChain
	// The rest is for departures: see departures_audience.go.
	names   []string
	judges  map[uint]*departureJudge
	keptOut map[string]*bitset.BitSet
	leavers map[string][]access.Principal
}

// A crowdChain is access.Chain for all of an audience. Its bitmaps are shared, and never changed.
type crowdChain struct {
	granted, blocked *bitset.BitSet
	level            uint8
	walled           bool
}

func newAudience(e *effort, s *state, users []string, time int64) *audience {
	a := &audience{state: s, size: uint(len(users)), time: time, chains: map[uint32]crowdChain{}}
	a.names, a.judges, a.keptOut = users, map[uint]*departureJudge{}, map[string]*bitset.BitSet{}
	ids := make([]id, len(users))
	for position, name := range users {
		ids[position] = s.principals.find([]byte("user:" + name))
		p, _ := s.principals.row(ids[position])
		a.users = append(a.users, access.User{Level: p.level, Suspended: p.suspended})
	}
	a.grants = newMembership(e, s, ids, func(member access.Principal) []access.Principal {
		groups, _ := s.grantingGroupsOf(member, time)
		return groups
	})
	a.walls = newMembership(e, s, ids, s.allGroupsOf)
	return a
}

// ownRules is what one document or folder says at an audience's time.
type ownRules struct {
	viewers, blocked, required []access.Principal
	parent                     uint32
	level                      uint8
	inherits                   bool
	departures                 []string
}

func (a *audience) rulesOf(o owner, r *rule, in *sets) ownRules {
	own := ownRules{
		viewers: in.subjects(r.viewers).Members, blocked: in.subjects(r.blocked).Members,
		parent: r.parent, level: r.level, inherits: r.inherits(),
	}
	if r.limited {
		own.viewers, own.required = a.lasting(o, own.viewers, a.time), a.required(o).Members
		own.departures = a.departuresOf(o)
	}
	return own
}

func (a *audience) rulesOfFolder(folder uint32) ownRules {
	r, in := a.folders.row(id(folder))
	return a.rulesOf(folderOwner(id(folder)), r, in)
}

func (a *audience) rulesOfDocument(doc id) ownRules {
	d, in := a.documents.row(doc)
	return a.rulesOf(documentOwner(doc), &d.rule, in)
}

func (r ownRules) equal(other ownRules) bool {
	return r.parent == other.parent && r.level == other.level && r.inherits == other.inherits && slices.Equal(r.departures, other.departures) &&
		slices.Equal(r.viewers, other.viewers) && slices.Equal(r.blocked, other.blocked) && slices.Equal(r.required, other.required)
}

// keepsOut reports whether the rules have a wall or a required group.
func (r ownRules) keepsOut() bool { return len(r.blocked)+len(r.required) > 0 }

// addKeptOut adds to a set those who are behind one of the rules' walls, or outside one of their required groups.
func (a *audience) addKeptOut(set *bitset.BitSet, r ownRules) {
	a.walls.addTo(set, r.blocked...)
	for _, group := range r.required {
		members := bitset.New(a.size)
		a.grants.addTo(members, group)
		set.InPlaceUnion(members.Complement())
	}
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
		r := a.rulesOfFolder(folder)
		if c = a.chain(r.parent, steps+1); !r.inherits {
			c.granted = bitset.New(a.size)
		}
		if len(r.departures) > 0 {
			c.granted = c.granted.Difference(a.keptOutBy(r.departures))
		}
		if len(r.viewers) > 0 {
			c.granted = c.granted.Clone()
			a.grants.addTo(c.granted, r.viewers...)
		}
		if r.keepsOut() {
			c.blocked, c.walled = c.blocked.Clone(), true
			a.addKeptOut(c.blocked, r)
		}
		c.level = max(c.level, r.level)
	}
	if len(a.chains) >= mostCachedFolders {
		clear(a.chains)
	}
	a.chains[folder] = c
	return c
}

// admitted puts into set those whom a document's rule and its folders admit. It returns the chain's level and walls.
func (a *audience) admitted(set, scratch *bitset.BitSet, r ownRules) (level uint8, walled bool) {
	above := a.chain(r.parent, 0)
	level = max(above.level, r.level)
	if above.granted.Copy(set); !r.inherits {
		set.ClearAll()
	}
	a.grants.addTo(set, r.viewers...)
	if len(r.departures) > 0 {
		set.InPlaceDifference(a.keptOutBy(r.departures))
	}
	set.InPlaceIntersection(a.clearedFor(level))
	if above.walled {
		set.InPlaceDifference(above.blocked)
	}
	if r.keepsOut() {
		a.addKeptOut(scratch.ClearAll(), r)
		set.InPlaceDifference(scratch)
	}
	walled = above.walled || r.keepsOut()
	return level, walled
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
