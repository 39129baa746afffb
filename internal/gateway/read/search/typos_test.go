package search

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
)

// The shards index the only document with a word after each number of calls in turn.
func TestAWordThatIsIndexedDuringASearchIsNoTypo(t *testing.T) {
	for calls := range 12 {
		runScript(t, func(s *script) {
			ask := func(text string) *picketv1.SearchResponse {
				resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: text, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
				require.NoError(s.t, err)
				require.False(s.t, resp.Partial)
				return resp
			}
			s.put("flood floods", "a", 1, 0)
			s.mu.Lock()
			s.indexed--
			s.beforeSearch = func() {
				if s.searches >= calls {
					s.indexed = s.latest()
				}
			}
			s.mu.Unlock()
			require.Empty(s.t, ask("flood").Corrections, "after %d calls", calls)
			s.catchUp()
			require.Len(s.t, ask("flodo").Corrections, 1)
		})
	}
}

// A shard goes down after each number of calls in turn.
func TestAnAnswerIsCorrectedOrPartialButNotBoth(t *testing.T) {
	seen := map[bool]bool{}
	for calls := range 16 {
		runScript(t, func(s *script) {
			s.put("flood", "a", 1, 0)
			s.mu.Lock()
			s.beforeSearch = func() {
				if s.searches >= calls {
					s.downShard = 0
				}
			}
			s.mu.Unlock()
			resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "flodo", Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
			require.NoError(s.t, err)
			require.Equal(s.t, resp.Partial, len(resp.Corrections) == 0, "after %d calls", calls)
			seen[resp.Partial] = true
		})
	}
	require.Len(t, seen, 2)
}

func TestLaterPagesKeepTheCorrectionsOfTheFirst(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("flood one", "a", 1, 0)
		s.put("flood two", "a", 1, 0)
		req := &request{User: "ana", Text: "flodo", Limit: 1, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD}
		first, err := s.service.Search(s.t.Context(), req)
		require.NoError(s.t, err)
		s.put("flodo three", "a", 1, 0)
		req.PageToken = first.NextPageToken
		second, err := s.service.Search(s.t.Context(), req)
		require.NoError(s.t, err)
		require.ElementsMatch(s.t, []string{"flood one", "flood two"}, []string{first.Results[0].DocumentId, second.Results[0].DocumentId})
	})
}

func TestALaterPageNamesNoCorrectionThatIsHiddenByNow(t *testing.T) {
	for _, stays := range [][]string{nil, {"flodd"}} {
		runScript(t, func(s *script) {
			for _, id := range append(stays, "flood one", "flood two") {
				s.put(id, "a", 1, 0)
			}
			req := &request{User: "ana", Text: "flodo", Limit: 1, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD}
			first, err := s.service.Search(s.t.Context(), req)
			require.NoError(s.t, err)
			require.Contains(s.t, first.Interpreted, "flood")
			s.retract("flood one", 0)
			s.retract("flood two", 0)
			req.PageToken = first.NextPageToken
			second, err := s.service.Search(s.t.Context(), req)
			require.NoError(s.t, err)
			require.False(s.t, second.Partial)
			require.NotContains(s.t, second.Interpreted, "flood")
			var named []string
			for _, c := range second.Corrections {
				named = append(named, c.Words...)
			}
			require.Equal(s.t, stays, named)
		})
	}
}

// Each shard in turn is down for the second page, before which the only visible chunks with one of the words are retracted.
func TestALaterPageNamesNoCorrectionThatItCannotConfirm(t *testing.T) {
	for down := range scriptShards {
		runScript(t, func(s *script) {
			staying := []string{"flodd one", "flodd two", "flodd three", "flodd four"}
			for _, id := range append(staying, "flood") {
				s.put(id, "a", 1, 0)
			}
			req := &request{User: "ana", Text: "flodo", Limit: 1, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD}
			var found []string
			turn := func() *picketv1.SearchResponse {
				page, err := s.service.Search(s.t.Context(), req)
				require.NoError(s.t, err)
				for _, r := range page.Results {
					found = append(found, r.DocumentId)
				}
				req.PageToken, req.Limit = page.NextPageToken, 10
				return page
			}
			require.Contains(s.t, turn().Interpreted, "flood")
			s.retract("flood", 0)
			s.put("flodo", "a", 1, 0)
			s.setDownShard(down)
			second := turn()
			require.True(s.t, second.Partial)
			require.NotContains(s.t, second.Interpreted, "flood")
			for _, c := range second.Corrections {
				require.NotContains(s.t, c.Words, "flood")
			}

			s.setDownShard(-1)
			time.Sleep(time.Second)
			require.False(s.t, turn().Partial)
			require.Subset(s.t, found, staying, "the pages are still those of the corrected query")
		})
	}
}

func TestACorrectionIsAWordOfAVisibleChunk(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("the roof was damaged and the cellar flooded", "a", 1, 0)
		s.put("a flood", "secret", 1, 0)
		for typed, want := range map[string][]string{"damageab": nil, "flodo": nil, "celar": {"cellar"}, "floodde": {"flooded"}} {
			resp, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: typed, RequireComplete: true})
			require.NoError(s.t, err)
			var offered []string
			for _, c := range resp.Corrections {
				offered = append(offered, c.Words...)
			}
			require.Equal(s.t, want, offered, typed)
			require.Len(s.t, resp.Results, len(want), typed)
		}
	})
}

func TestALaterPageNamesNoCorrectionOfWhichOnlyAnotherFormIsLeft(t *testing.T) {
	runScript(t, func(s *script) {
		for _, id := range []string{"flood", "flooded one", "flooded two"} {
			s.put(id, "a", 1, 0)
		}
		req := &request{User: "ana", Text: "flodo", Limit: 1}
		first, err := s.service.Search(s.t.Context(), req)
		require.NoError(s.t, err)
		require.Equal(s.t, []string{"flood"}, first.Corrections[0].Words)
		s.move("flood", "secret")
		req.PageToken = first.NextPageToken
		second, err := s.service.Search(s.t.Context(), req)
		require.NoError(s.t, err)
		require.Empty(s.t, second.Corrections)
	})
}

// Ana's document with a word is hidden or shown after each number of calls in turn, and the shards learn of it at once.
// Whichever snapshot the answer names, it must be the one that a search gets while the stores stand still there.
func TestCorrectionsAndTheirLackAreOfTheAnswersSnapshot(t *testing.T) {
	for _, c := range []struct{ text, doc, from, to string }{
		{"flodo", "flood", "a", "secret"},         // the word that was meant goes
		{"hail flodo", "flood", "a", "secret"},    // likewise, with the survey beside the candidates
		{"haul", "haul", "secret", "a"},           // the word as typed comes
		{"haul zzyzx", "haul", "a", "secret"},     // a word goes that was no suspect
		{"haul hial", "haul", "a", "secret"},      // likewise, beside a typo
		{"hail xloode", "flooded", "a", "secret"}, // a guessed spelling has been searched for
	} {
		for calls := range 16 {
			runScript(t, func(s *script) {
				ask := func() *picketv1.SearchResponse {
					resp, _ := s.waits(&request{Text: c.text, Mode: picketv1.SearchMode_SEARCH_MODE_KEYWORD})
					return resp
				}
				s.put("hail", "a", 1, 0)
				s.put(c.doc, c.from, 1, 0)
				still := map[uint64]*picketv1.SearchResponse{s.latest(): ask()}
				s.mu.Lock()
				moved := maps.Clone(s.states[s.latest()])
				f := moved[c.doc]
				f.folder = c.to
				moved[c.doc], s.searches = f, 0
				s.beforeSearch = func() {
					if s.searches == calls {
						s.states = append(s.states, moved)
						s.indexed = s.latest()
					}
				}
				s.mu.Unlock()
				got := ask()
				s.mu.Lock()
				s.beforeSearch = nil
				s.mu.Unlock()
				still[s.latest()] = ask()

				at, err := s.service.Tokens.Decode(got.Snapshot)
				require.NoError(t, err)
				revision := at.Pair[token.Permissions].Revision
				if revision == s.latest() && c.from == "secret" {
					return // a shard that answered before the grant may lag, and its document be missed
				}
				want := still[revision]
				assert.Equal(t, want.Interpreted, got.Interpreted, "%q, after %d calls", c.text, calls)
				assert.Equal(t, summary(want), summary(got), "%q, after %d calls", c.text, calls)
			})
		}
	}
}
