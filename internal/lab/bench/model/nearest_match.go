package model

import (
	"slices"
	"strings"
	"unicode"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/keyword"
)

// Recall compares hybrid search with its own formula. This judges the formula: a user would expect to be shown the chunk
// that has their words and is nearest by vector.

// A Shown counts the first pages that had a chunk, of those that might have.
type Shown struct {
	Pages int `json:"pages"`
	Of    int `json:"of"`
}

// NearestShown is about the nearest chunk whose text has all of a query's words as they were typed, and the nearest that has any.
type NearestShown struct {
	All Shown `json:"with_all_words"`
	Any Shown `json:"with_any_word"`
}

// A nearestMatch is the nearest chunk so far.
type nearestMatch struct {
	found      bool
	similarity float32
}

func (m nearestMatch) losesTo(similarity float32) bool { return !m.found || similarity > m.similarity }

// nearestMatches belong to one survey.
type nearestMatches struct {
	words            []string // of the query, if they count
	withAll, withAny nearestMatch
}

func wordsOf(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return r != '-' && !unicode.IsLetter(r) && !unicode.IsDigit(r) })
}

func (n *nearestMatches) start(text string, scorer *keyword.Scorer) {
	words := slices.DeleteFunc(wordsOf(text), func(word string) bool {
		own := keyword.Parse(word).Terms
		return len(own) == 0 || !slices.ContainsFunc(scorer.Terms, func(t keyword.QueryTerm) bool { return t.Term == own[0].Term })
	})
	n.words = slices.Compact(slices.Sorted(slices.Values(words)))
}

// offerNearest takes a chunk that matches. One that changed during the run may not have been indexed, and doesn't count.
func (s *wordSurvey) offerNearest(p *passage, chunk uint32, similarity float32) {
	n := &s.nearest
	hasAllTerms := !slices.ContainsFunc(s.scorer.Terms, func(t keyword.QueryTerm) bool { return !p.has(t.Term) })
	s.mu.Lock()
	defer s.mu.Unlock()
	isNearer := n.withAny.losesTo(similarity)
	if !isNearer && !(hasAllTerms && n.withAll.losesTo(similarity)) || !admits(&s.asked, &p.doc.Doc) {
		return
	}
	if steady, _ := s.steady.sees(p.doc, s.steady.inFolder(p.doc.Folder)); steady <= chunk {
		return
	}
	shared, match := n.sharedWith(p.world.AppendText(nil, p.doc.ID, p.edition, chunk)), nearestMatch{true, similarity}
	if shared > 0 && isNearer {
		n.withAny = match
	}
	if shared > 0 && shared == len(n.words) && n.withAll.losesTo(similarity) {
		n.withAll = match
	}
}

// sharedWith counts the words that a text has.
func (n *nearestMatches) sharedWith(text []byte) (shared int) {
	words := wordsOf(string(text))
	for _, word := range n.words {
		if slices.Contains(words, word) {
			shared++
		}
	}
	return shared
}

// standsFor reports whether a result is the nearest chunk with all the words, and with any. So it is if it has them and is nearer
// still, as one may be that changed during the run.
func (s *wordSurvey) standsFor(hit Hit) (withAll, withAny bool) {
	_, version, err := s.view.allow(hit)
	if err != nil {
		return false, false
	}
	var vector larkmoor.Vector
	n, world := &s.nearest, s.view.World
	world.Vector(hit.Doc, version.Edition, hit.Chunk, &vector)
	similarity, shared := dot(s.vector, &vector), n.sharedWith(world.AppendText(nil, hit.Doc, version.Edition, hit.Chunk))
	return shared == len(n.words) && similarity >= n.withAll.similarity, shared > 0 && similarity >= n.withAny.similarity
}

// hasKeptPlace reports whether a result may be on the page for being the nearest with a word.
func (s *wordSurvey) hasKeptPlace(place int, hit Hit) bool {
	if s.vector == nil || place != s.answer.Limit-1 {
		return false
	}
	_, withAny := s.standsFor(hit)
	return withAny
}

func (s *Shown) count(sought nearestMatch, isShown bool) {
	if !sought.found {
		return
	}
	s.Of++
	if isShown {
		s.Pages++
	}
}

func (v *Verdict) countNearest(s *wordSurvey, hits []Hit) {
	if v.Nearest == nil {
		v.Nearest = map[string]NearestShown{}
	}
	kind := s.asked.Kind.String()
	if len(wordsOf(s.asked.Text)) == 1 && s.query.Identifiers() == 0 {
		kind = "one word"
	}
	shown := v.Nearest[kind]
	var hasAll, hasAny bool
	for _, hit := range hits {
		withAll, withAny := s.standsFor(hit)
		hasAll, hasAny = hasAll || withAll, hasAny || withAny
	}
	shown.All.count(s.nearest.withAll, hasAll)
	shown.Any.count(s.nearest.withAny, hasAny)
	v.Nearest[kind] = shown
}
