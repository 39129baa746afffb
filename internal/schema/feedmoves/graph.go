package feedmoves

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A Graph returns the moves from an id.
type Graph func(from string) []*picketv1.Move

// An Arrival says that some text has come to an id.
type Arrival struct {
	// Move is the last on its way.
	*picketv1.Move
	// Since is the latest time on its way.
	Since int64
	// IsWhole says that each of those moves brought just what its old id had.
	IsWhole bool
	// IsLate says that a move after the first was loaded before.
	IsLate bool
	// IsReplaced says that the text has moved on, and a release up to 0.3.1 has since given the id to another document.
	IsReplaced bool
}

// Follow returns where some moves lead, and all later moves from there. An id may come several times.
func (g Graph) Follow(first ...*picketv1.Move) []Arrival { return g.Walk().Follow(first...) }

// A Walk follows moves from many ids, and goes each way once. So the ids of one long chain cost no more than its first.
// It must not outlast a change to the moves.
type Walk struct {
	graph    Graph
	replaced map[visit]bool
}

type visit struct {
	id              string
	since           int64
	isWhole, isLate bool
}

// Walk returns one that has gone nowhere yet.
func (g Graph) Walk() *Walk { return &Walk{graph: g, replaced: map[visit]bool{}} }

// Follow is that of Graph, but may leave out arrivals that the walk has returned before.
func (w *Walk) Follow(first ...*picketv1.Move) (found []Arrival) {
	g, replaced := w.graph, w.replaced
	for _, m := range first {
		found = append(found, Arrival{Move: m, Since: m.At, IsWhole: m.Whole})
	}
	for i := 0; i < len(found); i++ {
		a := found[i]
		here := visit{a.To, a.Since, a.IsWhole, a.IsLate}
		if isReplaced, isSeen := replaced[here]; isSeen {
			found[i].IsReplaced = isReplaced
			continue
		}
		for _, m := range movesAfter(a, g(a.To)) {
			found[i].IsReplaced = found[i].IsReplaced || m.Until != Undated
			found = append(found, Arrival{Move: m, Since: max(a.Since, m.At), IsWhole: a.IsWhole && m.Whole, IsLate: a.IsLate || !m.Pending})
		}
		replaced[here] = found[i].IsReplaced
	}
	return found
}

// movesAfter returns those of an id's moves that may have taken what has arrived.
func movesAfter(a Arrival, moves []*picketv1.Move) (later []*picketv1.Move) {
	var reusedAt int64
	for _, m := range moves {
		isLater := m.At == Undated || m.At >= a.Since
		if m.Until != Undated { // the id was reused, and moves with equal times were simultaneous then
			isLater = m.At > a.Since && a.Since != Undated || (m.At == Undated || a.Since == Undated) && 0 < a.First && a.First <= m.Last
		}
		if !isLater {
			continue
		}
		later = append(later, m)
		if m.Until != Undated && (reusedAt == Undated || m.Until < reusedAt) {
			reusedAt = m.Until
		}
	}
	return slices.DeleteFunc(later, func(m *picketv1.Move) bool { return reusedAt != Undated && m.At > reusedAt })
}

// StandsFor returns where whatever closes an id must go. That is nowhere while the id is in service.
func (g Graph) StandsFor(id string, s Standing) []Arrival { return g.Walk().StandsFor(id, s) }

// StandsFor is that of Graph, but may leave out arrivals that the walk has returned before.
func (w *Walk) StandsFor(id string, s Standing) []Arrival {
	if !s.HasEnded() {
		return nil
	}
	return w.Follow(slices.DeleteFunc(slices.Clone(w.graph(id)), func(m *picketv1.Move) bool { return m.Until != Undated || s.Outlasts(m.EndsAt) })...)
}

// Returns returns the moves at some time that have brought an id's own document back, later than all that have left the id.
func (g Graph) Returns(id string, s Standing, at int64) []Arrival {
	if s.LeftAt == 0 || at <= s.LeftAt {
		return nil
	}
	return slices.DeleteFunc(g.Follow(g(id)...), func(a Arrival) bool { return a.To != id || a.At != at })
}

// IDsOf returns the sorted ids that may still have the text of some arrivals, but for one.
func IDsOf(arrivals []Arrival, except string) (ids []string) {
	for _, a := range arrivals {
		if !a.IsReplaced && a.To != except {
			ids = append(ids, a.To)
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
