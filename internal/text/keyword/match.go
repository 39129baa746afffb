package keyword

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// maxMatches bounds the places that are reported for one text.
const maxMatches = 256

// A Match is a stretch of a text, counted in code points. End is just past it.
type Match struct{ Start, End int }

// PhrasesIn reports whether the reader's chunk has each of the query's phrases, in its text, its title or a name or identifier
// of its metadata.
func (q *Query) PhrasesIn(r *Reader) bool {
	for i := range q.phrases {
		if !q.phrases[i].isIn(r) {
			return false
		}
	}
	return true
}

func (p *phrase) isIn(r *Reader) bool {
	for t := range r.texts {
		if p.isInText(t) {
			return true
		}
	}
	return len(p.wording) == 0 &&
		slices.ContainsFunc(r.identifiers(), func(own valueIdentifier) bool { return slices.Equal(own.exact, p.exact) })
}

func (p *phrase) isInText(t *analyzed) bool {
	return t.hasPhrase(p.exact) || p.apart != nil && p.apart.isInText(t)
}

func (t *analyzed) hasPhrase(phrase []uint64) bool {
	for range t.placesOf(phrase) {
		return true
	}
	return false
}

// A cursor is the words of each reading of a text, from some byte on.
type cursor [2][]word

// skipTo drops the words that start before a byte.
func (c *cursor) skipTo(start int32) {
	for i := range c {
		for len(c[i]) > 0 && c[i][0].start < start {
			c[i] = c[i][1:]
		}
	}
}

// startOf returns where the first of some words starts, which is past any text if there is none.
func startOf(ws []word) int32 {
	if len(ws) == 0 {
		return math.MaxInt32
	}
	return ws[0].start
}

// lastOf returns the last word of a phrase that starts at a byte, or nil. It takes each word from either reading.
func (c cursor) lastOf(phrase []uint64, start int32) (last *word) {
	for _, exact := range phrase {
		c.skipTo(start)
		i := slices.IndexFunc(c[:], func(ws []word) bool { return len(ws) > 0 && ws[0].start == start && ws[0].exact == exact })
		if i < 0 {
			return nil
		}
		last, start = &c[i][0], startOf(c[i][1:])
	}
	return last
}

// placesOf yields the first byte and the last word of each place where a phrase stands, without overlaps.
func (t *analyzed) placesOf(phrase []uint64) iter.Seq2[int32, *word] {
	return func(yield func(int32, *word) bool) {
		for c := (cursor{t.words, t.second.words}); len(c[0])+len(c[1]) > 0; {
			start := min(startOf(c[0]), startOf(c[1]))
			if last := c.lastOf(phrase, start); last == nil {
				c.skipTo(start + 1)
			} else if c.skipTo(last.end); !yield(start, last) {
				return
			}
		}
	}
}

// Matches returns where the query's words stand in the reader's chunk, in order and without overlaps.
func (q *Query) Matches(r *Reader) (inTitle, inText []Match) {
	return q.matches(r.title, &r.ofTitle), q.matches(r.text, &r.ofText)
}

// places returns the matches in a text, counted in bytes as it was written.
func (q *Query) places(a *analyzed) (found []Match) {
	add := func(start int32, last *word) {
		end := last.end
		if last.start > start && last.joiner == '(' && strings.HasPrefix(a.text[end:], ")") {
			end++
		}
		found = append(found, Match{a.writtenStart(start), a.writtenEnd(end)})
	}
	for _, r := range [...]*reading{&a.reading, &a.second} {
		for _, o := range r.occurrences {
			if i := q.find(o.term); i >= 0 && q.Terms[i].loose {
				first, last := q.Terms[i].typed.widen(r.words, int(o.first), int(o.last))
				add(r.words[first].start, &r.words[last])
			}
		}
	}
	addPhrase := func(p *phrase) {
		for ; p != nil; p = p.apart {
			for start, last := range a.placesOf(p.exact) {
				add(start, last)
			}
		}
	}
	for i := range q.phrases {
		addPhrase(&q.phrases[i])
	}
	for c, negated := range q.Condition.All() {
		if !negated && c.Test == HasPrefix {
			c.eachWithPrefix(a, func(w *word, _ *Word) { add(w.start, w) })
		} else if !negated {
			addPhrase(c.phrase)
		}
	}
	return found
}

func (q *Query) matches(text string, a *analyzed) []Match {
	found := joinOverlaps(q.places(a))
	found = found[:min(len(found), maxMatches)]
	var bytes, points int
	count := func(to int) int {
		bytes, points = to, points+utf8.RuneCountInString(text[bytes:to])
		return points
	}
	for i, m := range found {
		found[i].Start = count(m.Start)
		found[i].End = count(m.End)
	}
	return found
}

func joinOverlaps(matches []Match) []Match {
	slices.SortFunc(matches, func(a, b Match) int { return cmp.Compare(a.Start, b.Start) })
	joined := matches[:0]
	for _, m := range matches {
		if last := len(joined) - 1; last >= 0 && m.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, m.End)
		} else {
			joined = append(joined, m)
		}
	}
	return joined
}
