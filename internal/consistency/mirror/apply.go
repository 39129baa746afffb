package mirror

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// apply has the effect of applying the ops in order.
func (s *state) apply(store token.Store, ops []*wire.Op) error {
	rows := make([]*wire.Op, 0, len(ops))
	for _, op := range ops {
		if len(op.Key) < 2 {
			return fmt.Errorf("the %s has a malformed key %q", store, op.Key)
		}
		switch bucket := keys.BucketOf(op.Key); {
		case store == token.Permissions && bucket.HoldsFacts(), store == token.Versions && bucket < keys.Partitions:
			rows = append(rows, op)
		case store == token.Permissions && bytes.Equal(op.Key, keys.HoldKey):
			s.hold = ""
			if !op.Deleted {
				s.hold = "reads are on hold: " + string(op.Value)
			}
		case bytes.Equal(op.Key, keys.LossKey):
			s.loss[store] = ""
			if !op.Deleted {
				s.loss[store] = fmt.Sprintf("reads are on hold: the %s has lost acknowledged writes (%s); "+
					"repeat the latest %s, then run picket release", store, op.Value, keys.ToRepeat)
			}
		}
	}
	if store == token.Permissions {
		return s.applyFacts(rows)
	}
	return s.applyVersions(rows)
}

// An edit is one op of the permission store, on its way through applyFacts.
type edit struct {
	keys.Fact
	key []byte
	// target is the principal or folder that it names, and oldParent the folder that it replaced.
	target, oldParent id
	// gained is 1 if a set gained the target, and -1 if one lost it.
	// It is 0 for a fact that was there, and only has other sources now, or has gone from one set to another.
	gained  int32
	present bool
	// leavesLimits says that the owner of a limit has some, once the edit is made.
	leavesLimits bool
}

// applyFacts keeps the tables' one rule: an id is retained before it is stored in
// a row, and is released only after it has been taken out.
func (s *state) applyFacts(ops []*wire.Op) error {
	room := s.scratch.edits.take(len(ops))
	defer s.scratch.edits.put(room)
	edits := (*room)[:len(ops)]
	for i, op := range ops {
		fact, err := keys.ParseFact(op.Key, op.Value)
		if err != nil {
			return err
		}
		edits[i] = edit{Fact: fact, key: op.Key, present: !op.Deleted}
	}
	ofDepartures := s.scratch.choose(edits, func(e *edit) bool { return e.Relation.IsOfDepartures() })
	defer ofDepartures.done()
	if err := s.departures.applyAll(ofDepartures, &s.departing); err != nil {
		return err
	}
	toPrincipals := s.scratch.choose(edits, func(e *edit) bool {
		return e.Relation == keys.Viewer || e.Relation == keys.Blocked || e.Relation == keys.MemberOf || e.Relation == keys.Requires
	})
	defer toPrincipals.done()
	toFolders := s.scratch.choose(edits, func(e *edit) bool { return e.Relation == keys.Parent && e.present })
	defer toFolders.done()

	retainTargets(&s.principals, toPrincipals)
	retainTargets(&s.folders, toFolders)
	s.applyLimits(edits)

	updateOwners(&s.principals, edits, func(e *edit) bool { return e.Bucket == keys.Principals && !e.Relation.IsOfDepartures() }, (*principal).apply)
	updateOwners(&s.folders, edits, func(e *edit) bool { return e.Bucket == keys.Folders }, (*rule).apply)
	updateOwners(&s.documents, edits, func(e *edit) bool { return e.Bucket < keys.Partitions }, (*document).apply)

	// A set that gained its target keeps the edit's reference. One that lost it gives up its own as well.
	target := func(i int) id { return toPrincipals.at(i).target }
	s.principals.release(toPrincipals.len(), target, func(i int, _ *principal) (references int32) { return 1 - toPrincipals.at(i).gained })
	var left []id
	for i := range edits {
		if edits[i].oldParent != 0 {
			left = append(left, edits[i].oldParent)
		}
	}
	s.folders.release(len(left), func(i int) id { return left[i] }, func(int, *rule) int32 { return 1 })
	return nil
}

// A selection is some edits, in their order.
type selection struct {
	edits  []edit
	chosen *[]int32
	from   *pool[int32]
}

func (s *scratch) choose(edits []edit, wanted func(*edit) bool) selection {
	chosen := s.indexes.take(len(edits))
	for i := range edits {
		if wanted(&edits[i]) {
			*chosen = append(*chosen, int32(i))
		}
	}
	return selection{edits, chosen, s.indexes}
}

func (s selection) len() int       { return len(*s.chosen) }
func (s selection) at(i int) *edit { return &s.edits[(*s.chosen)[i]] }
func (s selection) done()          { s.from.put(s.chosen) }

func retainTargets[Row comparable](t *table[Row], edits selection) {
	name := func(i int) []byte { return edits.at(i).Target }
	t.retain(edits.len(), name, func(i int, target id) { edits.at(i).target = target })
}

func updateOwners[Row comparable](t *table[Row], all []edit, owns func(*edit) bool, apply func(*Row, *edit, *sets)) {
	edits := t.scratch.choose(all, owns)
	defer edits.done()
	name := func(i int) []byte { return edits.at(i).Owner }
	t.update(edits.len(), name, func(i int, row *Row, in *sets) { apply(row, edits.at(i), in) })
}

func (p *principal) apply(e *edit, in *sets) {
	switch e.Relation {
	case keys.MemberOf:
		e.changeSet(&p.groups, in, e.present && !e.WallsOnly)
		e.changeSet(&p.wallGroups, in, e.present && e.WallsOnly)
	case keys.Level:
		p.level = e.level()
	case keys.Suspended:
		p.suspended = e.present
	case keys.MemberEnd:
		p.limited = e.leavesLimits
	default:
	}
}

func (r *rule) apply(e *edit, in *sets) {
	switch e.Relation {
	case keys.Viewer:
		e.changeSet(&r.viewers, in, e.present)
	case keys.Blocked:
		e.changeSet(&r.blocked, in, e.present)
	case keys.Parent:
		e.oldParent, r.parent = id(r.parent), uint32(e.target)
		r.wallsOnly = e.present && e.WallsOnly
	case keys.Level:
		r.level = e.level()
	case keys.NoInherit:
		r.noInherit = e.present
	case keys.Requires, keys.ViewerEnd, keys.Departure:
		r.limited = e.leavesLimits
	default:
	}
}

func (e *edit) changeSet(members *set, in *sets, wanted bool) {
	if wanted && in.add(members, access.Principal(e.target)) {
		e.gained++
	} else if !wanted && in.remove(members, access.Principal(e.target)) {
		e.gained--
	}
}

func (e *edit) level() uint8 {
	if !e.present {
		return 0
	}
	return e.Level()
}

func (s *state) applyVersions(ops []*wire.Op) error {
	var failure atomic.Value
	name := func(i int) []byte { return keys.Name(ops[i].Key) }
	s.documents.update(len(ops), name, func(i int, d *document, _ *sets) {
		if err := s.applyVersion(d, ops[i]); err != nil {
			failure.Store(err)
		}
	})
	err, _ := failure.Load().(error)
	return err
}

func (s *state) applyVersion(d *document, op *wire.Op) error {
	name := keys.Name(op.Key)
	var v wire.Version
	var expires int64
	if !op.Deleted {
		if err := v.UnmarshalVT(op.Value); err != nil {
			return fmt.Errorf("version of %q: %w", name, err)
		}
		expires = access.Never
		if v.Expires != nil {
			expires = *v.Expires
		}
	}
	title := TitleOf(name, &v)
	if title.WithholdsAny() { // values may be compared after the title, and the record has no revision for that
		title.ValuesChanged = max(title.ValuesChanged, s.applying)
	}
	s.setRecord(name, d, record{
		number: v.Number, textSince: v.TextSince, expires: expires, chunks: v.Chunks,
		shard: uint16(v.Shard), retracted: v.Retracted, someRetracted: len(v.RetractedChunks) > 0 || title != Title{},
		moved: len(v.PresentIds) > 0,
	})
	r := &s.retractions[s.documents.number(s.documents.hash(name))]
	earlier := binary.LittleEndian.Uint64(d.content[:])
	r.Relabellings.noteVersion(name, &v, earlier != v.Content, s.applying)
	if earlier != 0 && earlier != v.Content && v.TextSince == 0 {
		r.resaves.note(keys.HashBytes(name), time.Now())
	}
	binary.LittleEndian.PutUint64(d.content[:], v.Content)
	r.note(name, v.RetractedChunks, title, keys.LabelUnchecked(string(name), &v), v.PresentIds)
	return nil
}
