package keyword

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/metadata"
)

// A naiveChunk is some words, and the items of the list "k".
type naiveChunk struct{ words, items []string }

// A naiveQuery is a text, and what its writer meant by it.
type naiveQuery struct {
	text  string
	holds func(c naiveChunk, negated bool) bool
}

var (
	naiveWords = strings.Fields("flood storm car vehicle covid19 2025 subsidence")
	naiveItems = []string{"50", "-50", "OR", "A+", "A-", "Bank of Scotland", "States of America", "Bank of America", "The Bank of America Ltd"}
)

type naiveWriter struct{ *rand.Rand }

func (w naiveWriter) pick(list ...string) string { return list[w.IntN(len(list))] }

func (w naiveWriter) some(list []string) (picked []string) {
	for range 1 + w.IntN(4) {
		picked = append(picked, w.pick(list...))
	}
	return picked
}

func hasInOrder(text, part string) bool { return strings.Contains(" "+text+" ", " "+part+" ") }

func (w naiveWriter) leaf() naiveQuery {
	word := w.pick(naiveWords...)
	switch w.IntN(5) {
	case 0:
		prefix := w.pick("covid", "sub", "flo")
		return naiveQuery{prefix + "*", func(c naiveChunk, _ bool) bool {
			return slices.ContainsFunc(c.words, func(own string) bool { return strings.HasPrefix(own, prefix) })
		}}
	case 1:
		phrase := word + " " + w.pick(naiveWords...)
		return naiveQuery{`("` + phrase + `"` + w.pick("", " sub*") + ")", func(c naiveChunk, _ bool) bool {
			return hasInOrder(strings.Join(c.words, " "), phrase)
		}}
	case 2:
		item := w.pick(naiveItems...)
		typed := `"` + item + `"`
		if !strings.Contains(item, " ") {
			typed = w.pick(typed, item)
		}
		return naiveQuery{"k:" + typed, func(c naiveChunk, _ bool) bool {
			return slices.ContainsFunc(c.items, func(own string) bool { return hasInOrder(own, item) })
		}}
	}
	synonym := map[string]string{"car": "vehicle", "vehicle": "car"}[word]
	return naiveQuery{word, func(c naiveChunk, negated bool) bool {
		return slices.Contains(c.words, word) || !negated && slices.Contains(c.words, synonym)
	}}
}

func (w naiveWriter) query(depth int) naiveQuery {
	if depth == 0 {
		return w.leaf()
	}
	a, b := w.query(w.IntN(depth)), w.query(w.IntN(depth))
	join := func(operator string) string {
		if strings.HasSuffix(a.text, ")") && strings.HasPrefix(b.text, "(") && w.IntN(2) == 0 {
			return "(" + a.text + operator + b.text + ")"
		}
		return "(" + a.text + " " + operator + w.pick(" ", " the ", " in a ") + b.text + ")"
	}
	switch w.IntN(3) {
	case 0:
		return naiveQuery{join("AND"), func(c naiveChunk, n bool) bool { return a.holds(c, n) && b.holds(c, n) }}
	case 1:
		return naiveQuery{join("OR"), func(c naiveChunk, n bool) bool { return a.holds(c, n) || b.holds(c, n) }}
	}
	return naiveQuery{"(" + a.text + w.pick(" -", " NOT ") + b.text + ")", func(c naiveChunk, n bool) bool { return a.holds(c, n) && !b.holds(c, !n) }}
}

func TestTheGrammarAgreesWithANaiveEvaluator(t *testing.T) {
	w, thesaurus := naiveWriter{rand.New(rand.NewPCG(3, 4))}, NewThesaurus()
	thesaurus.Add("car", []string{"vehicle"})
	thesaurus.Add("vehicle", []string{"car"})
	r := NewReader()
	defer r.Close()
	for range 4000 {
		meant := w.query(1 + w.IntN(2))
		e, unread, err := ParseOperators(meant.text)
		require.NoError(t, err)
		require.NotNil(t, e, meant.text)
		require.Empty(t, unread.Words, meant.text)
		q, err := e.Query(Parse)
		require.NoError(t, err)
		thesaurus.Expand(q, e.Sought())
		scorer := DecodeScorer(q.Encode(q.Weigh(nil)))
		for range 10 {
			c := naiveChunk{w.some(naiveWords), w.some(naiveItems)}
			r.Read("", strings.Join(c.words, " "))
			r.WithValues(r.ReadValues(nil, metadata.Lists{"k": metadata.List(c.items...)}))
			_, matches := scorer.Score(r)
			require.Equal(t, meant.holds(c, false), matches, "%s, read as %s, in %q", meant.text, e, c)
		}
	}
}

// Each operator that is cut from a word has the rest of the word read again.
func TestOnlySoManyOperatorsAreCutFromOneWord(t *testing.T) {
	for _, piece := range []string{"(", "Z:", "-(", "NOT("} {
		require.Less(t, len(tokenize(strings.Repeat(piece, 4000)+"x")), 2*maxDepth, piece)
	}
}
