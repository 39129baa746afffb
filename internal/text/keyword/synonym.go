package keyword

import (
	"cmp"
	"slices"
	"strings"
)

// MaxSynonymTerms bounds the terms that synonyms add to one query.
const MaxSynonymTerms = 16

// A Thesaurus adds synonyms to queries. Once it has been filled, it is safe for concurrent use. A nil one is empty.
//
// A synonym is a stand-in for a term that was typed, and weighs half as much as that. So it needs no sample, and what is
// added to a query depends on no document.
type Thesaurus struct {
	// byFirst finds entries by their first words, the longest first.
	byFirst map[Term][]*entry
}

// An entry is some words in a row, which match in any of their forms.
type entry struct {
	words    []Term
	synonyms []string
}

// An Expansion is some words of a query, and the synonyms that were added for them.
type Expansion struct {
	Typed    string
	Synonyms []string
	// LeftOut counts those for which the query had no room.
	LeftOut int
}

// NewThesaurus returns an empty one.
func NewThesaurus() *Thesaurus { return &Thesaurus{byFirst: map[Term][]*entry{}} }

// Add has a search for some words also find each of their synonyms.
func (t *Thesaurus) Add(typed string, synonyms []string) {
	var terms []Term
	eachLooseStretch(typed, func(_ string, ws []word) {
		for i := range ws {
			terms = append(terms, ws[i].term)
		}
	})
	if len(terms) == 0 {
		return
	}
	entries := t.byFirst[terms[0]]
	at, known := slices.BinarySearchFunc(entries, terms, func(e *entry, terms []Term) int { return slices.Compare(terms, e.words) })
	if !known {
		entries = slices.Insert(entries, at, &entry{words: terms})
	}
	t.byFirst[terms[0]], entries[at].synonyms = entries, append(entries[at].synonyms, synonyms...)
}

// eachLooseStretch calls do with each stretch of a text that is outside its phrases, and with its words.
func eachLooseStretch(text string, do func(stretch string, ws []word)) {
	var normal normalText
	normal.normalize(text)
	r := NewReader()
	defer r.Close()
	for part, quoted := range splitQuotes(normal.text) {
		if !quoted {
			ws := r.readQuery(normal.text[part.start:part.end])
			do(r.ofText.text, ws)
		}
	}
}

// Expand adds to a query the synonyms of the texts that it seeks, and says what it has added.
func (t *Thesaurus) Expand(q *Query, sought ...string) (added []Expansion) {
	if t == nil {
		return nil
	}
	x := expander{Query: q, typed: len(q.Terms), room: min(MaxSynonymTerms, MaxTerms-len(q.Terms)), hasOperators: q.Condition != nil}
	var done []*entry
	for _, text := range sought {
		eachLooseStretch(text, func(stretch string, ws []word) {
			for len(ws) > 0 {
				e := t.longestAt(ws)
				if e == nil {
					ws = ws[1:]
					continue
				}
				if typed := stretch[ws[0].start:ws[len(e.words)-1].end]; !slices.Contains(done, e) {
					added, done = append(added, x.expand(typed, e.synonyms)), append(done, e)
				}
				ws = ws[len(e.words):]
			}
		})
	}
	return slices.DeleteFunc(added, func(e Expansion) bool { return len(e.Synonyms)+e.LeftOut == 0 })
}

// longestAt returns the longest entry that some words begin with, or nil.
func (t *Thesaurus) longestAt(ws []word) *entry {
	for _, e := range t.byFirst[ws[0].term] {
		if slices.EqualFunc(e.words, ws[:min(len(ws), len(e.words))], func(term Term, w word) bool { return term == w.term }) {
			return e
		}
	}
	return nil
}

// An expander adds synonyms to one query. They go after the terms that were typed.
type expander struct {
	*Query
	typed, room int
	// hasOperators says that a word which was typed counts only in its own place, so it may be a synonym in another.
	hasOperators bool
}

// expand adds nothing unless the query has the words' own terms, which it lacks for a stop word or a part of an identifier.
func (x *expander) expand(typed string, synonyms []string) Expansion {
	made, own := Expansion{Typed: typed}, Parse(typed).Terms
	if len(own) == 0 || slices.ContainsFunc(own, func(t QueryTerm) bool { return !x.wasTyped(t.Term) }) {
		return made
	}
	for _, t := range own {
		x.Terms[x.find(t.Term)].hasSynonyms = true
	}
	for _, text := range synonyms {
		isKnown := func(known string) bool { return strings.EqualFold(known, text) }
		switch {
		case isKnown(typed) || slices.ContainsFunc(made.Synonyms, isKnown):
		case x.room == 0:
			made.LeftOut++
		default:
			x.add(&made, own[0].Term, text)
		}
	}
	return made
}

func (x *expander) wasTyped(term Term) bool {
	at := x.find(term)
	return 0 <= at && at < x.typed
}

// add lets a synonym match in the place of a term. One of several words must stand as a phrase.
func (x *expander) add(made *Expansion, typed Term, text string) {
	other := Parse(text)
	// "IT" may bring "information technology", but the reverse would find every "it".
	if !slices.ContainsFunc(other.Terms, func(t QueryTerm) bool {
		return (x.hasOperators || !x.wasTyped(t.Term)) && (t.joined || stopWords[fold(text)] == 0) && !t.stop
	}) {
		return
	}
	if other.spansWords() || strings.Contains(text, " ") {
		other = Parse(`"` + text + `"`)
	}
	// A phrase that need not match takes a condition, and a query with one can't be cut to its rarest words.
	needsCondition := other.HasPhrases() && x.Condition == nil && !x.HasPhrases()
	if len(other.Terms) > x.room || needsCondition && x.typed > KeptTerms {
		made.LeftOut++
		return
	}
	if needsCondition {
		x.Condition = conditionOfWords(x.Query, false)
		x.Condition.OrSimilar = true
	}
	x.allow(typed, other)
	for _, t := range other.Terms {
		if x.find(t.Term) < 0 {
			x.Terms = append(x.Terms, QueryTerm{
				Term: t.Term, loose: t.loose, stop: t.stop, joined: t.joined, spelling: t.spelling, standIn: true, standsFor: typed,
			})
		}
	}
	x.room, made.Synonyms = x.room-len(other.Terms), append(made.Synonyms, text)
}

// spansWords reports whether the query has several terms, other than two spellings of some initials.
func (q *Query) spansWords() bool {
	isInitials := len(q.Terms) == 2 && q.Terms[0].half != q.Terms[1].half && !q.Terms[0].code && !q.Terms[1].code
	return len(q.Terms) > 1 && !isInitials
}

// allow lets another query match wherever the condition seeks a term.
func (x *expander) allow(typed Term, other *Query) {
	var places []*Condition
	for c, negated := range x.Condition.All() {
		if c.Test == HasTerm && c.Term == typed && !negated && !c.ofPhrase {
			places = append(places, c)
		}
	}
	for _, c := range places {
		*c = Condition{Test: AnyOf, Operands: []*Condition{new(*c), conditionOfWords(other, c.InTitle)}}
	}
}

// isSynonym reports whether a Thesaurus has added the term.
func (t *QueryTerm) isSynonym() bool { return t.standsFor != 0 }

// weighSynonyms gives each half the weight of its term, and no more than a correction may have. It goes if that is cut.
func (q *Query) weighSynonyms(weights Weights, heaviestTyped byte) {
	for i := range q.Terms {
		if t := &q.Terms[i]; t.isSynonym() {
			typed := weights[1+q.find(t.standsFor)]
			most := max(1, min(typed, cmp.Or(heaviestTyped, typed))/2)
			if t.stop {
				most = 1
			}
			weights[1+i] = min(typed, most)
		}
	}
}
