package succession

import (
	"bytes"

	"larkmoor.example/picket/internal/fingerprint"
)

// A feed that shifts its ids again names the same moves as one that repeats itself. If it also updates its figures, no
// sentence shows which it is. A pair of words that only one stored text has, such as a name, still shows where that went.

// manyTexts is enough to show that records differ in their words, and not just in a state that any of them may come to.
const manyTexts = 8

// MayShiftAgain reports whether a move that was named before may now put the old id's stored text in place of the new id's.
func (l *Load) MayShiftAgain(from, to string) bool {
	old, taker := l.changes[from], l.changes[to]
	if taker.Namings[from] == Unheard || taker.After.is(taker.Before) {
		return false
	}
	if words := old.Before.WordsDigest; len(words) > 0 && bytes.Equal(words, DigestOf(taker.After.Words)) {
		return !bytes.Equal(words, taker.Before.WordsDigest)
	}
	if l.shiftsByNumbers(from, to) || l.takesExpiredNumber(from, to) {
		return true
	}
	if !taker.losesOwn(old) || l.keepsProse(from, to) {
		return false
	}
	isRefilled := len(old.After.Digest) > 0
	if l.getsProse(from, to) && !l.getsProse(from, from) && (isRefilled || len(l.census().holders) >= manyTexts) {
		return true
	}
	stays := l.traces(to, taker.After, old.After)
	if old.IsUnread && len(old.Before.Passages) == 0 { // nothing can speak for the move, so one trace may be chance
		return !isRefilled || stays < 2
	}
	stays += l.traces(from, old.After, taker.After)
	moves := l.moves(from, to)
	for _, giver := range old.Givers {
		moves += l.moves(giver, from)
	}
	return isRefilled && old.losesOwn(taker) && stays <= 2*moves
}

// moves counts the traces of one id's stored text that leave it for another.
func (l *Load) moves(from, to string) int {
	return l.traces(from, l.changes[to].After, l.changes[from].After)
}

// losesOwn reports whether a document loses most of the sentences that tell it from another.
func (c Change) losesOwn(other Change) bool {
	own := c.Before.Passages.Without(other.Before.Passages)
	return len(own.Without(c.After.Passages)) > len(own.Among(c.After.Passages).Without(other.After.Passages))
}

// traces counts what a text has, and another lacks, of that which no stored text but one id's has.
func (l *Load) traces(id string, in, notIn Text) (n int) {
	if l.holders == nil {
		l.holders = map[uint32]int{}
		for _, c := range l.changes {
			for _, trait := range c.Before.traits() {
				l.holders[trait]++
			}
		}
	}
	for _, trait := range l.changes[id].Before.traits().Among(in.traits()).Without(notIn.traits()) {
		if l.holders[trait] == 1 {
			n++
		}
	}
	return n
}

// traits is a text's sentences, and a sample of its pairs of words.
func (t Text) traits() fingerprint.Passages { return t.Passages.Union(t.Sketch.Pairs()) }
