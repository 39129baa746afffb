package search

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
)

// A shard applies a retraction just as it is asked, whichever of the search's asks that is.
func TestAShortAnswerHasAllThatItsSnapshotAllows(t *testing.T) {
	for at := 1; at <= 6; at++ {
		runScript(t, func(s *script) {
			s.put("stale", "a", 0, .9, .8, .7, .6, .5)
			other := "b"
			for s.layout.Home(other) != s.layout.Home("stale") {
				other += "b"
			}
			s.put(other, "a", 0, .1)
			s.move("stale", "secret")
			s.retract(other, 0)
			s.mu.Lock()
			retracted := s.states[s.latest()]
			s.states = s.states[:s.latest()]
			s.beforeSearch = func() {
				if s.searches == at {
					s.states = append(s.states, retracted)
					s.indexed = s.latest()
				}
			}
			s.mu.Unlock()

			resp, err := s.search(&picketv1.SearchRequest{Limit: 2})
			require.NoError(t, err)
			snapshot, err := s.service.Tokens.Decode(resp.Snapshot)
			require.NoError(t, err)
			require.False(t, resp.Partial)
			require.Equal(t, s.states[snapshot.Pair[0].Revision][other].shows(0), len(resp.Results) == 1, "at ask %d", at)
		})
	}
}

// The shards have begun on a newer revision, so the search waits for the mirror. By then one winner is hidden, though its text has been fetched.
func TestTextThatCameBesideAFenceIsRecheckedAndNotFetchedAgain(t *testing.T) {
	runScript(t, func(s *script) {
		other := "b"
		for s.layout.Home(other) != s.layout.Home("kept") {
			other += "b"
		}
		s.put("kept", "a", 0, .9)
		s.put(other, "a", 0, .8)
		s.move(other, "secret")
		s.mu.Lock()
		moved := s.states
		s.states = s.states[:s.latest()]
		s.beforeSearch, s.fetchesPatches = func() { s.states = moved }, true
		s.tamper = func(req *wire.ShardSearchRequest) { req.Passages = 0 }
		s.mu.Unlock()

		require.Equal(t, []string{"kept/0"}, s.find(&picketv1.SearchRequest{Limit: 3}))
		require.Equal(t, 1, s.fetches)
	})
}

func TestContextThatCameBesideAFenceIsNotFetchedAgain(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 0, .9, .1)
		s.mu.Lock()
		ahead := append(slices.Clone(s.states), s.states[s.latest()])
		s.beforeSearch = func() { s.states, s.indexed = ahead, uint64(len(ahead)-1) } // so the search waits for the mirror
		s.mu.Unlock()
		resp, waits := s.waits(&picketv1.SearchRequest{Vector: anyVector, Limit: 2, MaxPerDocument: 1, Context: 1})
		require.Contains(t, waits, "CatchUp")
		require.Equal(t, "x/1", resp.Results[0].Context[0].Text)
		require.Equal(t, 1, s.fetches)
	})
}
