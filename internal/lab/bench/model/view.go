package model

import (
	"math"
	"math/bits"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// A standing is what the top part of a chain says about one user.
type standing uint8

const (
	ungranted standing = iota
	granted
	barred // by a wall, a level or a required group, whatever comes below
)

// A view is one user's access at one snapshot.
type view struct {
	*History
	at    Snapshot
	user  larkmoor.Principal
	level uint8
	// A steady view holds only what no write of a run can take away. It counts
	// every toggled wall and no toggled grant, and no volatile document.
	steady bool
	// The groups whose grants and whose walls count. They differ in a steady view, and after a membership has ended.
	grants, walls groupSet
}

type groupSet [(larkmoor.Groups + 63) / 64]uint64

func (s *groupSet) has(g larkmoor.Principal) bool { return s[g>>6]>>(g&63)&1 != 0 }

func (s *groupSet) add(g larkmoor.Principal) { s[g>>6] |= 1 << (g & 63) }

func (h *History) view(user uint32, at Snapshot) *view {
	v := &view{History: h, at: at, user: larkmoor.UserPrincipal(user), level: h.World.Users[user].Level}
	h.climb(v.user, &v.grants, func(toggle int) bool { return h.isOn(toggle, at.Permissions) })
	v.walls = v.grants
	v.addEndedWalls(func(toggle int) bool { return h.isOn(toggle, at.Permissions) })
	return v
}

func (h *History) steadyView(user uint32, time int64) *view {
	v := &view{History: h, at: Snapshot{Time: time}, user: larkmoor.UserPrincipal(user), level: h.World.Users[user].Level, steady: true}
	h.climb(v.user, &v.grants, func(int) bool { return false })
	h.climb(v.user, &v.walls, func(int) bool { return true })
	v.addEndedWalls(func(int) bool { return true })
	return v
}

// addEndedWalls adds the group that the user's membership has ended in, if any, and those above it.
func (v *view) addEndedWalls(isOn func(toggle int) bool) {
	if group, ok := v.World.EndedIn[v.user]; ok {
		v.walls.add(group)
		v.climb(group, &v.walls, isOn)
	}
}

// climb adds every group above a member.
func (h *History) climb(member larkmoor.Principal, found *groupSet, isOn func(toggle int) bool) {
	enter := func(g larkmoor.Principal) {
		if !found.has(g) {
			found.add(g)
			h.climb(g, found, isOn)
		}
	}
	for _, group := range h.World.MemberOf[member] {
		enter(group)
	}
	for _, toggle := range h.memberships[member] {
		if isOn(toggle) {
			enter(larkmoor.Principal(h.World.Toggles[toggle].Object))
		}
	}
}

func (v *view) among(groups *groupSet, p larkmoor.Principal) bool {
	return p == v.user || p >= 0 && p < larkmoor.Groups && groups.has(p)
}

// below carries a standing one step down a chain.
func (v *view) below(s standing, rule *larkmoor.Rule, toggles []int) standing {
	if s == barred || rule.Level > v.level || v.among(&v.walls, rule.Blocked) {
		return barred
	}
	if rule.Required != larkmoor.Nobody && !v.grants.has(rule.Required) {
		return barred
	}
	if rule.Private {
		s = ungranted
	}
	if v.among(&v.grants, rule.Viewers[0]) && v.at.Time < rule.FirstEnds.Time() || v.among(&v.grants, rule.Viewers[1]) {
		s = granted
	}
	for _, i := range toggles {
		t := &v.World.Toggles[i]
		if t.Relation == larkmoor.DocBlocked {
			if v.among(&v.walls, t.Subject) && (v.steady || v.isOn(i, v.at.Permissions)) {
				return barred
			}
		} else if !v.steady && v.among(&v.grants, t.Subject) && v.isOn(i, v.at.Permissions) {
			s = granted
		}
	}
	return s
}

func (v *view) inFolder(folder uint32) standing {
	above := ungranted
	if folder != 0 {
		above = v.inFolder(v.World.Folders[folder].Parent)
	}
	return v.below(above, &v.World.Folders[folder].Rule, v.onFolder[folder])
}

// above carries the standing in the leaf that a document was loaded under down to the document's own folder.
func (v *view) above(d *document, s standing) standing {
	if d.claim == nil {
		return s
	}
	switch {
	case d.move == nil:
	case v.steady: // the worse of its two places
		if away := v.inFolder(d.move.To); s != barred && away != granted {
			s = away
		}
	case isOnAt(v.Moves[d.Claim], v.at.Permissions):
		s = v.inFolder(d.move.To)
	}
	return v.below(s, d.claim, nil)
}

// sees returns how many of a document's first chunks the user may see, and of which version.
func (v *view) sees(d *document, inFolder standing) (uint32, Version) {
	if v.below(v.above(d, inFolder), &d.Rule, d.toggles) != granted || v.steady && d.volatile {
		return 0, Version{}
	}
	version := d.at(v.at.Versions)
	return d.liveChunks(version, v.at.Time), version
}

// Fence is a snapshot that includes every write.
func Fence(time int64) Snapshot {
	return Snapshot{Revisions: Revisions{math.MaxUint64, math.MaxUint64}, Time: time}
}

// Principals counts a user's principals at a snapshot.
func (h *History) Principals(user uint32, at Snapshot) int {
	count := 1
	for _, word := range &h.view(user, at).grants {
		count += bits.OnesCount64(word)
	}
	return count
}

// SteadyDocuments returns up to n documents that the user sees throughout any run, looking from one document on.
func (h *History) SteadyDocuments(user, from uint32, n int, time int64) (found []uint32) {
	v := h.steadyView(user, time)
	for i := 0; i < h.World.Documents && len(found) < n; i++ {
		d := h.document((from + uint32(i)) % uint32(h.World.Documents))
		if chunks, _ := v.sees(&d, v.inFolder(d.Folder)); chunks > 0 {
			found = append(found, d.ID)
		}
	}
	return found
}
