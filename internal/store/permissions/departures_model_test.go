package permissions_test

import (
	"maps"
	"math"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/ingest/rules"
)

// This is the rule of departures in plain words, over whole listings. It shares nothing with the store.

const never = math.MaxInt64

type pair struct{ object, principal string }

// A listing is the rows of a store, and its revocations. A revocation is an end at time 0.
type listing struct {
	parents                   map[string]string
	viewers, members, blocked map[pair]bool
	ends                      map[pair]int64
	revoked                   map[pair]bool
}

func listingOf(state *rules.State, revoked []rules.Rule) listing {
	l := listing{map[string]string{}, map[pair]bool{}, map[pair]bool{}, map[pair]bool{}, map[pair]int64{}, map[pair]bool{}}
	for r := range state.All() {
		switch p := (pair{r.Object, r.Subject}); r.Relation {
		case rules.Parent:
			l.parents[r.Object] = r.Subject
		case rules.ViewerEnd:
			l.ends[p] = r.Until
		case rules.Viewer:
			l.viewers[p] = true
		case rules.Member:
			l.members[p] = true
		default:
			l.blocked[p] = true
		}
	}
	for _, r := range revoked {
		l.revoked[pair{r.Object, r.Subject}] = true
	}
	return l
}

func (l listing) principals(member string) map[string]bool {
	found := map[string]bool{member: true}
	for size := 0; size < len(found); {
		size = len(found)
		for m := range l.members {
			if found[m.principal] {
				found[m.object] = true
			}
		}
	}
	return found
}

func (l listing) path(name string) (path []string) {
	for ; name != ""; name = l.parents[name] {
		path = append(path, name)
	}
	return path
}

type grant struct {
	principal string
	until     int64
}

func (l listing) grants(path ...string) (all []grant) {
	for v := range l.viewers {
		if until, hasEnd := l.ends[v]; slices.Contains(path, v.object) && hasEnd {
			all = append(all, grant{v.principal, until})
		} else if slices.Contains(path, v.object) {
			all = append(all, grant{v.principal, never})
		}
	}
	return all
}

func admits(grants []grant, principals map[string]bool, at int64) bool {
	return slices.ContainsFunc(grants, func(g grant) bool { return principals[g.principal] && at < g.until })
}

type exclusion struct {
	pair
	from int64
}

func (l listing) exclusions(holders ...string) (all []exclusion) {
	for p, end := range l.ends {
		if !l.revoked[p] {
			all = append(all, exclusion{p, end})
		}
	}
	for p := range l.revoked {
		all = append(all, exclusion{p, 0})
	}
	return slices.DeleteFunc(all, func(e exclusion) bool { return !slices.Contains(holders, e.object) })
}

// withEndsOf returns the listing with the ends that a later one has brought forward.
func (l listing) withEndsOf(later listing) listing {
	l.ends = maps.Clone(l.ends)
	for p, end := range later.ends {
		if was, had := l.ends[p]; !had || end < was {
			l.ends[p] = end
		}
	}
	return l
}

type named struct {
	exclusion
	// groups is set for a user who was revoked by name.
	groups   map[string]bool
	isLifted bool
}

type modelDeparture struct {
	named  []*named
	spared []grant
	serial int
}

type model struct {
	departures map[string][]modelDeparture
	// covered has, while something is on its way, the exclusions that it has departed from.
	covered map[string][]exclusion
	// former has the serial at which a member left a group.
	former map[pair]int
	all    []*named
	serial int
	// renamed is a new id until its load is over.
	renamed string
}

func (m *model) freeze(l listing, path []string, mover string, holders []string) {
	object, d := path[0], modelDeparture{spared: l.grants(path...), serial: m.serial}
	for _, e := range l.exclusions(holders...) {
		if slices.ContainsFunc(m.covered[mover], func(c exclusion) bool { return c.pair == e.pair && c.from <= e.from }) {
			continue
		}
		n := &named{exclusion: e}
		if e.from == 0 && strings.HasPrefix(e.principal, "user:") {
			n.groups = l.principals(e.principal)
		}
		d.named, m.all = append(d.named, n), append(m.all, n)
	}
	for _, n := range d.named {
		m.covered[mover] = append(m.covered[mover], n.exclusion)
	}
	m.departures[object] = append(m.departures[object], d)
}

func (m *model) inherited(l listing, name string) (copies []modelDeparture) {
	path := l.path(name)
	for i, folder := range path[1:] {
		for _, d := range m.departures[folder] {
			copies = append(copies, modelDeparture{d.named, slices.Concat(d.spared, l.grants(path[:i+2]...)), d.serial})
		}
	}
	return copies
}

// rename takes the listing before the load that gives a text a new id.
func (m *model) rename(l listing, old, next string) {
	m.freeze(l, l.path(old), old, l.path(old))
	m.renamed, m.departures[next] = next, slices.Concat(m.departures[old], m.inherited(l, old))
	for _, e := range m.covered[old] {
		if e.object == old {
			e.object = next
		}
		m.covered[next] = append(m.covered[next], e)
	}
}

// arrive follows that load, and adds the ends that it has brought.
func (m *model) arrive(l listing, oldPath []string, next string) {
	if l.parents[next] != "" {
		delete(m.covered, next)
	}
	m.renamed = ""
	had := len(m.departures[oldPath[0]])
	m.freeze(l, oldPath, oldPath[0], oldPath)
	m.departures[next] = append(m.departures[next], m.departures[oldPath[0]][had:]...)
}

func (m *model) sync(before, after listing, objects, members []string) {
	inherited, ended := map[string][]modelDeparture{}, before.withEndsOf(after)
	movers := slices.DeleteFunc(slices.Clone(objects), func(name string) bool { return before.parents[name] == after.parents[name] })
	for _, mover := range movers {
		if mover != m.renamed {
			inherited[mover] = m.inherited(ended, mover)
		}
	}
	for _, mover := range movers {
		l := ended
		if before.parents[mover] == "" {
			l = before
		}
		m.freeze(l, l.path(mover), mover, l.path(mover))
		for _, holder := range objects {
			if slices.Contains(l.path(holder)[1:], mover) {
				m.freeze(l, l.path(holder), mover, []string{holder})
			}
		}
		m.departures[mover] = append(m.departures[mover], inherited[mover]...)
		if after.parents[mover] != "" {
			delete(m.covered, mover)
		}
	}
	for p, was := range before.ends {
		for _, object := range objects {
			if is := after.ends[p]; is > was && after.viewers[p] && slices.Contains(after.path(object), p.object) {
				m.postpone(object, p, was, is)
			}
		}
	}
	earlier := maps.Clone(m.former)
	for _, member := range members {
		for group := range before.principals(member) {
			if after.principals(member)[group] {
				continue
			}
			m.former[pair{group, member}] = m.serial
			for p, serial := range earlier {
				if p.principal == group {
					m.former[pair{p.object, member}] = max(serial, m.former[pair{p.object, member}])
				}
			}
		}
	}
	m.serial++
}

func (m *model) postpone(object string, p pair, was, is int64) {
	for i, d := range m.departures[object] {
		isOwn := slices.ContainsFunc(d.named, func(n *named) bool { return n.pair == p })
		if slices.ContainsFunc(d.spared, func(g grant) bool { return g.principal == p.principal && (g.until == was || g.until > was && isOwn) }) {
			m.departures[object][i].spared = append(slices.Clone(d.spared), grant{p.principal, is})
		}
	}
}

func (m *model) lift(p pair) {
	for _, n := range m.all {
		n.isLifted = n.isLifted || n.pair == p
	}
	for name, covered := range m.covered {
		m.covered[name] = slices.DeleteFunc(covered, func(e exclusion) bool {
			return e.principal == p.principal && (e.object == p.object || e.object == name)
		})
	}
}

func (m *model) keepsOut(object string, mine map[string]bool, at int64) bool {
	for _, d := range m.departures[object] {
		for _, n := range d.named {
			isNamed, groups := mine[n.principal], n.groups
			for principal := range mine {
				serial, hasLeft := m.former[pair{n.principal, principal}]
				isNamed = isNamed || hasLeft && serial >= d.serial
			}
			if groups == nil {
				groups = mine
			}
			if isNamed && !n.isLifted && n.from <= at && !admits(d.spared, groups, at) {
				return true
			}
		}
	}
	return false
}

func (m *model) reads(l listing, user, doc string, at int64) bool {
	mine := l.principals(user)
	for wall := range l.blocked {
		if mine[wall.principal] && slices.Contains(l.path(doc), wall.object) {
			return false
		}
	}
	for _, name := range l.path(doc) {
		isOut := m.keepsOut(name, mine, at)
		if admits(l.grants(name), mine, at) && (!isOut || name != doc) {
			return true
		}
		if isOut {
			break
		}
	}
	return false
}
