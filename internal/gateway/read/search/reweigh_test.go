package search

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/gateway/read/search/plan"
	"larkmoor.example/picket/internal/text/keyword"
)

// Each search by words that a shard answers is followed by a revocation, up to some number.
func TestNoRunOfRevocationsLeavesItsMarkOnAScore(t *testing.T) {
	const documents = 30
	terms, r := keyword.Parse("x y"), keyword.NewReader()
	defer r.Close()
	r.Read("", chunkName("x", 0))
	unweighed, _ := terms.Scorer(terms.Weigh(nil)).Score(r)
	for revocations := range documents {
		runScript(t, func(s *script) {
			s.put("x", "a", 1, 0)
			quiet := []float32{byWords(s, &request{}).Results[0].Score} // by the documents that have the word y
			for i := range documents {
				s.put(fmt.Sprint("y ", i), "a", 1, 0)
				quiet = append(quiet, byWords(s, &request{}).Results[0].Score)
			}
			revoked := 0
			s.onKeywords = func() {
				if revoked < revocations {
					next, doc := maps.Clone(s.states[s.latest()]), fmt.Sprint("y ", revoked)
					f := next[doc]
					f.folder = "secret"
					next[doc] = f
					s.states, revoked = append(s.states, next), revoked+1
					s.mirrored = s.latest()
				}
			}
			found := byWords(s, &request{Limit: 100})
			for _, result := range found.Results {
				switch {
				case result.DocumentId != "x":
				case found.Partial:
					require.Greater(t, revocations, plan.Budget)
					require.Equal(t, unweighed.Score(), result.Score)
				default:
					require.Equal(t, quiet[len(found.Results)-1], result.Score, "%d revocations", revocations)
				}
			}
			require.Len(t, found.Results, 1+documents-revoked)
		})
	}
}
