package feed

import (
	"slices"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// ErrWentBack is the answer of a replica whose store has lost acknowledged writes, or may have.
var ErrWentBack = refusal.Unavailable(refusal.Held,
	"the store has lost acknowledged writes, and serves nothing until picket release: see picket status")

// A Verdict says whether a store has a point that was once committed.
type Verdict int

// The verdicts, from best to worst.
const (
	// Kept also covers a point whose loss the store has already been put on hold for.
	Kept Verdict = iota
	// Unknown is for a point that is either lost, or still to reach this replica.
	Unknown
	Lost
)

// Judge compares a committed point with a state that has applied a revision. A term has
// one leader, which never rewrites its log, so a term and a revision name one entry.
// A point with no term is compared by its revision alone.
func Judge(lineage *wire.Lineage, applied uint64, point *wire.Point) Verdict {
	if planted.On(planted.NoWitnesses) || slices.Contains(lineage.GivenUp, point.History) {
		return Kept
	}
	if point.History != lineage.History {
		return Unknown
	}
	term, reached := state.TermAt(lineage, min(point.Revision, applied)), point.Revision <= applied
	switch {
	case reached && (point.Term == 0 || term == 0):
		return Kept
	case point.Term == 0:
		return Unknown
	case point.Term == term:
		return Kept
	case reached || point.Term < term:
		return Lost
	}
	return Unknown
}

// TermOf returns the term of a revision, or 0 if that is not applied yet or too old.
func (f *Feed) TermOf(revision uint64) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if revision > f.applied {
		return 0
	}
	return state.TermAt(f.lineage, revision)
}

// judge returns the worst verdict on some points. It needs f.mu.
func (f *Feed) judge(points []*wire.Point) (worst Verdict) {
	for _, point := range points {
		worst = max(worst, Judge(f.lineage, f.applied, point))
	}
	return worst
}

// Disputes reports whether some of the points are not known to be kept. It answers even while the replica isn't serving.
func (f *Feed) Disputes(points []*wire.Point) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.judge(points) != Kept
}

// SetRoster sets the roster that replies carry. It must not be changed afterwards.
func (f *Feed) SetRoster(roster *wire.Roster, self int) {
	f.update(func() { f.roster, f.self = roster, uint32(self) })
}

// SetWhyNotServing sets the answer to polls while the replica isn't serving. nil says that it is only catching up.
func (f *Feed) SetWhyNotServing(cause error) { f.update(func() { f.whyNot = cause }) }
