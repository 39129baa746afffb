package model

import (
	"slices"
	"strings"
	"unicode"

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
	doc, chunk uint32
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
	words, shared := wordsOf(string(p.world.AppendText(nil, p.doc.ID, p.edition, chunk))), 0
	for _, word := range n.words {
		if slices.Contains(words, word) {
			shared++
		}
	}
	match := nearestMatch{true, p.doc.ID, chunk, similarity}
	if shared > 0 && isNearer {
		n.withAny = match
	}
	if shared > 0 && shared == len(n.words) && n.withAll.losesTo(similarity) {
		n.withAll = match
	}
}

func (s *Shown) count(sought nearestMatch, hits []Hit) {
	if !sought.found {
		return
	}
	s.Of++
	if slices.ContainsFunc(hits, func(h Hit) bool { return h.Doc == sought.doc && h.Chunk == sought.chunk }) {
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
	shown.All.count(s.nearest.withAll, hits)
	shown.Any.count(s.nearest.withAny, hits)
	v.Nearest[kind] = shown
}
