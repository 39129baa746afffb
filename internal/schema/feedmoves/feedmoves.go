// Package feedmoves has the rule by which the importer and the gateway read the moves that a feed declares. It never sees text.
//
// A move is two ids and a time, and applies once. The new id gets the restrictions that the old id had just before that
// time, so moves with equal times are simultaneous, as in a shift or a swap. A move that comes late goes on along those
// that have since left its new id.
//
// A moved_at also gives its id to another document, unless moved_from names the id itself. Until then an old id stands
// for the document that has left it, and whatever closes it reaches the new id.
//
// Moves without a time chain, in whatever order they come. A load in which that could be wrong is refused: see [Load.Check].
package feedmoves

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
)

// Undated is the time of a move without moved_at. All others are microseconds since 1970.
const Undated = 0

// TimeOf reads a moved_at, which may be nil.
func TimeOf(at *timestamppb.Timestamp) int64 {
	if at == nil {
		return Undated
	}
	return at.AsTime().UnixMicro()
}

// A Line is what a load says of one document.
type Line struct {
	From []string
	At   int64
	// Changes says that the document differs from the stored one. One that stays retracted counts as unchanged.
	Changes bool
}

// An ID is what the cluster knows of a document's id.
type ID struct {
	// Version is 0 if it has never had a document.
	Version uint64
	// MovedAt is the latest time at which it was given to a document.
	MovedAt int64
	// FirstUsedThen says that it had none before that.
	FirstUsedThen bool
	// StayedAt is the latest time of a line that named the id itself, as the host of a merge or the rest of a split does.
	StayedAt int64
}

// A Load has a load's lines, and the ids that they name, both by id. It is safe for concurrent use.
type Load struct {
	lines  map[string]Line
	stored map[string]ID
	// applied has the stored moves by both their ids, and departed by the old one.
	applied  map[[2]string][]*picketv1.Move
	departed map[string][]*picketv1.Move
	// departures has the stored moves and the new ones by their old id, as they will be once the load is over.
	departures map[string][]*picketv1.Move
}

// New needs a line for each document of the load that has a move or is named in one. stored must have those ids, and applied
// the moves from them. For [Load.Onward], applied must also have the moves from all ids that those lead to.
func New(lines map[string]Line, stored map[string]ID, applied []*picketv1.Move) *Load {
	l := &Load{
		lines: lines, stored: stored,
		applied: map[[2]string][]*picketv1.Move{}, departed: map[string][]*picketv1.Move{}, departures: map[string][]*picketv1.Move{},
	}
	for _, m := range applied {
		l.applied[[2]string{m.From, m.To}] = append(l.applied[[2]string{m.From, m.To}], m)
		l.departed[m.From] = append(l.departed[m.From], m)
		if reuse := lines[m.From].At; m.Until == Undated && l.Reuses(m.From) && m.At <= reuse {
			m = proto.CloneOf(m)
			m.Until = reuse
		}
		l.departures[m.From] = append(l.departures[m.From], m)
	}
	for _, to := range slices.Sorted(maps.Keys(lines)) {
		for _, from := range l.UnappliedFrom(to) {
			at := lines[to].At
			l.departures[from] = append(l.departures[from], &picketv1.Move{From: from, To: to, At: at, Until: l.ReusedAt(from, at)})
		}
	}
	return l
}

// OldIDs returns the other ids that a line names, each once.
func (l *Load) OldIDs(to string) (ids []string) {
	seen := map[string]bool{to: true}
	for _, from := range l.lines[to].From {
		if !seen[from] {
			seen[from], ids = true, append(ids, from)
		}
	}
	return ids
}

// UnappliedFrom returns those of them whose moves are new.
func (l *Load) UnappliedFrom(to string) []string {
	return slices.DeleteFunc(l.OldIDs(to), func(from string) bool { return l.StatusOf(from, to) != Unapplied })
}

// Newcomers returns those of them that other documents have by now, if the line changes its own. It may have their text.
func (l *Load) Newcomers(to string) []string {
	return slices.DeleteFunc(l.OldIDs(to), func(from string) bool { return !l.lines[to].Changes || l.Follows(from, to) })
}

// A Status says whether one of a load's moves has been applied before.
type Status int

const (
	// Unapplied is a new move.
	Unapplied Status = iota
	// Applied is a repeat, which does nothing.
	Applied
	// AppliedUndated is a move that has its time for the first time, and whose document has not changed since it came without.
	AppliedUndated
)

// StatusOf takes an id that a line names, and that line's. A move without a time repeats any between the same ids.
func (l *Load) StatusOf(from, to string) Status {
	line, status := l.lines[to], Unapplied
	_, isInLoad := l.lines[from]
	earlier := l.applied[[2]string{from, to}]
	for _, m := range earlier {
		switch {
		case m.Awaited && m.Until == Undated && (l.stored[from].Version > 0 || isInLoad && l.ReusedAt(from, m.At) == Undated):
			// There was nothing to take then, and there is now.
		case m.At == line.At || line.At == Undated:
			return Applied
		case m.At == Undated && len(earlier) == 1 && !m.ToChanged && !line.Changes:
			status = AppliedUndated
		}
	}
	return status
}

// HasMovedBefore reports whether any move between two ids has been applied.
func (l *Load) HasMovedBefore(from, to string) bool { return len(l.applied[[2]string{from, to}]) > 0 }

// StandsFor reports whether an old id, once the load is over, still stands for a document that it has given to another.
func (l *Load) StandsFor(from, to string) bool {
	return slices.ContainsFunc(l.applied[[2]string{from, to}], func(m *picketv1.Move) bool {
		return m.Until == Undated && (!l.Reuses(from) || m.At > l.lines[from].At)
	})
}

// EndsMoves reports whether the load gives an id to another document while it stands for one that has left.
func (l *Load) EndsMoves(id string) bool {
	return l.Reuses(id) && slices.ContainsFunc(l.departed[id], func(m *picketv1.Move) bool {
		return m.Until == Undated && m.At <= l.lines[id].At
	})
}

// Follows reports whether a line takes what the load puts at another id, and so comes after that.
func (l *Load) Follows(from, to string) bool { return l.ReusedAt(from, l.lines[to].At) == Undated }

// Reuses reports whether the load gives an id to another document.
func (l *Load) Reuses(id string) bool {
	line := l.lines[id]
	return line.At > l.stored[id].MovedAt && !slices.Contains(line.From, id)
}

// PrecedesStay reports whether a line tells of something that happened before a stored merge or split in which its id was kept.
// Its text is then out of date. A line that only repeats how the document came to its id may be an edit.
func (l *Load) PrecedesStay(id string) bool {
	line := l.lines[id]
	if line.At == Undated || line.At >= l.stored[id].StayedAt {
		return false
	}
	return l.Reuses(id) || l.TellsOfMove(id)
}

// TellsOfMove reports whether a line has a new move, or is of a merge or split in which its id was kept.
func (l *Load) TellsOfMove(id string) bool {
	return slices.Contains(l.lines[id].From, id) || len(l.UnappliedFrom(id)) > 0
}

// ReusedAt returns when the old id of a move at some time has been given to another document, or Undated if it has not.
func (l *Load) ReusedAt(id string, at int64) int64 {
	switch stored := l.stored[id]; {
	case at == Undated:
		return Undated
	case stored.MovedAt > at, stored.MovedAt == at && !stored.FirstUsedThen:
		// A move at the very time of an id's first document has no other to take. Two renames on one day look like that.
		return stored.MovedAt
	case l.Reuses(id) && l.lines[id].At >= at:
		return l.lines[id].At
	}
	return Undated
}

// MovedOn returns the stored moves by which a line's document has left its id again, and whether another has that by now.
func (l *Load) MovedOn(id string) (next []*picketv1.Move, isReplaced bool) {
	line := l.lines[id]
	return after(&picketv1.Move{At: line.At}, l.departed[id], !slices.Contains(line.From, id))
}

// after returns those of an id's departures that may have taken what came with a move, and whether the id has been
// reused since. isReuse says that the move has brought another document than the one that the undated departures took.
func after(arrival *picketv1.Move, departures []*picketv1.Move, isReuse bool) (next []*picketv1.Move, isReplaced bool) {
	var until int64
	for _, d := range departures {
		if arrival.At != Undated && d.At > arrival.At && d.Until != Undated && (until == Undated || d.Until < until) {
			until = d.Until
		}
	}
	for _, d := range departures {
		var follows bool
		switch isStored := arrival.First > 0; {
		case arrival.At != Undated && d.At != Undated:
			follows = d.At > arrival.At && (until == Undated || d.At <= until)
		case isStored:
			follows = d.Until == Undated || d.Last >= arrival.First
		default:
			follows = d.Until == Undated && (arrival.At == Undated || !isReuse)
		}
		if follows {
			next = append(next, d)
		}
	}
	return next, until != Undated
}

// Onward returns the other ids to which later moves take a line's document. They get what they would have if it had come in time.
func (l *Load) Onward(id string) []string {
	found, seen := map[string]bool{}, map[*picketv1.Move]bool{}
	for queue := []*picketv1.Move{{To: id, At: l.lines[id].At}}; len(queue) > 0; queue = queue[1:] {
		arrival := queue[0]
		isReuse := !slices.Contains(l.lines[arrival.To].From, arrival.To)
		next, _ := after(arrival, l.departures[arrival.To], isReuse)
		for _, m := range next {
			if !seen[m] {
				seen[m], found[m.To], queue = true, true, append(queue, m)
			}
		}
	}
	delete(found, id)
	return slices.Sorted(maps.Keys(found))
}

// Check refuses a load whose moves without a time can be read in two ways. That is so if an id both gives and takes, since
// its old document may have left before the new one came, or after. It is also so if a move is repeated and both documents have
// changed, since that may be two edits or another move.
func (l *Load) Check() error {
	// A role is what one id does by the moves that could be misordered. A repeat with a time is known to be over.
	type role struct{ isNew, isUndated bool }
	gives, takes := map[string][]role{}, map[string][]role{}
	var repeats []string
	for _, to := range slices.Sorted(maps.Keys(l.lines)) {
		line := l.lines[to]
		if l.Reuses(to) {
			takes[to] = []role{{isNew: true}}
		}
		for _, from := range l.OldIDs(to) {
			r := role{l.StatusOf(from, to) == Unapplied, line.At == Undated}
			if !r.isNew && !r.isUndated {
				continue
			}
			if !slices.Contains(gives[from], r) {
				gives[from] = append(gives[from], r)
			}
			if !slices.Contains(takes[to], r) {
				takes[to] = append(takes[to], r)
			}
			if !r.isNew && l.haveBothChanged(from, to) {
				repeats = append(repeats, strconv.Quote(from)+" to "+strconv.Quote(to))
			}
		}
	}
	var both []string
	for _, id := range slices.Sorted(maps.Keys(takes)) {
		if slices.ContainsFunc(takes[id], func(in role) bool {
			return slices.ContainsFunc(gives[id], func(out role) bool { return (in.isNew || out.isNew) && (in.isUndated || out.isUndated) })
		}) {
			both = append(both, strconv.Quote(id))
		}
	}
	return ambiguous(both, repeats)
}

func (l *Load) haveBothChanged(from, to string) bool {
	m := l.applied[[2]string{from, to}][0]
	return (m.FromChanged || l.lines[from].Changes) && (m.ToChanged || l.lines[to].Changes)
}

// MayBringMore returns the old ids that a line repeats without a time while its document changes, and that had more than
// they gave. The change may be an edit, or more of their text. Restrictions have reached the new id either way.
func (l *Load) MayBringMore(to string) []string {
	return slices.DeleteFunc(l.OldIDs(to), func(from string) bool {
		line := l.lines[to]
		return line.At != Undated || !line.Changes || l.StatusOf(from, to) != Applied || l.applied[[2]string{from, to}][0].Whole
	})
}

// ambiguous returns nil if there is nothing to list.
func ambiguous(both, repeats []string) error {
	var why string
	switch {
	case len(both) > 0:
		why = fmt.Sprintf("these ids both take a document and are named in another's moved_from, and nothing says which came first: %s. "+
			"Give each of those documents a moved_at: equal times for a shift or a swap, and rising ones for a chain", refusal.List(both))
	case len(repeats) > 0:
		why = fmt.Sprintf("these moves have been loaded before, and both documents have changed since, so they may have happened again: %s. "+
			"Give each a moved_at if it has, and leave out its moved_from if it has not", refusal.List(repeats))
	default:
		return nil
	}
	return &AmbiguousError{Why: why}
}

// An AmbiguousError refuses a load. Whoever returns it must have applied the load's other restrictions.
type AmbiguousError struct{ Why string }

func (e *AmbiguousError) Error() string {
	return e.Why + ". No document was loaded and nothing was opened, but the load's other restrictions apply"
}
