package search

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// changeAt makes one write just before the search's nth snapshot, which the mirror and the shards hear of at once.
func (s *script) changeAt(nth int, change func(state)) {
	snapshots := 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.indexed = s.latest()
	s.beforeSnapshot = func() {
		if snapshots++; snapshots == nth {
			next := maps.Clone(s.states[s.latest()])
			change(next)
			s.states = append(s.states, next)
			s.mirrored, s.indexed = s.latest(), s.latest()
		}
	}
}

// One write hides a typed word's documents, shows another's, or both. A word that comes late may be missed, as any opening may.
func TestAWordThatIsHiddenAtTheAnswersSnapshotIsCorrected(t *testing.T) {
	const long = "cellar window garden kitchen ceiling timber plaster carpet floow subsidense"
	for name, c := range map[string]struct {
		req           *request
		before, after string // the word that Ana may see
	}{
		"a long query loses a word":       {&request{Text: long}, "subsidense", ""},
		"a sorted search gains a word":    {&request{Text: "cellar subsidense", Sort: "amount:asc", Limit: 1}, "", "subsidense"},
		"one word comes and another goes": {&request{Text: "floow subsidense"}, "subsidense", "floow"},
	} {
		t.Run(name, func(t *testing.T) {
			corrections := map[string]bool{}
			for nth := 1; nth <= 12; nth++ {
				runScript(t, func(s *script) {
					place := func(st state, shown string) {
						for doc, f := range st {
							if doc[0] == '_' {
								f.folder = map[bool]string{true: "a", false: "secret"}[doc[2:] == shown]
								st[doc] = f
							}
						}
					}
					s.mu.Lock()
					s.putTexts("own", "a", map[string]string{"amount": "1"}, "cellar window garden kitchen ceiling timber plaster carpet flood floor subsidence")
					for _, word := range []string{"floow", "subsidense"} {
						for i := range 10 {
							s.putTexts(fmt.Sprint("_", i, word), "a", map[string]string{"amount": "2"}, word+" flood")
						}
					}
					place(s.states[s.latest()], c.before)
					s.mu.Unlock()
					s.changeAt(nth, func(st state) { place(st, c.after) })
					req := proto.CloneOf(c.req)
					req.User, req.Mode, req.RequireComplete = "ana", picketv1.SearchMode_SEARCH_MODE_KEYWORD, true
					found, err := s.service.Search(s.t.Context(), req)
					require.NoError(s.t, err)
					for _, due := range s.askAtRest(req, found).Corrections {
						require.Contains(s.t, found.Interpreted, "Nothing matches "+due.Typed, "at snapshot %d", nth)
					}
					corrections[found.Interpreted] = true
				})
			}
			require.Greater(t, len(corrections), 1)
		})
	}
}

// A closed claim's values are withheld while the shards answer, so they are told to let it pass. Then it is cleared.
func TestACountHoldsADocumentThatShardsLetPassToTheFilter(t *testing.T) {
	for nth := 1; nth <= 8; nth++ {
		runScript(t, func(s *script) {
			s.put("open", "a", 1, 0.9)
			s.put("closed", "a", 2, 0.1, 0.1)
			s.retract("closed", 1)
			s.changeAt(nth, func(st state) {
				f := st["closed"]
				f.isCleared = true
				st["closed"] = f
			})
			s.mu.Lock()
			s.indexed--
			s.mu.Unlock()
			found, err := s.service.Search(s.t.Context(), &request{
				User: "ana", Text: "open OR closed", Limit: 1, Count: true, RequireComplete: true,
				Where: client.Where{"amount": client.Not(client.Above(1))},
			})
			require.NoError(s.t, err)
			require.EqualValues(s.t, 1, found.GetTotal(), "at snapshot %d", nth)
		})
	}
}
