package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// searchesForRules is how many searches useSearchBox makes between changes of the synonyms.
const searchesForRules = 20

// useSearchBox adds synonyms and removes earlier ones, and then searches with those, typos, counts and sorts. A cluster
// whose upgrade isn't final refuses the first, and so gets none of the rest.
func (l *Load) useSearchBox(ctx context.Context) {
	r, pause := l.random(110, 0), time.Duration(5*float64(time.Second)/l.config.Queries)
	var earlier []string
	for clock.Sleep(ctx, pause) {
		mark := fmt.Sprintf("%x", rand.Uint64()) // the cluster may have the rules of a run with the same seed
		words := []string{history.AddedWord + mark, history.AddedPhrase + mark, history.RemovedWord + mark}
		change := &picketv1.WriteSynonymsRequest{Remove: earlier}
		for i, found := range []string{history.WordFound, history.PhraseFound, history.WordFound} {
			change.Add = append(change.Add, &picketv1.SynonymRule{Words: words[i : i+1], Finds: []string{found}})
		}
		_, written := l.pick("").call(ctx, l.admin.Load(), change, patience())
		if written.Code != 0 {
			continue
		}
		texts := []string{words[0], words[1], "cluase", "editoin", "cluase 3", "clauses", `"clause 1"`, "2 5", ""}
		if earlier != nil {
			texts = append(texts, earlier[2])
		}
		l.searchInBox(r, words[0], written.Gateway)
		for i := 1; i < searchesForRules && clock.Sleep(ctx, pause); i++ {
			l.searchInBox(r, oneOf(r, texts), "")
		}
		earlier = words
	}
}

func (l *Load) searchInBox(r *rand.Rand, text, not string) {
	f := l.hotFile(r)
	req := &picketv1.SearchRequest{User: oneOf(r, oneOf(r, [][]string{l.users, f.readers})), Text: text}
	if text != "" {
		req.Mode = picketv1.SearchMode_SEARCH_MODE_KEYWORD
	}
	if text == "" || r.IntN(2) == 0 {
		req.Facets = []string{"line", "perils"}
	}
	if r.IntN(3) == 0 {
		req.Sort = oneOf(r, []string{"amount:asc", "amount:desc", "filed:desc"})
	}
	l.addOptions(r, req, f)
	req.MaxPerDocument = 0
	var presented []*reply
	if req.WaitForIndex = r.IntN(2) == 0; req.WaitForIndex { // which leaves the checker little doubt about a count
		presented = []*reply{l.lastPermissions.Load(), l.lastVersions.Load()}
	}
	if first := l.ask(req, not, presented...); r.IntN(5) == 0 {
		l.turnPages(req, first, 2)
	}
}
