// Package succession says which text a feed's moved_from means, when the same load replaces the old id's document.
//
// As a rule it is the new text, as if the old id had been loaded first: a has become b, and b has become c. But where
// ids are shifted, swapped or used again, c gets what b had before, and has nothing to do with what b gets.
package succession

import (
	"bytes"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// A Text is what is known of one version of a document.
type Text struct {
	Passages fingerprint.Passages
	Sketch   fingerprint.Sketch
	Digest   []byte
	// Words is as from WordsOf, if it is known. Only a stored text needs a WordsDigest.
	Words, WordsDigest []byte
	// ProseDigest is as from ProseDigestOf, if it is known.
	ProseDigest []byte
	// numbers is known only of a whole document. longNumbers is those with four digits or more that the sketch samples.
	numbers, longNumbers fingerprint.Passages
	// serials is as from serialsOf, and is known only of a whole document.
	serials fingerprint.Passages
}

// TextOf takes a whole document.
func TextOf(doc *picketv1.Document) Text {
	sketch, passages := fingerprint.Outline(doc.GetChunks())
	numbers, long := fingerprint.PairsWithDigits(doc.GetChunks())
	return Text{
		Passages: passages, Sketch: sketch, Digest: fingerprint.Digest(doc), Words: WordsOf(doc), ProseDigest: ProseDigestOf(doc),
		numbers: numbers, longNumbers: long.Among(sketch.Pairs()), serials: serialsOf(doc),
	}
}

func (t Text) is(other Text) bool {
	return len(t.Digest) > 0 && bytes.Equal(t.Digest, other.Digest) ||
		t.Sketch != fingerprint.Sketch{} && t.Sketch == other.Sketch && slices.Equal(t.Passages, other.Passages)
}

func (t Text) hasHalfOf(passages fingerprint.Passages) bool {
	return len(passages) > 0 && 2*t.Passages.Count(passages) >= len(passages)
}

// A Change is what a document has in the store, and in the load. Either may be empty.
type Change struct {
	Before, After Text
	// IsUnread says that some or all of the stored text couldn't be read.
	IsUnread bool
	// Givers is the ids that the load names for it.
	Givers []string
	// Namings is by giver.
	Namings map[string]Naming
	// FirstID is the stored document's, if that has ever moved.
	FirstID string
	// IsExpired says that the stored text is no longer served, though it may be read.
	IsExpired bool
	// Leftover is the stored document's.
	Leftover Leftover
}

// Gains returns the sentences that are new to the document.
func (c Change) Gains() fingerprint.Passages { return c.After.Passages.Without(c.Before.Passages) }

func (c Change) isReplaced() bool {
	return len(c.Before.Passages) > 0 && !c.After.hasHalfOf(c.Before.Passages)
}

func (c Change) losesAny() bool {
	return c.After.Passages.Count(c.Before.Passages) < len(c.Before.Passages)
}

type verdict int

const (
	shifted verdict = iota
	// doubted looks like a shift, but adds text that may be from a document that can't be read.
	doubted
	carried
)

// A Load has the changes of some documents, and of their givers. It isn't safe for concurrent use.
type Load struct {
	changes  map[string]Change
	verdicts map[[2]string]verdict
	// holders counts the stored texts that have each trait. It is nil until it is needed.
	holders map[uint32]int
	// counted is nil until it is needed.
	counted *census
}

// New takes changes by their documents' ids.
func New(changes map[string]Change) *Load {
	return &Load{changes: changes, verdicts: map[[2]string]verdict{}}
}

// TakesNext reports whether a document may have the text that the load gives one of its givers.
func (l *Load) TakesNext(from, to string) bool { return l.judge(from, to) != shifted }

// Brings reports whether a document may gain text of origin, which the load brings to via, one of its givers.
func (l *Load) Brings(origin, via, to string) bool {
	first, gains := l.changes[origin], l.changes[to].Gains().Without(l.changes[via].Before.Passages)
	given := first.Before.Passages.Union(first.After.Passages)
	if brought := l.changes[via].After; l.isReworded(origin, brought) {
		given = given.Union(brought.Passages)
	}
	return l.TakesNext(via, to) && (gains.Count(given) > 0 || first.IsUnread && len(gains) > 0)
}

// GainsNext reports whether a document takes its giver's next text, and gains a sentence of that.
func (l *Load) GainsNext(from, to string) bool {
	return l.TakesNext(from, to) && l.changes[to].Gains().Count(l.changes[from].After.Passages) > 0
}

// Relays reports whether a document gains text that the load brings to its giver from others, and whether it may.
func (l *Load) Relays(from, to string) (does, may bool) {
	gains := l.changes[to].Gains().Without(l.changes[from].Before.Passages)
	if len(gains) == 0 || !l.TakesNext(from, to) {
		return false, false
	}
	return l.findAmongGivers(from, gains, map[string]bool{})
}

func (l *Load) judge(from, to string) verdict {
	move := [2]string{from, to}
	if _, ok := l.verdicts[move]; !ok {
		l.verdicts[move] = shifted // for a ring of ids, which leads back here
		l.verdicts[move] = l.compare(from, to)
	}
	return l.verdicts[move]
}

func (l *Load) compare(from, to string) verdict {
	old, taken := l.changes[from], l.changes[to].After
	if (l.HasParted(from, to) && !old.isReplaced() || l.Stays(from, to)) &&
		!l.isGiven(from, l.changes[to].Gains().Without(old.Before.Passages), map[string]bool{}) {
		return shifted
	}
	isFramed := l.isFramedShift(from, to)
	isUpdated := l.getsProse(from, to) && !l.getsProse(from, from) && old.losesAny() && taken.Passages.Count(old.Gains()) == 0
	if !isFramed && !isUpdated && !hasLeft(old, taken) {
		return carried
	}
	added := taken.Passages.Without(old.Before.Passages)
	if len(added) == 0 || taken.is(old.Before) {
		return shifted
	}
	found, unread := l.findAmongGivers(from, added, map[string]bool{})
	isShared := added.Count(old.After.Passages) > 0
	switch {
	case found:
		return carried
	case isFramed:
	case unread && (isShared || len(taken.Passages) > len(old.Before.Passages)):
		return doubted
	case isShared && slices.ContainsFunc(old.Givers, func(id string) bool { return l.isReworded(id, old.After) }):
		return doubted
	}
	return shifted // with an edit, or a footer that both have got
}

// alike is the likeness from which one text may be an edit of another.
const alike = 0.5

// hasLeft reports whether an id gets other text, and taken is the one that it had, with small changes at most.
func hasLeft(old Change, taken Text) bool {
	before, after := old.Before, old.After
	gone, come := before.Passages.Without(after.Passages), old.Gains()
	switch {
	case after.is(before), len(gone) == 0 && len(before.Passages) > 0:
		return false
	case taken.is(before):
		return true
	case len(come) > 0 && taken.Passages.Count(come) == len(come):
		return false
	}
	own, likeness := taken.Passages.Without(before.Passages).Without(come), taken.Sketch.Likeness(before.Sketch)
	isEdit := len(own) <= len(before.Passages.Without(taken.Passages)) && likeness >= alike && likeness > taken.Sketch.Likeness(after.Sketch)
	return isEdit || taken.hasHalfOf(gone) && 2*len(own) <= len(before.Passages)
}

// findAmongGivers looks for any of some sentences in the texts that the load brings to a document.
func (l *Load) findAmongGivers(id string, wanted fingerprint.Passages, seen map[string]bool) (found, unread bool) {
	seen[id] = true
	for _, from := range l.changes[id].Givers {
		giver := l.changes[from]
		found, unread = found || wanted.Count(giver.Before.Passages) > 0, unread || giver.IsUnread
		if !found && !seen[from] && l.judge(from, id) == carried {
			further, furtherUnread := l.findAmongGivers(from, wanted, seen)
			found, unread = further || wanted.Count(giver.After.Passages) > 0, unread || furtherUnread
		}
	}
	return found, unread
}

// isReworded reports whether a text has so little of a giver's that any of its sentences may stand for that.
func (l *Load) isReworded(giver string, t Text) bool {
	return !t.hasHalfOf(l.changes[giver].Before.Passages) && !t.hasHalfOf(l.changes[giver].After.Passages)
}
