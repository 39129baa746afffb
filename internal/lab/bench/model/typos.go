package model

import (
	"fmt"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/keyword"
)

// withSlip swaps two letters in the middle of a text's longest word.
func withSlip(text string) string {
	word := slices.MaxFunc(append(strings.Fields(text), ""), func(a, b string) int { return len(a) - len(b) })
	letters := []rune(word)
	if middle := len(letters) / 2; middle > 0 {
		letters[middle-1], letters[middle] = letters[middle], letters[middle-1]
	}
	return strings.Replace(text, word, string(letters), 1)
}

// NoteCorrections keeps what a search's answer says it was corrected to. The checks hold its results to those words.
func (h *History) NoteCorrections(q Question, corrections []*picketv1.Correction) {
	if len(corrections) == 0 {
		return
	}
	words := map[string][]string{}
	for _, c := range corrections {
		words[c.Typed] = c.Words
	}
	h.corrections.Store(q, words)
}

func (h *History) correctionsOf(q Question) map[string][]string {
	kept, _ := h.corrections.Load(q)
	words, _ := kept.(map[string][]string)
	return words
}

// correctedText returns the text that a search was run with, and objects to a correction of more than one slip.
func (h *History) correctedText(q Question, text string) (_ string, err error) {
	corrections := h.correctionsOf(q)
	if corrections == nil {
		return text, nil
	}
	for typed, words := range corrections {
		neighbours := keyword.Neighbours(typed)
		for _, word := range words {
			if !slices.ContainsFunc(neighbours, func(n keyword.Spelling) bool { return n.Word == word }) {
				err = fmt.Errorf("%q is not one slip from %q", word, typed)
			}
		}
	}
	return keyword.Respell(text, corrections), err
}

// typosOf returns the terms of the words that a search's answer took for typos.
func (h *History) typosOf(q Question) (terms []keyword.QueryTerm) {
	for typed := range h.correctionsOf(q) {
		terms = append(terms, keyword.Parse(typed).Terms...)
	}
	return terms
}

// noteTypoIn is for a document that has a word which was corrected. That is wrong unless it may have been indexed late.
func (s *wordSurvey) noteTypoIn(d *document) {
	if steady, _ := s.steady.sees(d, s.steady.inFolder(d.Folder)); steady > 0 {
		s.hasTypo.Store(true)
	}
}
