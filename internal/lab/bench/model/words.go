package model

import (
	"errors"
	"fmt"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/keyword"
)

// What a run's searches send.
const (
	ByVector = "vector"
	ByText   = "text"
	ByBoth   = "both"
)

// exactTerms is the most terms of a query that is promised its best matches. A longer one may be cut.
const exactTerms = 16

// byWords reports whether the searches have text.
func (t *Terms) byWords() bool { return t.By == ByText || t.By == ByBoth }

// A matcher tells whether a chunk may be a result of one query, whatever its weights and however it was cut.
type matcher struct {
	query *keyword.Query
	// One of these is set: scorer for a query that counts whole, and terms for a longer one.
	scorer *keyword.Scorer
	terms  map[keyword.Term]bool
}

func newMatcher(text string, query *keyword.Query) *matcher {
	m := &matcher{query: query}
	if len(m.query.Terms) <= exactTerms {
		m.scorer = m.query.Scorer(m.query.Weigh(nil))
		return m
	}
	r := keyword.NewReader()
	defer r.Close()
	r.Read("", text)
	m.terms = map[keyword.Term]bool{}
	for term := range r.Terms {
		m.terms[term] = true
	}
	return m
}

func (m *matcher) matches(r *keyword.Reader) bool {
	if m.scorer != nil {
		_, matches := m.scorer.Score(r)
		return matches
	}
	for term := range r.Terms {
		if m.terms[term] {
			return m.query.PhrasesIn(r)
		}
	}
	return false
}

// check objects to a result that has none of the words, unless it is near enough and the query has no phrase.
func (m *matcher) check(title, text string, metadata map[string]string, near bool) error {
	r := keyword.NewReader()
	defer r.Close()
	r.Read(title, text)
	r.WithValues(r.ReadValues(metadata, nil))
	if near && !m.query.HasPhrases() || m.matches(r) {
		return nil
	}
	return errors.New("it matches none of the words")
}

// checkClaimsComeFirst objects to an answer to a claim's number that doesn't start with one of that claim's documents,
// if the user had one that no write could take away.
func (h *History) checkClaimsComeFirst(log *Log, terms Terms, verdict *Verdict) {
	var answers []*Answer
	documents := map[uint32][]uint32{} // by claim
	for i := range log.answers {
		if a := &log.answers[i]; a.Op == Search && a.Kind == larkmoor.ClaimNumber && a.Outcome == Complete && !a.SecondPage {
			answers, documents[terms.Query(h.World, &a.Question).Claim] = append(answers, a), nil
		}
	}
	for doc := uint32(0); int(doc) < h.World.Documents && len(answers) > 0; doc++ {
		claim := h.World.ClaimOf(doc)
		if list, asked := documents[claim]; asked {
			documents[claim] = append(list, doc)
		}
	}
	for _, a := range answers {
		q, v, hits := terms.Query(h.World, &a.Question), h.steadyView(a.User, a.Snapshot.Time), log.hitsOf(a)
		if q.Sorted { // a newer document that cites the claim goes first
			continue
		}
		for _, doc := range documents[q.Claim] {
			d := h.document(doc)
			if chunks, _ := v.sees(&d, v.inFolder(d.Folder)); chunks == 0 || !admits(&q, &d.Doc) {
				continue
			}
			verdict.ClaimNumbers++
			if len(hits) == 0 || h.World.ClaimOf(hits[0].Doc) != q.Claim {
				verdict.add(a, fmt.Errorf("no document of %s comes first, though the user may see %s", q.Text, larkmoor.DocumentID(doc)))
			}
			break
		}
	}
}
