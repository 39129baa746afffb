package sim

import (
	"maps"
	"slices"
	"strings"
)

// In some runs a key without the scope lift moves the documents, out from under the revocations that people have made.
// Those runs have no ends, and no walls on folders, which a document would keep.

// moves is the model's memory of departures. An entry shares it with earlier ones, so a write replaces what it changes.
type moves struct {
	revoked    map[edge]bool
	departures []departure
	// left has, by a member and a group that it has left, how many departures had been made by then.
	left map[[2]string]int
}

// A departure is one revocation on a path that a document has left.
type departure struct {
	doc, revoked string
	viewers      []string
	// groups are the principals that a user who was revoked by name had then.
	groups []string
}

// asMove fits a write to a run with such moves.
func (w *world) asMove(wr *write) *write {
	switch e := wr.edge; {
	case !w.movesWithoutLift || w.upgrading:
	case e.relation == "parent":
		e.remove, wr.lacksLift = false, true
	case e.relation == "blocked" && slices.Contains(folders, e.object):
		e.relation = "viewer"
	}
	return wr
}

// after returns the memory after a write that has made one entry into the next.
func (m moves) after(wr *write, before, next entry) moves {
	switch e := *wr.edge; {
	case e.relation == "viewer":
		m.revoked = maps.Collect(maps.All(m.revoked))
		m.revoked[edge{e.object, e.relation, e.subject, false}] = e.remove
	case e.relation == "member":
		m.left = maps.Collect(maps.All(m.left))
		for _, group := range before.above(e.subject, 0) {
			if !slices.Contains(next.above(e.subject, 0), group) {
				m.leave(e.subject, group)
			}
		}
	case wr.lacksLift && !before.has(e.object, "parent", e.subject, 0):
		m.departures = slices.Concat(m.departures, m.depart(e.object, before))
	}
	return m
}

// leave also gives the member what the group has left.
func (m moves) leave(member, group string) {
	m.left[[2]string{member, group}] = len(m.departures)
	for _, earlier := range groups {
		m.left[[2]string{member, earlier}] = max(m.left[[2]string{member, earlier}], m.left[[2]string{group, earlier}])
	}
}

func (m moves) depart(doc string, from entry) (made []departure) {
	path := from.chain(doc, 0)
	var viewers []string
	for grant := range from.edges {
		if grant.relation == "viewer" && slices.Contains(path, grant.object) {
			viewers = append(viewers, grant.subject)
		}
	}
	for grant, isRevoked := range m.revoked {
		if isRevoked && slices.Contains(path, grant.object) {
			d := departure{doc: doc, revoked: grant.subject, viewers: viewers}
			if strings.HasPrefix(d.revoked, "user:") {
				d.groups = from.above(d.revoked, 0)
			}
			made = append(made, d)
		}
	}
	return made
}

func (m moves) keepOut(principals []string, doc string) bool {
	for i, d := range m.departures {
		isNamed := slices.ContainsFunc(principals, func(p string) bool { return p == d.revoked || m.left[[2]string{p, d.revoked}] > i })
		grantees := principals
		if d.groups != nil {
			grantees = d.groups
		}
		if d.doc == doc && isNamed && !slices.ContainsFunc(grantees, func(p string) bool { return slices.Contains(d.viewers, p) }) {
			return true
		}
	}
	return false
}
