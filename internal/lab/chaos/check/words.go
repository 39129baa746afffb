package check

import (
	"math"
	"slices"
	"strings"
	"unicode"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/keyword"
)

// This file judges keyword and hybrid search. It knows the forms that the load uses: one phrase before any other words,
// or else numbers and words whose only ending is a plural's.

// These give the score of a lone word.
const (
	k1, b, usualLength = 0.9, 0.75, 100
	titleShare         = 0.2
	adjacentShare      = 0.2
	// besideVector is the emphasis of a hybrid search, which scales k1 and titleShare.
	besideVector = 1.0 / 32
	// Longer texts have their lengths rounded.
	exactLength = 32
)

// A wordQuery is the text of a keyword or hybrid search.
type wordQuery struct {
	words  []string
	phrase bool
}

// wordsOf returns nil for a vector search.
func wordsOf(req *picketv1.SearchRequest) *wordQuery {
	if req.GetText() == "" || req.GetMode() == picketv1.SearchMode_SEARCH_MODE_VECTOR {
		return nil
	}
	text, phrase := strings.CutPrefix(req.GetText(), `"`)
	text, _, _ = strings.Cut(text, `"`) // the words after a phrase don't decide what matches
	return &wordQuery{words: split(text), phrase: phrase}
}

func split(text string) []string {
	between := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	return strings.FieldsFunc(strings.ToLower(text), between)
}

// A lone word keeps these shares of its score where only the title has it, and where it stands only in another form.
const titleAloneShare, otherFormShare = 0.2, 0.2

// timesIn counts the places at which the query matches.
func (q *wordQuery) timesIn(words []string) (times float64) {
	for i, word := range words {
		sameStem := func(asked string) bool { return strings.TrimSuffix(asked, "s") == strings.TrimSuffix(word, "s") }
		if q.phrase && slices.Equal(q.words, words[i:min(len(words), i+len(q.words))]) ||
			!q.phrase && slices.ContainsFunc(q.words, sameStem) {
			times++
		}
	}
	return times
}

func (s *search) isHybrid() bool {
	return len(s.req.GetVector()) > 0 && s.req.GetMode() != picketv1.SearchMode_SEARCH_MODE_KEYWORD
}

// emphases returns that of each formula that an answer may have. Hybrid search has the last release's until an upgrade is finalized.
func (s *search) emphases() []float64 {
	switch {
	case !s.isHybrid():
		return []float64{1}
	case s.report.terms.Upgrades:
		return []float64{besideVector, 1}
	}
	return []float64{besideVector}
}

// scoreWords returns a chunk's score if the query is one word, and whether it matches once room is added to its
// similarity.
func (s *search) scoreWords(v *version, position int, room float64) (score float64, matches bool) {
	return s.scoreTitled(v, v.GetTitle(), position, room, false, s.emphases()[0])
}

func mostScore(emphasis float64) float64 { return 1 + emphasis*titleShare + adjacentShare }

// likeness is what a similarity of 1 adds to a lone word's score, before the sum is scaled.
func likeness(emphasis float64) float64 { return 1 / (1 + emphasis*k1) / mostScore(emphasis) }

// scoreTitled is scoreWords for the title that a chunk was shown with. hasForm scores it as if it had the word as typed.
func (s *search) scoreTitled(v *version, title string, position int, room float64, hasForm bool, emphasis float64) (score float64, matches bool) {
	text := split(v.Chunks[position].GetText())
	inTitle := min(1, s.words.timesIn(split(title)))
	times := inTitle + s.words.timesIn(text)
	score = times / (times + emphasis*k1*(1-b+b*float64(len(text))/usualLength))
	matched := text
	if times == inTitle {
		score, matched = titleAloneShare*score, split(title)
	} else {
		score += emphasis * titleShare * inTitle
	}
	if !hasForm && !slices.ContainsFunc(matched, func(word string) bool { return slices.Contains(s.words.words, word) }) {
		score *= otherFormShare
	}
	score /= mostScore(emphasis)
	if !s.isHybrid() {
		return score, times > 0
	}
	cosine := v.cosine(position, s.req.GetVector(), length(s.req.GetVector()))
	minSimilarity := min(max(5/math.Sqrt(float64(len(s.req.GetVector()))), 0.35), 0.9)
	near := !s.words.phrase && cosine+room >= minSimilarity
	typical := likeness(emphasis)
	return (score + typical*max(0, cosine)) / (1 + typical), times > 0 || near
}

// judgeWords checks that a result matches. It works out a lone word's score by itself, as a check of the formula
// that judgeRanking borrows.
func (s *search) judgeWords(r *picketv1.Result, v *version) {
	position, hasForm := int(r.GetChunk()), s.passesForTyped(r.GetText())
	score, matches := s.scoreTitled(v, r.GetTitle(), position, scoreError, hasForm, s.emphases()[0])
	s.expect(WellFormed, s.event, matches, "%q doesn't match %v", s.req.GetText(), r)
	if !matches || len(s.words.words) != 1 || len(split(r.GetText())) > exactLength {
		return
	}
	if s.formulas == nil {
		s.formulas = s.emphases()
	}
	agrees := func(score float64) bool { return math.Abs(score-float64(r.GetScore())) <= 1e-4 }
	fitting := slices.DeleteFunc(slices.Clone(s.formulas), func(emphasis float64) bool {
		own, _ := s.scoreTitled(v, r.GetTitle(), position, scoreError, hasForm, emphasis)
		return !agrees(own) && !(s.isHybrid() && slices.ContainsFunc(s.asRounded(own, v, position, likeness(emphasis)), agrees))
	})
	if s.expect(Scores, s.event, len(fitting) > 0, "the exact score is %f in %v", score, r) {
		s.formulas = fitting
	}
}

// passesForTyped reports whether some word of a text has the two bytes by which the ranking knows a lone typed word. One
// other word in 25,600 does.
func (s *search) passesForTyped(text string) bool {
	typed, ok := keyword.WordOf(strings.Join(s.words.words, " "))
	r := keyword.NewReader()
	defer r.Close()
	r.Read("", text)
	return ok && typed.MayBeIn(r.AppendWording(nil))
}

// matching keeps the chunks that a short answer to a search by words owes. Vector search may miss a neighbour unless
// it sees few chunks, so then only the words count.
func (s *search) matching(visible []chunk) []chunk {
	room := -scoreError
	if len(visible) > exactUpTo {
		room = math.Inf(-1)
	}
	return slices.DeleteFunc(visible, func(c chunk) bool {
		_, matches := s.scoreWords(c.version, c.position, room)
		return !matches
	})
}

// asRounded returns an exact hybrid score with each engine's similarity in place of the cosine.
func (s *search) asRounded(exact float64, v *version, position int, typical float64) (scores []float64) {
	cosine := v.cosine(position, s.req.GetVector(), length(s.req.GetVector()))
	for _, similarity := range roundedCosines(cosine, v.Chunks[position].GetVector(), s.req.GetVector()) {
		scores = append(scores, exact+(min(max(0, similarity), 1)-max(0, cosine))*typical/(1+typical))
	}
	return scores
}
