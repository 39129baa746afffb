package model

import (
	"strings"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/keyword"
)

// operatorShapes are filled in with a search's own words, of which 1 is the first and 2 the last, and with others.
var operatorShapes = []string{
	"{1} AND {other}", "{text} -{other}", "{prefix}*", "{text} title:{2}", "{text} line:{line}", `"{text}" OR "{other} {1}"`,
	`{1} -"{text} {other}"`, "{text} -line:{line}", "({other} OR {prefix}*) -{2} line:{line}", "{text} broker:broker year:{year}",
}

// withOperators makes a query with operators of the few words of a search.
func withOperators(w *larkmoor.World, q *Question, text string) string {
	const prefixLetters = 5
	own, turn := strings.Fields(text), int(q.Number/6)
	others := strings.Fields(strings.ReplaceAll(w.TypedQuery(q.Run, q.Number+1).Text, `"`, ""))
	first := []rune(own[0])
	return strings.NewReplacer(
		"{text}", text, "{1}", own[0], "{2}", own[len(own)-1], "{other}", others[len(others)/2], "{prefix}", string(first[:min(len(first), prefixLetters)]),
		"{line}", larkmoor.Lines[turn/10%len(larkmoor.Lines)], "{year}", larkmoor.Years[turn/10%len(larkmoor.Years)],
	).Replace(operatorShapes[turn%len(operatorShapes)])
}

// ParseQuery returns what a search was run with, given the corrections in its answer.
func ParseQuery(asked *larkmoor.TypedQuery, corrections map[string][]string) *keyword.Query {
	respell := func(text string) string {
		if corrections == nil {
			return text
		}
		return keyword.Respell(text, corrections)
	}
	if asked.HasOperators {
		if e, _, _ := keyword.ParseOperators(asked.Text); e != nil {
			q, _ := e.Rewrite(respell).Query(keyword.Parse) // no shape is near a limit
			return q
		}
	}
	return keyword.Parse(respell(asked.Text))
}
