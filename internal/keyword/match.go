package keyword

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"
)

// maxMatches bounds the places that are reported for one text.
const maxMatches = 256

// A Match is a stretch of a text, counted in code points. End is just past it.
type Match struct{ Start, End int }

// PhrasesIn reports whether the reader's chunk has each of the query's phrases, in its text or in its title.
func (q *Query) PhrasesIn(r *Reader) bool {
	for _, phrase := range q.phrases {
		if !r.ofText.hasPhrase(phrase.exact) && !r.ofTitle.hasPhrase(phrase.exact) {
			return false
		}
	}
	return true
}

func (t *analyzed) hasPhrase(phrase []uint64) bool {
	return indexOfPhrase(t.words, phrase, 0) >= 0 || indexOfPhrase(t.second.words, phrase, 0) >= 0
}

// indexOfPhrase returns the first word, not before from, at which the phrase stands, or -1.
func indexOfPhrase(ws []word, phrase []uint64, from int) int {
	same := func(w word, exact uint64) bool { return w.exact == exact }
	for at := from; at+len(phrase) <= len(ws); at++ {
		if slices.EqualFunc(ws[at:at+len(phrase)], phrase, same) {
			return at
		}
	}
	return -1
}

// Matches returns where the query's words stand in the reader's chunk, in order and without overlaps.
func (q *Query) Matches(r *Reader) (inTitle, inText []Match) {
	return q.matches(r.title, &r.ofTitle), q.matches(r.text, &r.ofText)
}

// appendPlaces appends the matches in one reading of a text, counted in bytes.
func (q *Query) appendPlaces(found []Match, text string, a *reading) []Match {
	add := func(first, last int) {
		end := int(a.words[last].end)
		if last > first && a.words[last].joiner == '(' && strings.HasPrefix(text[end:], ")") {
			end++
		}
		found = append(found, Match{int(a.words[first].start), end})
	}
	for _, o := range a.occurrences {
		if i := q.find(o.term); i >= 0 && q.Terms[i].loose {
			add(int(o.first), int(o.last))
		}
	}
	for _, p := range q.phrases {
		phrase := p.exact
		for at := indexOfPhrase(a.words, phrase, 0); at >= 0; at = indexOfPhrase(a.words, phrase, at+len(phrase)) {
			add(at, at+len(phrase)-1)
		}
	}
	return found
}

func (q *Query) matches(text string, a *analyzed) []Match {
	found := q.appendPlaces(nil, text, &a.reading)
	found = joinOverlaps(q.appendPlaces(found, text, &a.second))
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
