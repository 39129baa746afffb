package mirror

import (
	"slices"

	"larkmoor.example/picket/internal/consistency/access"
)

// narrow is the most members that a set has without an index of them.
const narrow = 64

// A set of principals is 0 if it is empty. Otherwise it is where a narrow set's
// members begin in the arena, or wideBit plus a wide set's position.
type set uint32

const wideBit set = 1 << 31

func (s set) isWide() bool { return s >= wideBit }

// sets holds the sets of one shard's rows. Adding or removing a member takes the same time however large its set is.
type sets struct {
	arena []access.Principal // each narrow set is its size, and then its members
	wide  []access.Subjects
	// garbage is about how many principals would fit in the room that a rebuild would free.
	garbage int
}

// subjects returns a set's members, which are valid until the next change.
func (s *sets) subjects(of set) access.Subjects {
	switch {
	case of == 0:
		return access.Subjects{}
	case of.isWide():
		return s.wide[of-wideBit]
	}
	return access.Subjects{Members: s.arena[of:][:s.arena[of-1]]}
}

// position returns where p is among the members, or -1.
func position(in access.Subjects, p access.Principal) int {
	if in.Positions == nil {
		return slices.Index(in.Members, p)
	}
	if at, ok := in.Positions[p]; ok {
		return int(at)
	}
	return -1
}

// add reports whether p was new to the set.
func (s *sets) add(to *set, p access.Principal) bool {
	old := s.subjects(*to)
	size := len(old.Members)
	switch {
	case position(old, p) >= 0:
		return false
	case to.isWide():
		old.Positions[p] = uint32(size)
		old.Members = append(old.Members, p)
		s.wide[*to-wideBit] = old
	case size > 0 && size < narrow && int(*to)+size == len(s.arena): // nothing lies after it
		s.arena = append(s.arena, p)
		s.arena[*to-1]++
	default:
		var room [narrow + 1]access.Principal
		s.replace(to, append(append(room[:0], old.Members...), p))
	}
	return true
}

// remove reports whether p was in the set. The last member takes its place.
func (s *sets) remove(from *set, p access.Principal) bool {
	old := s.subjects(*from)
	at, last := position(old, p), len(old.Members)-1
	if at < 0 {
		return false
	}
	old.Members[at] = old.Members[last]
	switch {
	case last == 0 || from.isWide() && last < cap(old.Members)/4: // maps and slices don't shrink by themselves
		s.replace(from, old.Members[:last])
	case from.isWide():
		old.Positions[old.Members[at]] = uint32(at)
		delete(old.Positions, p)
		s.wide[*from-wideBit].Members = old.Members[:last]
	default:
		s.arena[*from-1]--
		s.garbage++
	}
	return true
}

// replace stores a copy of the members as a new set, in place of the old one.
func (s *sets) replace(old *set, members []access.Principal) {
	if old.isWide() {
		s.wide[*old-wideBit] = access.Subjects{}
		s.garbage += narrow
	} else if *old != 0 {
		s.garbage += 1 + int(s.arena[*old-1])
	}
	*old = s.store(members)
}

func (s *sets) store(members []access.Principal) set {
	if len(members) == 0 {
		return 0
	}
	if len(members) <= narrow {
		s.arena = append(append(s.arena, access.Principal(len(members))), members...)
		return set(len(s.arena) - len(members))
	}
	return s.storeWide(indexed(append([]access.Principal(nil), members...)))
}

// indexed returns the members as a wide set.
func indexed(members []access.Principal) access.Subjects {
	positions := make(map[access.Principal]uint32, len(members))
	for at, p := range members {
		positions[p] = uint32(at)
	}
	return access.Subjects{Members: members, Positions: positions}
}

func (s *sets) storeWide(subjects access.Subjects) set {
	s.wide = append(s.wide, subjects)
	return wideBit + set(len(s.wide)-1)
}

// adopt takes over a set from the sets that these replace.
func (s *sets) adopt(old set, from *sets) set {
	if old.isWide() {
		return s.storeWide(from.subjects(old))
	}
	return s.store(from.subjects(old).Members)
}
