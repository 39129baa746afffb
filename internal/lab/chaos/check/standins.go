package check

import (
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// This file judges corrections and synonyms. A search that has either is held to the words that it was run with, and to the
// rule that typed words come first, but not to its exact scores.

// shortestTypo is the fewest letters of a word that is corrected.
const shortestTypo = 4

// addStandIns adds to the search's words the synonyms that it must have had, and the corrections that its answer names.
func (s *search) addStandIns(corrections []*picketv1.Correction) {
	typed := *s.words
	for _, word := range typed.words {
		switch {
		case strings.HasPrefix(word, history.AddedWord):
			s.words.words = append(slices.Clip(s.words.words), history.WordFound)
		case strings.HasPrefix(word, history.AddedPhrase): // the load asks for it alone
			s.words = &wordQuery{words: split(history.PhraseFound), phrase: true}
		}
	}
	for _, c := range corrections {
		s.words.words = slices.Concat(s.words.words, c.GetWords())
	}
	if !slices.Equal(s.words.words, typed.words) {
		s.typed = &typed
	}
}

// judgeTypedFirst checks the order of a ranked answer that has stand-ins.
func (s *search) judgeTypedFirst(results []*picketv1.Result) {
	lacksTyped := func(r *picketv1.Result) int {
		return 1 - int(min(1, s.typed.timesIn(split(r.GetTitle()+" "+r.GetText()))))
	}
	inOrder := slices.IsSortedFunc(results, func(a, b *picketv1.Result) int { return lacksTyped(a) - lacksTyped(b) })
	s.expect(TypedFirst, s.event, inOrder || s.isHybrid(), "a correction or a synonym of %q goes before a typed word in %v", s.req.GetText(), results)
}

// vocabulary returns the words of the chunks that the user may see at the snapshot, whatever the filters, and says whether each is owed.
func (s *search) vocabulary() map[string]bool {
	unfiltered := *s
	unfiltered.req, unfiltered.pages = &picketv1.SearchRequest{}, pages{}
	owed, isOwed := s.owed(oldAge), map[string]bool{}
	for _, c := range unfiltered.visible() {
		sees := owed.sees(c.document, c.version, c.position)
		for _, word := range split(c.version.Chunks[c.position].GetText()) { // the load's titles have no word that their chunks lack
			isOwed[word] = isOwed[word] || sees
		}
	}
	return isOwed
}

// judgeCorrections checks that each is a visible word one slip from a typed one that nothing owed has. If a complete answer
// is empty, it also checks that no correction is missing.
func (s *search) judgeCorrections(resp *picketv1.SearchResponse) {
	mayLack := len(resp.GetResults())+len(resp.GetCorrections()) == 0 && !resp.GetPartial() && !s.req.GetPlain() && !s.words.phrase &&
		s.req.GetMode() == picketv1.SearchMode_SEARCH_MODE_KEYWORD && len(s.words.words) == 1 && len(s.words.words[0]) >= shortestTypo
	if len(resp.GetCorrections()) == 0 && !mayLack {
		return
	}
	isOwed := s.vocabulary()
	isVisible := func(word string) bool {
		_, visible := isOwed[word]
		return visible
	}
	for _, c := range resp.GetCorrections() {
		isWrong := func(word string) bool { return !isOneSlip(c.GetTyped(), word) || !isVisible(word) }
		s.expect(Typos, s.event, !isOwed[strings.TrimSuffix(c.GetTyped(), "s")] && !slices.ContainsFunc(c.GetWords(), isWrong),
			"%s may see the typed word, or not its correction: %v", s.req.GetUser(), c)
	}
	if typed := s.words.words[0]; mayLack && !isVisible(strings.TrimSuffix(typed, "s")) {
		for word, owed := range isOwed {
			if owed && isOneSlip(typed, word) {
				s.expect(Typos, s.event, false, "%q was not corrected to %q for %s", typed, word, s.req.GetUser())
			}
		}
	}
}

// isOneSlip reports whether two letters are swapped, or one is added, left out or replaced.
func isOneSlip(a, b string) bool {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for a != "" && b != "" && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return max(len(a), len(b)) == 1 || len(a) == 2 && b == a[1:]+a[:1]
}
