package succession

import (
	"bytes"
	"slices"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
)

// A feed may name an old shift every night, while it edits its records. What a wrong guess passes on stays, and goes
// further on the next night. So it matters to know for certain that a document has stayed at its id.

// ProseDigestOf stands for a document's words that have no digit. It is nil if there are none.
func ProseDigestOf(doc *picketv1.Document) []byte {
	var words []byte
	for _, chunk := range doc.GetChunks() {
		words = appendProse(words, chunk.GetText())
	}
	return DigestOf(words)
}

// appendProse takes each character of a script without spaces for a word.
func appendProse(words []byte, text string) []byte {
	isGap := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) && !unicode.IsMark(r) }
	onlyUnspaced := func(r rune) rune {
		if unicode.IsLetter(r) && unicode.In(r, unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai) {
			return r
		}
		return -1
	}
	for word := range strings.FieldsFuncSeq(text, isGap) {
		if strings.ContainsFunc(word, unicode.IsDigit) {
			word = strings.Map(onlyUnspaced, word)
		}
		words = append(words, word...)
	}
	return words
}

// Stays reports whether two ids have parted, and the texts show that the new one keeps its document and gains none of the other.
func (l *Load) Stays(from, to string) bool {
	if !l.HasParted(from, to) || l.mayGainWithheld(from, to) {
		return false
	}
	old, taker := l.changes[from], l.changes[to]
	given := old.Before.Passages.Union(l.ownNext(from, to))
	if taker.IsUnread { // it seems to gain even the form that it had
		given = old.Before.Passages.Without(old.After.Passages).Union(l.ownNext(from, to))
	}
	if taker.Gains().Count(given) > 0 || l.MayShiftAgain(from, to) {
		return false
	}
	if l.keepsProse(from, to) {
		return true
	}
	if len(old.After.Digest) == 0 || taker.IsUnread || taker.ComesCloserTo(old.Before) || taker.ComesCloserTo(old.After) {
		return false
	}
	// One id may keep a trace by chance, so its neighbours must agree.
	witnesses := min(1, l.traces(to, taker.After, old.After)) + min(1, l.traces(from, old.After, taker.After))
	if witnesses == 0 || l.seemsToShift(from, to) {
		return false
	}
	for _, id := range slices.Concat(old.Givers, l.census().takers[to]) {
		// One that keeps its words says nothing of two that don't.
		if !l.getsProse(id, id) || l.getsProse(from, from) || l.getsProse(to, to) {
			witnesses += min(1, l.traces(id, l.changes[id].After, taker.After))
		}
	}
	return witnesses >= 2+l.moves(from, to)
}

// mayGainWithheld reports whether a document changes beside an old id whose text is retracted or expired. Whatever it keeps may
// belong to its id, and its new figures may be that text's.
func (l *Load) mayGainWithheld(from, to string) bool {
	old, taker := l.changes[from], l.changes[to]
	return (old.IsUnread || old.IsExpired) && !taker.After.is(taker.Before)
}

// Though nothing shifts, a record may get the figure that its neighbour had: one in byChance, and mostByChance in a load.
const (
	byChance        = 10
	mostByChance    = 4
	tracesOfAFigure = 2
)

// seemsToShift reports whether traces go along a move, one of the nearest that can be read, or many in the load.
// A move alone may show none: its old id may be retracted, and pairs of words are only sampled.
func (l *Load) seemsToShift(from, to string) bool {
	c := l.census()
	if c.traced > 2 && byChance*c.traced > min(c.read, byChance*mostByChance) || l.loseNumbers(from, to) {
		return true
	}
	isTelling := c.traced > 1 || l.changes[from].IsUnread || l.changes[to].IsUnread || l.moves(from, to) > tracesOfAFigure
	return isTelling && (c.nearTraces[from] || c.nearTraces[to])
}

// loseNumbers reports whether neither id is seen to keep a number of its own, such as a claim's, though most documents do.
func (l *Load) loseNumbers(from, to string) bool {
	c := l.census()
	return 4*len(c.keepsNumber) > 3*c.compared && len(l.changes[to].Before.Passages) > 0 && !c.keepsNumber[from] && !c.keepsNumber[to]
}

// OnlyUpdates reports whether the new id's document stays, with other figures at most.
func (l *Load) OnlyUpdates(from, to string) bool { return l.keepsProse(from, to) && l.Stays(from, to) }

// ownNext returns the sentences that the load gives an old id, but for those of a form. The id before has those too,
// or, if the load lacks that, the one after the new id.
func (l *Load) ownNext(from, to string) fingerprint.Passages {
	own := l.changes[from].After.Passages
	for _, giver := range l.changes[from].Givers {
		if l.isApart(giver, from) {
			own = own.Without(l.changes[giver].After.Passages)
		}
		for _, next := range l.census().takers[to] {
			if len(l.changes[giver].After.Digest) == 0 && l.isApart(to, next) {
				own = own.Without(l.changes[next].After.Passages)
			}
		}
	}
	return own
}

// keepsProse reports whether both ids of a move change only figures, and have words that tell them from all others.
// If the load lacks the old id, the one that names the new id stands in for it.
func (l *Load) keepsProse(from, to string) bool {
	keeps := func(id string) bool { return l.getsProse(id, id) }
	old := l.changes[from]
	// The words may belong to the ids, like ranks, while only numbers tell the records apart.
	if !keeps(to) || len(old.Before.ProseDigest) == 0 || l.mayGainWithheld(from, to) || l.getsProse(from, to) || l.seemsToShift(from, to) {
		return false
	}
	if len(old.After.Digest) == 0 {
		return slices.ContainsFunc(l.census().takers[to], func(next string) bool { return keeps(next) && l.moves(to, next) == 0 })
	}
	return keeps(from)
}

// getsProse reports whether a document gets the words that only one stored text has, whatever its figures.
// That says nothing in a load where many records differ only in their numbers.
func (l *Load) getsProse(from, to string) bool {
	digest := l.changes[from].Before.ProseDigest
	return l.census().isTelling && l.census().holders[string(digest)] == 1 && bytes.Equal(digest, l.changes[to].After.ProseDigest)
}

// A census is what is known of all the documents together.
type census struct {
	// holders counts the stored texts by their ProseDigest.
	holders   map[string]int
	isTelling bool
	// takers has the ids that name each id.
	takers map[string][]string
	// nearTraces has the ids of the moves that traces go along, and those that only unread texts part from them.
	nearTraces map[string]bool
	// traced counts those moves, and read all that could show a trace.
	traced, read int
	// keepsNumber has those of the compared documents that keep a number which no other has.
	keepsNumber map[string]bool
	compared    int
}

func (l *Load) census() *census {
	if l.counted != nil {
		return l.counted
	}
	p, known := &census{holders: map[string]int{}, takers: map[string][]string{}}, 0
	for id, c := range l.changes {
		digest := c.Before.ProseDigest
		isCounted := c.IsUnread && slices.ContainsFunc(c.Givers, func(giver string) bool { // a retracted text stays at each id that it had
			return l.changes[giver].IsUnread && bytes.Equal(digest, l.changes[giver].Before.ProseDigest)
		})
		if len(digest) > 0 && !isCounted {
			p.holders[string(digest)]++
			known++
		}
		for _, giver := range c.Givers {
			p.takers[giver] = append(p.takers[giver], id)
		}
	}
	p.isTelling, l.counted = 3*len(p.holders) > 2*known, p
	l.followTraces(p)
	return p
}

func (l *Load) followTraces(p *census) {
	p.nearTraces, p.keepsNumber = map[string]bool{}, map[string]bool{}
	var mark func(id string)
	mark = func(id string) {
		if p.nearTraces[id] {
			return
		}
		p.nearTraces[id] = true
		for _, giver := range l.changes[id].Givers {
			if l.changes[giver].IsUnread {
				mark(giver)
			}
		}
		if l.changes[id].IsUnread {
			for _, taker := range p.takers[id] {
				mark(taker)
			}
		}
	}
	for to, c := range l.changes {
		p.compared += min(1, len(c.Before.Passages), len(c.After.Passages))
		if l.traces(to, Text{Passages: c.After.numbers}, Text{}) > 0 {
			p.keepsNumber[to] = true
		}
		for _, from := range c.Givers {
			p.read += min(1, len(l.changes[from].Before.Passages))
			if l.moves(from, to) > 0 {
				p.traced++
				mark(from)
				mark(to)
			}
		}
	}
}
