package mirror

import (
	"slices"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/schema/keys"
)

// limits are what narrows the grants of one document, folder, user or group. The row's name is its owner's keys.FactPrefix.
type limits struct {
	required set
	// others counts the owner's rows in state.ends, and its departures.
	others int32
}

// An end is that of one viewer or membership. The row's name is the key of its fact.
type end struct {
	until   int64
	present bool
}

// applyLimits tells each edit of a limit whether its owner has any left. The required groups must have been retained.
func (s *state) applyLimits(all []edit) {
	ends := s.scratch.choose(all, func(e *edit) bool { return e.Relation.IsEnd() })
	defer ends.done()
	s.ends.update(ends.len(), func(i int) []byte { return ends.at(i).key }, func(i int, row *end, _ *sets) {
		e := ends.at(i)
		if row.present {
			e.gained--
		}
		if *row = (end{}); e.present {
			*row = end{until: e.Until, present: true}
			e.gained++
		}
	})
	edits := s.scratch.choose(all, (*edit).isLimit)
	defer edits.done()
	s.limits.update(edits.len(), func(i int) []byte { return edits.at(i).prefix() }, func(i int, row *limits, in *sets) {
		e := edits.at(i)
		if e.Relation == keys.Requires {
			e.changeSet(&row.required, in, e.present)
		} else {
			row.others += e.gained
		}
		e.leavesLimits = *row != limits{}
	})
}

func (e *edit) isLimit() bool {
	return e.Relation == keys.Requires || e.Relation.IsEnd() || e.Relation == keys.Departure
}

// prefix returns the keys.FactPrefix of a limit's owner.
func (e *edit) prefix() []byte { return e.key[:len(e.key)-len(e.Target)-1] }

// An owner is a row of documents, folders or principals. Its bucket is keys.Folders, keys.Principals, or 0 for any document.
type owner struct {
	bucket keys.Bucket
	id     id
}

func documentOwner(i id) owner { return owner{0, i} }
func folderOwner(i id) owner   { return owner{keys.Folders, i} }

// usualKeySize keeps most keys off the heap.
const usualKeySize = 256

// appendPrefix appends an owner's keys.FactPrefix.
func (s *state) appendPrefix(key []byte, o owner) []byte {
	switch o.bucket {
	case keys.Principals:
		return keys.AppendFactPrefix(key, o.bucket, s.principals.name(o.id))
	case keys.Folders:
		return keys.AppendFactPrefix(key, o.bucket, s.folders.name(o.id))
	default:
		name := s.documents.name(o.id)
		return keys.AppendFactPrefix(key, keys.Partition(string(name)), name)
	}
}

// required returns the groups that a document or folder requires.
func (s *state) required(o owner) access.Subjects {
	l, in := s.limits.row(s.limits.find(s.appendPrefix(make([]byte, 0, usualKeySize), o)))
	return in.subjects(l.required)
}

// until returns the end of a document's or folder's viewer, or of a principal's membership in a group.
func (s *state) until(o owner, target access.Principal) int64 {
	relation := keys.ViewerEnd
	if o.bucket == keys.Principals {
		relation = keys.MemberEnd
	}
	key := append(s.appendPrefix(make([]byte, 0, usualKeySize), o), byte(relation))
	if e, _ := s.ends.row(s.ends.find(append(key, s.principals.name(id(target))...))); e.present {
		return e.until
	}
	return access.Never
}

// lasting returns those of an owner's viewers or groups that still grant at some time.
func (s *state) lasting(o owner, targets []access.Principal, time int64) []access.Principal {
	return slices.DeleteFunc(slices.Clone(targets), func(p access.Principal) bool { return !access.Lasts(s.until(o, p), time) })
}

// grantingGroupsOf returns the groups that a member is directly in at some time, and whether it has only the walls of others.
func (s *state) grantingGroupsOf(member access.Principal, time int64) (groups []access.Principal, hasOthers bool) {
	p, in := s.principals.row(id(member))
	all := in.subjects(p.groups).Members
	if groups = all; p.limited {
		groups = s.lasting(owner{keys.Principals, id(member)}, all, time)
	}
	return groups, p.wallGroups != 0 || len(groups) < len(all)
}
