package search

import (
	"strings"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A typedText is a request's text, with its operators read.
type typedText struct {
	// words is all of the text, or if it has operators, the words and phrases that it seeks.
	words string
	// expr is nil unless it has operators.
	expr   *keyword.Expr
	unread keyword.Unread
}

func readText(text string, plain bool) (typedText, error) {
	if plain {
		return typedText{words: text}, nil
	}
	expr, unread, err := keyword.ParseOperators(text)
	switch {
	case err != nil:
		return typedText{}, refusal.Invalid("%v", err)
	case expr == nil:
		return typedText{words: text, unread: unread}, nil
	}
	return typedText{expr.Sought(), expr, unread}, nil
}

// compile reads the plain text with parse.
func (t typedText) compile(parse func(text string) *keyword.Query) (*keyword.Query, error) {
	if t.expr == nil {
		return parse(t.words), nil
	}
	q, err := t.expr.Query(parse)
	if err != nil {
		return nil, refusal.Invalid("%v", err)
	}
	return q, nil
}

// rewritten returns the text with other words in place of those that it seeks.
func (t typedText) rewritten(change func(words string) string) typedText {
	if t.words = change(t.words); t.expr != nil {
		t.expr = t.expr.Rewrite(change)
	}
	return t
}

// describeOperators returns the sentences of an answer's interpreted that say which were obeyed, and which were not.
func (t typedText) describeOperators() (sentences []string) {
	if t.expr != nil {
		sentences = append(sentences, "Searched as "+t.expr.String()+".")
	}
	return append(sentences, t.describeUnread()...)
}

func (t typedText) describeUnread() (sentences []string) {
	if t.unread.Cause != nil {
		sentences = append(sentences, "Searched as plain words, since "+t.unread.Cause.Error()+".")
	} else if len(t.unread.Words) > 0 {
		sentences = append(sentences, "Taken as plain words, and not as operators: "+strings.Join(t.unread.Words, " ")+".")
	}
	return sentences
}

// interpreted says how the text was read, unless as plain words.
func (s *search) interpreted() string {
	if s.keywords == nil {
		return s.unobeyed
	}
	sentences := append(s.keywords.text.describeOperators(), describeSynonyms(s.keywords.synonyms)...)
	if s.lacksPostings() {
		sentences = append(sentences, "Part of the index is still being upgraded, and may lack matches of a prefix or a key.")
	}
	return strings.Join(sentences, " ")
}

// lacksPostings reports whether a shard has answered a prefix or a key from postings that it has yet to make again.
func (s *search) lacksPostings() bool {
	return s.keywords != nil && s.keywords.request.NeedsCurrentPostings &&
		(s.found.HasOutdatedPostings() || s.tally != nil && s.tally.Listing != nil && s.tally.HasOutdatedPostings())
}

// checkCost refuses a search that some shard has given up.
func (s *search) checkCost() error {
	if s.found.IsTooCostly() || s.tally != nil && s.tally.Listing != nil && s.tally.IsTooCostly() {
		return refusal.Invalid("the query's operators would need too many chunks to be read, as when a phrase is very common, or a prefix " +
			"excludes only some forms of a common word: write the words out, or narrow the search")
	}
	return nil
}

// readPassage makes an open passage the reader's chunk, with all that words may match of it.
func readPassage(r *keyword.Reader, passage *gate.Passage) {
	r.Read(passage.Words())
	r.WithValues(r.ReadValues(passage.SearchedValues()))
}

// A shard that is behind would obey -word for a title or a value that has since been withheld, and the document's absence
// would confirm a guess. So, as for a filter's "not" (exempt.go), the shards are told of all such documents.

// noteWithheld adds the documents of which something was withheld after some shard's answer.
func (s *search) noteWithheld(snap *gate.Snapshot, found *fanout.Search) {
	if s.keywords == nil {
		return
	}
	condition := s.keywords.terms.Condition
	hasField, namesTitle := condition.Has(keyword.HasValue), condition.NamesTitle()
	mustTell := hasField || condition.Has(keyword.NoneOf)
	if !mustTell && !namesTitle {
		return
	}
	known := wire.WithheldLabels(nil).With(s.withheld...)
	for _, label := range snap.LabelsWithheldSince(found.OldestVersions()) {
		if mustTell && !known[label.Content].Equal(label) {
			s.withheld = append(s.withheld, label)
		}
		// It stays so if the comparison ends meanwhile, since a shard may have been told to leave them out.
		s.keywords.lacksValues = s.keywords.lacksValues || label.AllValues && (hasField || namesTitle && label.Title)
	}
}

func (q *query) lacksValues() bool { return q.keywords != nil && q.keywords.lacksValues }
