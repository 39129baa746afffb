package rules

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/ingest/textfile"
)

type slot struct {
	object   string
	relation Relation
	subject  string
}

// A Set is a state of the permission store, or the rows of some files. The zero Set is empty.
type Set struct {
	// Zone is that of the times in files that have none. Without it, such a time is refused, and a bare date is of UTC.
	Zone *time.Location

	rules []Rule // in the order added
	// index has each rule's place under its slot's hash or, if that is taken, under the next free number.
	// Hashes take a fifth of the room of slots, and give the garbage collector nothing to follow.
	index map[uint64]int
	// from says where each rule stood, if the set was read from files.
	from []textfile.Position
	ends []fileEnd
	// shared has the rows that stand in more than one file.
	shared map[slot]bool
	// digest is that of all the files' rows.
	digest digest
	// vouched has the names of the files' known rows.
	vouched map[string]bool
	// revocations has the rows that stand for those.
	revocations []Rule
	// revokedAt says where each of them is.
	revokedAt map[slot]textfile.Position
	// endRows has the ends that had rows of their own.
	endRows []Rule
	// exported is nil unless the files have such rows.
	exported *exported
	// weakened has the rows that are left out or walls-only, because a file may be cut short. They still introduce their names.
	weakened []Rule
	// malformed has the rows that ReadExport has left out.
	malformed []badRow
}

// push is append that always doubles. With millions of rules, append's smaller steps spend more on copying than on reading.
func push[T any](list []T, item T) []T {
	if len(list) == cap(list) {
		list = slices.Grow(list, len(list))
	}
	return append(list, item)
}

// Len returns the number of rules.
func (s *Set) Len() int { return len(s.rules) }

// All returns the rules in the order added.
func (s *Set) All() iter.Seq[Rule] { return slices.Values(s.rules) }

// Sorted returns the rules by object, relation and subject.
func (s *Set) Sorted() []Rule {
	sorted := slices.Clone(s.rules)
	slices.SortFunc(sorted, CompareRules)
	return sorted
}

// find returns a slot's place, and the key that it has or would get in the index.
func (s *Set) find(wanted slot) (place int, key uint64, ok bool) {
	key = xxh3.HashStringSeed(wanted.subject, xxh3.HashString(wanted.object)+uint64(wanted.relation))
	for ; ; key++ {
		if place, ok = s.index[key]; !ok || s.rules[place].slot() == wanted {
			return place, key, ok
		}
	}
}

// Put adds a rule unless its slot is taken, and returns the slot's place.
func (s *Set) Put(r Rule) (place int) {
	place, key, ok := s.find(r.slot())
	if ok {
		return place
	}
	if s.index == nil {
		s.index = map[uint64]int{}
	}
	s.index[key] = len(s.rules)
	s.rules = push(s.rules, r)
	return len(s.rules) - 1
}

// Add is Put for a row of a file, which must not contradict an earlier one.
// A set is filled with Add alone or with Put alone.
func (s *Set) Add(r Rule, at textfile.Position) error {
	_, err := s.add(r, at)
	return err
}

func (s *Set) add(r Rule, at textfile.Position) (place int, err error) {
	place = s.Put(r)
	if place == len(s.from) {
		s.from = push(s.from, at)
	}
	if earlier := s.rules[place]; !earlier.same(r) {
		s.keepStricter(place, r)
		return place, fmt.Errorf("%s: %q contradicts %q at %s", at, r, earlier, s.from[place])
	}
	return place, nil
}

// Get returns the rule in the same slot as r.
func (s *Set) Get(r Rule) (Rule, bool) {
	if place, _, ok := s.find(r.slot()); ok {
		return s.rules[place], true
	}
	return Rule{}, false
}

// without returns a set that was read from files, less some of its rows.
func (s *Set) without(drop func(place int) bool) *Set {
	rest := &Set{ends: s.ends, shared: s.shared, digest: s.digest, vouched: s.vouched, weakened: s.weakened, malformed: s.malformed}
	rest.revocations, rest.revokedAt, rest.endRows, rest.exported = s.revocations, s.revokedAt, s.endRows, s.exported
	for place, r := range s.rules {
		if !drop(place) {
			rest.Put(r)
			rest.from = push(rest.from, s.from[place])
		}
	}
	return rest
}

func (s *Set) parentOf(object string) string {
	r, _ := s.Get(Rule{Object: object, Relation: Parent})
	return r.Subject
}

// CheckFolders refuses a set that, laid over base, puts a folder inside itself.
func (s *Set) CheckFolders(base *Set) error {
	firstWalk := map[string]int{}
	for walk, r := range s.rules {
		if r.Relation != Parent {
			continue
		}
		for folder := r.Subject; folder != ""; folder = s.parentOver(base, folder) {
			earlier, seen := firstWalk[folder]
			if seen && earlier == walk {
				return s.cycleThrough(base, folder)
			}
			if seen {
				break
			}
			firstWalk[folder] = walk
		}
	}
	return nil
}

func (s *Set) parentOver(base *Set, object string) string {
	if parent := s.parentOf(object); parent != "" {
		return parent
	}
	return base.parentOf(object)
}

// cycleThrough blames a rule of s on the cycle. There is one, since base has no cycle.
func (s *Set) cycleThrough(base *Set, folder string) error {
	for s.parentOf(folder) == "" {
		folder = base.parentOf(folder)
	}
	place, _, _ := s.find(slot{folder, Parent, ""})
	err := fmt.Errorf("%q would put %s inside itself", s.rules[place], escape(folder))
	if place < len(s.from) {
		return s.from[place].Wrap(err)
	}
	return err
}
