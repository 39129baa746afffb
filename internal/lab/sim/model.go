package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
)

// The model is the promises, written as plainly as possible. All that it takes
// from the system is the order in which each store put the writes.
type model struct {
	writes          []*write // by number, from 1
	logs            [2]log
	acknowledged    [2]uint64 // the highest revision
	acknowledgments [2][]acknowledgment
	setback         *setback // nil until a store has gone back
	leaders         map[leadership]string
	lastSnapshot    token.Token
}

// A leadership is one term of one store.
type leadership struct {
	store token.Store
	term  uint64
}

// A log is all that any replica of a store has shown.
type log struct {
	history uint64
	through uint64
	entries []entry // the first is the empty store's
	holds   []hold
	// unchecked has the acknowledgments past through.
	unchecked []effect
	// usedThrough is the version number that the latest fork has jumped to.
	usedThrough uint64
}

// An entry is a write, and the store as it left it.
type entry struct {
	revision uint64
	write    *write
	// needs is the latest of each store's acknowledgments before this write, or an earlier one, was sent.
	needs [2]uint64
	// edges has each one's end, or never.
	edges map[edge]int64
	docs  map[string]document
	moves moves
}

type document struct {
	content   int
	number    uint64
	retracted [chunks]bool
	expires   *int64
}

func newModel() model {
	empty := entry{edges: map[edge]int64{}, docs: map[string]document{}}
	return model{logs: [2]log{{entries: []entry{empty}}, {entries: []entry{empty}}}, leaders: map[leadership]string{}}
}

// at returns the store as of a revision.
func (l *log) at(revision uint64) entry {
	i := len(l.entries) - 1
	for l.entries[i].revision > revision {
		i--
	}
	return l.entries[i]
}

func (l *log) append(revision uint64, wr *write) {
	next := l.entries[len(l.entries)-1]
	next.revision, next.write = revision, wr
	next.needs = [2]uint64{max(next.needs[0], wr.after[0]), max(next.needs[1], wr.after[1])}
	if wr.edge != nil {
		next.edges = withEdge(maps.Clone(next.edges), *wr.edge, wr.until)
		next.moves = next.moves.after(wr, l.entries[len(l.entries)-1], next)
	} else {
		next.docs = maps.Clone(next.docs)
		next.docs[wr.version.doc] = changed(next.docs[wr.version.doc], wr, l.usedThrough)
	}
	l.entries = append(l.entries, next)
}

const never = math.MaxInt64

func withEdge(edges map[edge]int64, e edge, until int64) map[edge]int64 {
	if e.remove {
		delete(edges, edge{e.object, e.relation, e.subject, false})
		return edges
	}
	if e.relation == "parent" {
		maps.DeleteFunc(edges, func(old edge, _ int64) bool { return old.object == e.object && old.relation == "parent" })
	}
	edges[e] = cmp.Or(until, edges[e], never)
	return edges
}

func changed(d document, wr *write, usedThrough uint64) document {
	switch v := wr.version; {
	case v.retract:
		for i := range d.retracted {
			d.retracted[i] = d.retracted[i] || v.chunks == nil || slices.Contains(v.chunks, uint32(i))
		}
	case v.expire:
		d.expires = v.expires
	default:
		d = document{content: wr.number, number: max(d.number, usedThrough) + 1, expires: v.expires}
	}
	return d
}

func (e entry) has(object, relation, subject string, time int64) bool {
	return time < e.edges[edge{object, relation, subject, false}]
}

func (e entry) principals(user string, time int64) []string { return e.above("user:"+user, time) }

// above returns a user or group, and all the groups that it is in.
func (e entry) above(member string, time int64) []string {
	principals := []string{member}
	for i := 0; i < len(principals); i++ {
		for _, group := range groups {
			if e.has(group, "member", principals[i], time) && !slices.Contains(principals, group) {
				principals = append(principals, group)
			}
		}
	}
	return principals
}

func (e entry) chain(doc string, time int64) []string {
	chain := []string{doc}
	for _, folder := range folders {
		if e.has(doc, "parent", folder, time) {
			chain = append(chain, folder)
		}
	}
	return chain
}

// allows is the permission half of who may see what.
func (e entry) allows(user, doc string, time int64) bool {
	principals, chain := e.principals(user, time), e.chain("doc:"+doc, time)
	granted, blocked, inherits := false, false, true
	for _, object := range chain {
		for _, principal := range principals {
			granted = granted || inherits && e.has(object, "viewer", principal, time)
		}
		for _, principal := range e.principals(user, 0) { // an ended membership keeps its walls
			blocked = blocked || e.has(object, "blocked", principal, time)
		}
		for _, group := range groups {
			blocked = blocked || e.has(object, "requires", group, time) && !slices.Contains(principals, group)
		}
		inherits = inherits && !e.has(object, "inherit", "false", time)
	}
	return granted && !blocked && !e.moves.keepOut(principals, chain[0])
}

// holds is the version half.
func (d document) holds(content, chunk int, time int64) bool {
	return d.number > 0 && d.content == content && !d.retracted[chunk] && (d.expires == nil || time < *d.expires)
}
