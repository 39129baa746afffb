// Package access is the visibility rule. It is pure: it reads no clock, lock or
// store, and every path that shows a user content goes through Visible, or both of its halves.
package access

import (
	"math"
	"slices"
	"sort"
)

// A Principal is a user or a group, numbered by the caller.
type Principal uint32

// A User is who asks.
type User struct {
	// Principals holds the user and every group above them, by memberships that grant.
	Principals Set
	// ForWalls also has the groups that walls-only and ended memberships lead to. It is nil if there are none.
	ForWalls  *Set
	Level     uint8
	Suspended bool
}

// WallsOnly returns the groups whose walls the user has, and not their grants.
func (u *User) WallsOnly() []Principal {
	if u.ForWalls == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(u.ForWalls.Members), u.Principals.has)
}

// Principals returns the user and every group reachable upward, through any
// depth and any cycle. groupsOf returns a member's direct groups.
func Principals(user Principal, groupsOf func(Principal) []Principal) Set {
	var found Set
	found.add(user)
	for i := 0; i < len(found.Members); i++ { //nolint:intrange // it grows on the way
		for _, group := range groupsOf(found.Members[i]) {
			found.add(group)
		}
	}
	return found
}

// Subjects are the principals that one relation of a document or folder names.
type Subjects struct {
	Members []Principal
	// Positions finds each member in Members. It is nil if they are few.
	Positions map[Principal]uint32
}

// A Chain is what the rules of a document and of every folder above it say about one user.
// The zero Chain has no rules, and admits nobody.
type Chain struct {
	Granted, Blocked bool
	// Level is the highest in the chain.
	Level uint8
}

// WithViewers returns the chain with the viewers of one more document or folder.
func (c Chain) WithViewers(user *User, viewers Subjects) Chain {
	c.Granted = c.Granted || user.Principals.meets(viewers)
	return c
}

// WithBlocked returns the chain with those whom one more document or folder blocks.
func (c Chain) WithBlocked(user *User, blocked Subjects) Chain {
	principals := &user.Principals
	if user.ForWalls != nil {
		principals = user.ForWalls
	}
	c.Blocked = c.Blocked || principals.meets(blocked)
	return c
}

// WithTimedViewers is WithViewers where some may have an end. until returns a viewer's, or Never.
func (c Chain) WithTimedViewers(user *User, viewers Subjects, until func(Principal) int64, time int64) Chain {
	c.Granted = c.Granted || user.Principals.meetsWhere(viewers, func(p Principal) bool { return Lasts(until(p), time) })
	return c
}

// Lasts reports whether a viewer or a membership still grants at some time.
func Lasts(until, time int64) bool { return time < until }

// WithRequired returns the chain with the groups that one more document or folder requires. To lack one is to be blocked.
func (c Chain) WithRequired(user *User, required Subjects) Chain {
	for _, group := range required.Members {
		c.Blocked = c.Blocked || !user.Principals.has(group)
	}
	return c
}

// WithoutGrants returns what a folder's chain gives to something that has it as a walls-only parent, or doesn't inherit.
func (c Chain) WithoutGrants() Chain {
	c.Granted = false
	return c
}

// WithLevel returns the chain with the level of one more document or folder.
func (c Chain) WithLevel(level uint8) Chain {
	c.Level = max(c.Level, level)
	return c
}

// Never is the expiry of a version that has none, and the end of a grant that has none.
const Never = math.MaxInt64

// A Version is a document's latest. The zero Version, of a document that has none, is visible to nobody.
type Version struct {
	Number  uint64
	Content uint64
	// Expires is in microseconds since 1970.
	Expires   int64
	Chunks    uint32
	Retracted bool
	// RetractedChunks is sorted, and has no repeats.
	RetractedChunks []uint32
}

// A Chunk is a position in some content, which may be of any version or of none.
type Chunk struct {
	Content  uint64
	Position uint32
}

// Visible reports whether the user may see the chunk at the given time.
func Visible(user *User, chain Chain, latest *Version, chunk Chunk, time int64) bool {
	return Admits(user, chain) && latest.Holds(chunk, time)
}

// Admits is the permission store's half of the rule.
func Admits(user *User, chain Chain) bool {
	return !user.Suspended && user.Level >= chain.Level && chain.Granted && !chain.Blocked
}

// Holds is the version store's half of the rule.
func (v *Version) Holds(chunk Chunk, time int64) bool {
	_, withdrawn := slices.BinarySearch(v.RetractedChunks, chunk.Position)
	return chunk.Content == v.Content && chunk.Position < v.Chunks && !v.Retracted && !withdrawn && time < v.Expires
}

// FirstUnretracted returns the first chunk that has not been retracted by itself.
// If the version doesn't hold that one, it holds none.
func (v *Version) FirstUnretracted() Chunk {
	first := sort.Search(len(v.RetractedChunks), func(i int) bool { return v.RetractedChunks[i] != uint32(i) })
	return Chunk{Content: v.Content, Position: uint32(first)}
}

// HeldChunks is Holds for each chunk of the version's own content.
func (v *Version) HeldChunks(time int64) []bool {
	held := slices.Repeat([]bool{v.Holds(v.FirstUnretracted(), time)}, int(v.Chunks))
	for _, position := range v.RetractedChunks {
		if position < v.Chunks {
			held[position] = false
		}
	}
	return held
}

func (s *Set) meets(subjects Subjects) bool {
	return s.meetsWhere(subjects, func(Principal) bool { return true })
}

// meetsWhere goes through the subjects or the set's members, whichever are fewer, until one that is in both counts.
func (s *Set) meetsWhere(subjects Subjects, counts func(Principal) bool) bool {
	if subjects.Positions != nil && len(s.Members) < len(subjects.Members) {
		for _, p := range s.Members {
			if _, ok := subjects.Positions[p]; ok && counts(p) {
				return true
			}
		}
		return false
	}
	for _, p := range subjects.Members {
		if s.has(p) && counts(p) {
			return true
		}
	}
	return false
}
