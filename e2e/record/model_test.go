package record

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	pb "larkmoor.example/picket/gen/picket/v1"
)

// A fact is a relationship, {object, "level"} or {user, "suspended"}.
type fact [3]string

// rules is the permission store: each fact that holds, with 1 or its level.
type rules map[fact]uint32

// A version is never changed once it is in a state.
type version struct {
	number    uint64
	content   *pb.Document
	expires   time.Time
	retracted map[uint32]bool
	withdrawn bool
}

// A step is a store's whole state after one write.
type step struct {
	write
	revision  uint64
	rules     rules
	documents map[string]*version
	// lastSent is over this step and those before it, firstSaved over it and those after.
	lastSent, firstSaved time.Time
}

// A model is each store's history. Step 0 is the empty store.
type model [2][]step

func replay(r *record) model {
	m := model{{{rules: rules{}}}, {{documents: map[string]*version{}}}}
	for _, w := range r.writes {
		m[w.store] = append(m[w.store], step{write: w, revision: r.points[w.token].revision[w.store]})
	}
	for _, steps := range m {
		slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.revision, b.revision) })
		for i := 1; i < len(steps); i++ {
			s, before := &steps[i], steps[i-1]
			s.rules, s.documents = maps.Clone(before.rules), maps.Clone(before.documents)
			s.apply()
			s.lastSent = slices.MaxFunc([]time.Time{s.start, before.lastSent}, time.Time.Compare)
		}
		first := time.Now()
		for i := len(steps) - 1; i > 0; i-- {
			first = slices.MinFunc([]time.Time{first, steps[i].end}, time.Time.Compare)
			steps[i].firstSaved = first
		}
	}
	return m
}

func (s *step) apply() {
	for _, change := range s.changes {
		s.rules.apply(change)
	}
	for _, d := range s.put {
		next := &version{number: 1, content: d, retracted: map[uint32]bool{}}
		if old := s.documents[d.Id]; old != nil {
			next.number, next.expires = old.number+1, old.expires
		}
		if d.NeverExpires {
			next.expires = time.Time{}
		}
		s.documents[d.Id] = next
	}
	if s.retract != nil {
		next := *s.documents[s.retract.DocumentId]
		next.retracted, next.withdrawn = maps.Clone(next.retracted), next.withdrawn || len(s.retract.Chunks) == 0
		for _, chunk := range s.retract.Chunks {
			next.retracted[chunk] = true
		}
		s.documents[s.retract.DocumentId] = &next
	}
	for _, id := range s.expiry.GetDocumentIds() {
		next := *s.documents[id]
		next.expires = s.expiry.ExpiresAt.AsTime()
		s.documents[id] = &next
	}
}

func (r rules) apply(change *pb.PermissionChange) {
	switch c := change.Change.(type) {
	case *pb.PermissionChange_Add:
		if c.Add.Relation == "parent" {
			delete(r, fact{c.Add.Object, "parent", r.parent(c.Add.Object)})
		}
		r[fact{c.Add.Object, c.Add.Relation, c.Add.Subject}] = 1
	case *pb.PermissionChange_Remove:
		delete(r, fact{c.Remove.Object, c.Remove.Relation, c.Remove.Subject})
	case *pb.PermissionChange_SetLevel:
		if r[fact{c.SetLevel.Object, "level"}] = c.SetLevel.GetLevel(); c.SetLevel.GetLevel() == 0 {
			delete(r, fact{c.SetLevel.Object, "level"})
		}
	case *pb.PermissionChange_Suspend:
		r[fact{c.Suspend, "suspended"}] = 1
	case *pb.PermissionChange_Resume:
		delete(r, fact{c.Resume, "suspended"})
	}
}

func (r rules) parent(object string) string {
	for _, folder := range folders {
		if r[fact{object, "parent", folder}] > 0 {
			return folder
		}
	}
	return ""
}

func (r rules) principals(user string) []string {
	found := []string{"user:" + user}
	for i := 0; i < len(found); i++ {
		for _, group := range groups {
			if r[fact{group, "member", found[i]}] > 0 && !slices.Contains(found, group) {
				found = append(found, group)
			}
		}
	}
	return found
}

// An access is what the rules say of one user and one document.
type access struct {
	chain             []string
	grants            []fact
	walled, suspended bool
	level, required   uint32
}

// access takes the user's principals, of which the user is the first.
func (r rules) access(principals []string, document string) access {
	a := access{level: r[fact{principals[0], "level"}], suspended: r[fact{principals[0], "suspended"}] > 0}
	for object := "doc:" + document; object != ""; object = r.parent(object) {
		a.chain, a.required = append(a.chain, object), max(a.required, r[fact{object, "level"}])
		for _, principal := range principals {
			if grant := (fact{object, "viewer", principal}); r[grant] > 0 {
				a.grants = append(a.grants, grant)
			}
			a.walled = a.walled || r[fact{object, "blocked", principal}] > 0
		}
	}
	return a
}

func (a access) allowed() bool {
	return len(a.grants) > 0 && !a.walled && !a.suspended && a.level >= a.required
}

func (v *version) expired(at time.Time) bool { return !v.expires.IsZero() && !at.Before(v.expires) }

// live returns the chunks that may be shown at a time.
func (v *version) live(at time.Time) (chunks []uint32) {
	if v == nil || v.withdrawn || v.expired(at) {
		return nil
	}
	for i := range uint32(len(v.content.Chunks)) {
		if !v.retracted[i] {
			chunks = append(chunks, i)
		}
	}
	return chunks
}

// index finds a store's last step at a point.
func (m model) index(store int, at point) int {
	return sort.Search(len(m[store]), func(i int) bool { return m[store][i].revision > at.revision[store] }) - 1
}

func (m model) at(p point) (rules, map[string]*version) {
	return m[permissions][m.index(permissions, p)].rules, m[versions][m.index(versions, p)].documents
}

// bounds returns when the last write inside a point was sent, and when the first outside it was saved.
func (m model) bounds(p point) (lastSent, firstMissed time.Time) {
	firstMissed = time.Now()
	for store, steps := range m {
		i := m.index(store, p)
		if steps[i].lastSent.After(lastSent) {
			lastSent = steps[i].lastSent
		}
		if i+1 < len(steps) && steps[i+1].firstSaved.Before(firstMissed) {
			firstMissed = steps[i+1].firstSaved
		}
	}
	return lastSent, firstMissed
}

// during returns the states that a store may have had from a step until a time.
func (m model) during(store, from int, until time.Time) []step {
	last := from
	for i := from; i < len(m[store]); i++ {
		if m[store][i].start.Before(until) {
			last = i
		}
	}
	return m[store][from : last+1]
}

// kept returns the versions that one grant kept visible to a user, unchanged, from two steps until a time.
func (m model) kept(user string, from [2]int, until time.Time) map[string]*version {
	kept := maps.Clone(m[versions][from[versions]].documents)
	for _, s := range m.during(versions, from[versions], until) {
		maps.DeleteFunc(kept, func(id string, v *version) bool {
			return s.documents[id] != v || len(v.live(until.Add(time.Second))) == 0
		})
	}
	first := map[string]access{}
	for i, s := range m.during(permissions, from[permissions], until) {
		principals := s.rules.principals(user)
		for id := range kept {
			now := s.rules.access(principals, id)
			if i > 0 {
				now.grants = slices.DeleteFunc(now.grants, func(grant fact) bool { return !slices.Contains(first[id].grants, grant) })
			}
			if !now.allowed() || i > 0 && !slices.Equal(now.chain, first[id].chain) {
				delete(kept, id)
			}
			first[id] = now
		}
	}
	return kept
}

// flat spells out the facts.
func (r rules) flat() map[string]uint32 {
	all := map[string]uint32{}
	for f, value := range r {
		all[strings.TrimSpace(strings.Join(f[:], " "))] = value
	}
	return all
}
