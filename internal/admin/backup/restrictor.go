package backup

import (
	"bytes"
	"iter"
	"slices"
	"strconv"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// A restriction is a change that only closes access, provided that the record unless, if any, is still as it was read.
type restriction struct {
	change *picketv1.PermissionChange
	unless *wire.Op
}

// A restrictor works out the changes after which nobody sees what either our facts or
// a survivor's hide from them. It takes the facts of both in key order.
//
// Most facts simply go the stricter way. A membership or a parent brings both grants and walls,
// so where the two sides differ, it is left out and its walls are put on its owner instead.
// The store does that for those that it removes; the restrictor, for those that only the survivor has.
type restrictor struct {
	old  *survivor
	emit func(...restriction) error
	// walls has the objects that the survivor walls each group off from, and those that have moved into
	// them. Memberships come last in key order, so it is whole by the time that they need it.
	walls map[string][]string
	// above caches the survivor's facts that lead upward from a group or folder.
	above map[string][]keys.Fact
	// leftOutByHand has the survivor's memberships and parents that are left out, and that no load will bring back.
	leftOutByHand []string
	ownerFacts
}

// ownerFacts is what has been seen of one owner's facts, which are decided together.
type ownerFacts struct {
	owner keys.Fact
	// level is the owner's level here, and wanted the lowest that it may have.
	level, wanted uint8
	// These are our parent of the owner and the survivor's, if they differ.
	movedFrom, movedTo []byte
	// placedByHand says that a person chose the survivor's parent, so that no load may choose another.
	placedByHand bool
}

func newRestrictor(old *survivor, emit func(...restriction) error) (*restrictor, error) {
	r := &restrictor{old: old, emit: emit, walls: map[string][]string{}, above: map[string][]keys.Fact{}}
	for op, err := range old.records(keys.Through(keys.Folders)) {
		if err != nil {
			return nil, err
		}
		f, err := keys.ParseFact(op.Key, op.Value)
		if err != nil {
			return nil, err
		}
		if f.Relation == keys.Blocked {
			r.walls[string(f.Target)] = append(r.walls[string(f.Target)], f.Name())
		}
	}
	return r, nil
}

func (r *restrictor) take(p pair) error {
	ours, err := keys.ParseFact(p.key, p.ours.GetValue())
	if err != nil {
		return err
	}
	theirs, _ := keys.ParseFact(p.key, p.theirs.GetValue()) // only a key can be malformed
	if ours.Bucket != r.owner.Bucket || !bytes.Equal(ours.Owner, r.owner.Owner) {
		if err := r.endOwner(); err != nil {
			return err
		}
		r.ownerFacts = ownerFacts{owner: ours}
	}

	switch relation := ours.Relation; {
	case ours.Restricts() && p.ours != nil && p.theirs != nil && bytes.Equal(ours.Target, theirs.Target):
		if relation == keys.Level {
			r.level = ours.Level()
		}
		if hasOtherSources(theirs, ours) { // or our own source could lift it
			return r.emit(restriction{change: theirs.Change(true), unless: p.ours})
		}
	case relation == keys.Level && ours.Bucket != keys.Principals:
		r.level, r.wanted = ours.Level(), theirs.Level()
	case relation == keys.Level:
		if theirs.Level() < ours.Level() {
			return r.emit(restriction{change: theirs.Change(true), unless: p.ours})
		}
	case p.ours != nil && p.theirs != nil && bytes.Equal(ours.Target, theirs.Target):
	case ours.Restricts():
		if p.ours == nil {
			return r.emit(restriction{change: theirs.Change(true)})
		}
	case relation == keys.Parent:
		r.movedFrom, r.movedTo = ours.Target, theirs.Target
		r.placedByHand = p.theirs != nil && r.leaveOut(theirs)
	case p.ours != nil:
		return r.emit(restriction{change: ours.Change(false)})
	case relation == keys.MemberOf:
		r.leaveOut(theirs)
		return r.wallLikeGroup(theirs.Name(), string(theirs.Target))
	}
	return nil
}

// leaveOut notes a fact of the survivor's if it was made by hand, and reports whether it was.
func (r *restrictor) leaveOut(f keys.Fact) bool {
	byHand := slices.Contains(sourcesOf(f), keys.ByHand)
	if row := f.Relationship(); byHand {
		r.leftOutByHand = append(r.leftOutByHand, strconv.Quote(row.Object+" "+row.Relation+" "+row.Subject))
	}
	return byHand
}

func sourcesOf(f keys.Fact) []string { return strings.Split(f.Sources(), ",") }

// hasOtherSources reports whether their fact has a source that ours lacks, unless ours is made by hand.
func hasOtherSources(theirs, ours keys.Fact) bool {
	have := sourcesOf(ours)
	return !slices.Contains(have, keys.ByHand) &&
		slices.ContainsFunc(sourcesOf(theirs), func(source string) bool { return !slices.Contains(have, source) })
}

func (r *restrictor) wallLikeGroup(member, group string) error {
	for name, err := range r.ancestors(group) {
		if err != nil {
			return err
		}
		for _, object := range r.walls[name] {
			if err := r.emit(wall(object, member)); err != nil {
				return err
			}
		}
	}
	return nil
}

// endOwner gives a document or folder its level, and the restrictions of the folders that it has moved between.
// It does so too for one that the backup lacks, since a load will bring that back with its grants.
func (r *restrictor) endOwner() error {
	if len(r.movedTo) > 0 {
		for folder, err := range r.ancestors("folder:" + string(r.movedTo)) {
			if err != nil {
				return err
			}
			for _, f := range r.above[folder] {
				switch f.Relation {
				case keys.Level:
					r.wanted = max(r.wanted, f.Level())
				case keys.Blocked:
					r.walls[string(f.Target)] = append(r.walls[string(f.Target)], r.owner.Name())
					err = r.emit(wall(r.owner.Name(), string(f.Target)))
				}
				if err != nil {
					return err
				}
			}
		}
	}
	var last []restriction
	fact := r.owner
	if r.wanted > r.level {
		fact.Relation, fact.Target = keys.Level, []byte{r.wanted}
		last = append(last, restriction{change: fact.Change(true)})
	}
	if len(r.movedFrom) > 0 { // after the level, which this may raise further
		fact.Relation, fact.Target = keys.Parent, r.movedFrom
		last = append(last, restriction{change: fact.Change(false)})
	} else if r.placedByHand { // removing the parent that we lack pins it
		fact.Relation, fact.Target = keys.Parent, r.movedTo
		last = append(last, restriction{change: fact.Change(false)})
	}
	return r.emit(last...)
}

// ancestors yields a group or folder of the survivor's, and every one above it.
func (r *restrictor) ancestors(start string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		seen := map[string]bool{start: true}
		for queue := []string{start}; len(queue) > 0; queue = queue[1:] {
			facts, err := r.factsAbove(queue[0])
			if !yield(queue[0], err) {
				return
			}
			for _, f := range facts {
				name := string(f.Target)
				if f.Relation == keys.Parent {
					name = "folder:" + name
				}
				if (f.Relation == keys.Parent || f.Relation == keys.MemberOf) && !seen[name] {
					seen[name] = true
					queue = append(queue, name)
				}
			}
		}
	}
}

func (r *restrictor) factsAbove(name string) ([]keys.Fact, error) {
	if facts, ok := r.above[name]; ok {
		return facts, nil
	}
	var prefixes [][]byte
	for _, relation := range []keys.Relation{keys.Blocked, keys.Level, keys.MemberOf, keys.Parent} {
		prefixes = append(prefixes, keys.FactKey(name, relation, ""))
	}
	ops, err := r.old.Get(nil, prefixes)
	facts := make([]keys.Fact, len(ops))
	for i := 0; i < len(ops) && err == nil; i++ {
		facts[i], err = keys.ParseFact(ops[i].Key, ops[i].Value)
	}
	r.above[name] = facts
	return facts, err
}

func wall(object, principal string) restriction {
	blocked := &picketv1.Relationship{Object: object, Relation: "blocked", Subject: principal}
	return restriction{change: &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: blocked}}}
}
