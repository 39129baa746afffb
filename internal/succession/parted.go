package succession

import (
	"slices"

	"larkmoor.example/picket/internal/fingerprint"
)

// After a shift, a feed may go on naming old ids that have other documents by now. What both then gain, such as a new
// footer, hasn't gone from one to the other.

// A Naming says what the store knows of a move.
type Naming int

const (
	// Unheard is a move that no load has made.
	Unheard Naming = iota
	// Present is one that was made from the version that the old id still has.
	Present
	// Earlier is one that was made before the old id got that version.
	Earlier
)

// HasParted reports whether a move is finished, and another document has since moved to its old id.
func (l *Load) HasParted(from, to string) bool {
	old, first := l.changes[from], l.changes[to].FirstID
	if !l.isApart(from, to) {
		return false
	}
	// Documents that all came in at one id have the same first id.
	return old.FirstID != "" && first != "" && old.FirstID != first ||
		slices.ContainsFunc(old.Givers, func(giver string) bool { return l.isApart(giver, from) })
}

// IsOver reports whether two ids have parted, and the new one takes neither the old one's next text nor one that can't be read.
func (l *Load) IsOver(from, to string) bool {
	old, taker := l.changes[from], l.changes[to]
	mayTake := old.IsUnread && !taker.After.is(taker.Before) && (taker.isReplaced() || len(taker.After.Passages) > len(taker.Before.Passages))
	return l.HasParted(from, to) && !mayTake && !l.TakesNext(from, to)
}

// IsOvertaken reports whether a finished move brings nothing more, and its old id has taken in a document that is foreign to the new one.
func (l *Load) IsOvertaken(origin, from, to string) bool {
	first, old, taker := l.changes[origin], l.changes[from], l.changes[to]
	given, has := first.Before.Passages.Union(first.After.Passages), taker.After.Passages
	own := has.Without(old.Before.Passages)
	shared := has.Without(own).Without(given) // what all three have may be a footer
	return len(old.Before.Passages) > 0 && len(own) > len(shared) && len(given.Without(has)) > 0 &&
		own.Count(given.Union(old.After.Passages)) == 0
}

// IsOwnEdit reports whether two ids have parted, and an edit of the new one has nothing of the old one's stored text.
func (l *Load) IsOwnEdit(from, to string) bool {
	old, taker := l.changes[from], l.changes[to]
	return l.HasParted(from, to) && !old.IsUnread && taker.Gains().Count(old.Before.Passages) == 0 && !taker.ComesCloserTo(old.Before)
}

// closer is how much more like an old id's text a document must become, if it gains none of its sentences as they stand.
const closer = 0.15

// ComesCloserTo reports whether a document may gain a text in other words.
func (c Change) ComesCloserTo(old Text) bool {
	return c.After.Sketch.Likeness(old.Sketch)-c.Before.Sketch.Likeness(old.Sketch) >= closer
}

// isApart reports whether two stored texts show nothing of an earlier move. What the old id's givers have too may be a form's.
func (l *Load) isApart(from, to string) bool {
	if l.changes[to].Namings[from] != Earlier {
		return false
	}
	old, taken := l.changes[from].Before.Passages, l.changes[to].Before.Passages
	for _, giver := range l.changes[from].Givers {
		form := old.Among(taken).Among(l.changes[giver].Before.Passages)
		old, taken = old.Without(form), taken.Without(form)
	}
	shared := taken.Count(old)
	return (2*shared < len(old) || l.changes[from].IsUnread) && (2*shared < len(taken) || l.changes[to].IsUnread)
}

// isGiven reports whether any of some sentences may come to a document from a stored text, or by a move that is new.
func (l *Load) isGiven(id string, wanted fingerprint.Passages, seen map[string]bool) bool {
	isFirst := len(seen) == 0
	seen[id] = true
	return len(wanted) > 0 && slices.ContainsFunc(l.changes[id].Givers, func(from string) bool {
		giver := l.changes[from]
		if wanted.Count(giver.Before.Passages) > 0 {
			return true
		}
		if l.changes[id].Namings[from] == Unheard && (isFirst || !l.changes[id].IsUnread && wanted.Count(giver.After.Passages) > 0) {
			return true
		}
		return !seen[from] && l.judge(from, id) == carried && l.isGiven(from, wanted, seen)
	})
}
