package search

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/keyword"
)

// thesauri keeps the thesaurus of the latest rules for synonyms. It is safe for concurrent use.
type thesauri struct {
	latest atomic.Pointer[thesaurus]
	// making is held while one is made, so that a change is worked out once.
	making sync.Mutex
}

// A thesaurus is one with the record that it was made from. Both are nil if there are no rules.
type thesaurus struct {
	*keyword.Thesaurus
	record []byte
}

func (all *thesauri) of(record []byte) (thesaurus, error) {
	if len(record) == 0 {
		return thesaurus{}, nil
	}
	if t := all.latest.Load(); t != nil && bytes.Equal(t.record, record) {
		return *t, nil
	}
	all.making.Lock()
	defer all.making.Unlock()
	if t := all.latest.Load(); t != nil && bytes.Equal(t.record, record) {
		return *t, nil
	}
	var list picketv1.SynonymList
	if err := list.UnmarshalVT(record); err != nil {
		return thesaurus{}, fmt.Errorf("the record of synonyms is malformed: %w", err)
	}
	t := thesaurus{keyword.NewThesaurus(), record}
	for _, rule := range list.Rules {
		finds := rule.Finds
		if len(finds) == 0 {
			finds = rule.Words
		}
		for _, typed := range rule.Words {
			t.Add(typed, finds)
		}
	}
	all.latest.Store(&t)
	return t, nil
}

// expand adds the synonyms of a text to its query. Words that an operator parts are not taken together.
func (t thesaurus) expand(q *keyword.Query, text typedText) []keyword.Expansion {
	if text.expr == nil {
		return t.Expand(q, text.words)
	}
	var sought []string
	text.expr.Rewrite(func(words string) string {
		sought = append(sought, words)
		return words
	})
	return t.Expand(q, sought...)
}

// hasStaleSynonyms reports whether the rules have changed since the query was parsed, which was before its fence.
func (s *search) hasStaleSynonyms() bool {
	return s.keywords != nil && !bytes.Equal(s.thesaurus.record, s.Host.Synonyms())
}

// reparse goes back to the text as it was typed, by the present rules, which are no older than the search's fence.
func (s *search) reparse() (err error) {
	if s.thesaurus, err = s.thesauri.of(s.Host.Synonyms()); err != nil {
		return err
	}
	err = s.reword(s.speller.typed.text, nil)
	s.speller = s.newSpeller(s.speller.isOff)
	return err
}

// describeSynonyms returns the sentences of an answer's interpreted that name them.
func describeSynonyms(added []keyword.Expansion) (sentences []string) {
	leftOut := 0
	for _, e := range added {
		if leftOut += e.LeftOut; len(e.Synonyms) > 0 {
			sentences = append(sentences, fmt.Sprintf("Also searched for %s, in place of %s.", strings.Join(e.Synonyms, " or "), e.Typed))
		}
	}
	if leftOut > 0 {
		sentences = append(sentences, "The query had no room for some synonyms.")
	}
	return sentences
}
