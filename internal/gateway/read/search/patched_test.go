package search

import (
	"maps"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAResultThatWasPutAndPatchedDuringASearchIsCounted(t *testing.T) {
	for _, req := range []*request{{Sort: "amount:asc"}, {Filter: map[string]string{"amount": "1"}}, {}} {
		for calls := range 2 * scriptShards {
			runScript(t, func(s *script) {
				s.put("y", "a", 2, 0.8)
				y := s.states[s.latest()]["y"]
				delete(s.states[s.latest()], "y")
				s.put("x", "a", 1, 0.9)
				s.mu.Lock()
				s.beforeSearch = func() {
					if s.searches == calls {
						s.states = append(s.states, maps.Clone(s.states[s.latest()]))
						s.states[s.latest()]["y"] = y
						s.patch("y", "1")
					}
				}
				s.mu.Unlock()
				req.User, req.Count, req.RequireComplete = "ana", true, true
				found, err := s.service.Search(s.t.Context(), req)
				require.NoError(s.t, err)
				require.Len(s.t, found.Results, int(found.GetTotal()), "%v after %d calls", req, calls)
			})
		}
	}
}

func TestALargePatchOfOtherDocumentsRefusesNoCount(t *testing.T) {
	const keys = 16_000
	wide := map[string]string{}
	for i := range keys {
		wide[strconv.FormatInt(int64(i), 36)] = "y"
	}
	for _, catchesUp := range []bool{true, false} {
		runScript(t, func(s *script) {
			const others = maxEntries/keys + 1
			s.put("x", "a", 1, 0.9)
			for i := range others {
				s.put(strconv.Itoa(i), "a", 2, 0.8)
			}
			s.mu.Lock()
			s.beforeSearch = func() {
				for i := 0; i < others && s.searches == 0; i++ {
					s.patchTo(strconv.Itoa(i), wide)
				}
				if catchesUp && s.searches >= 2*scriptShards {
					s.indexed = s.latest()
				}
			}
			s.mu.Unlock()
			found, err := s.service.Search(s.t.Context(), &request{User: "ana", Filter: map[string]string{"amount": "1"}, Count: true})
			require.NoError(s.t, err)
			require.Len(s.t, found.Results, 1)
			require.EqualValues(s.t, 1, found.GetTotal())
			require.Equal(s.t, !catchesUp, found.Partial)
			require.Equal(s.t, !catchesUp, found.TotalIsLowerBound)
		})
	}
}

func TestAShardThatFailsBeforeTheCountLeavesItsPatchedDocumentUncounted(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 2, 0.9)
		s.mu.Lock()
		s.beforeSearch = func() {
			if s.searches == 0 {
				s.patch("x", "1")
			}
			if s.searches == scriptShards {
				s.downShard = s.layout.Home("x")
			}
		}
		s.mu.Unlock()
		found, err := s.service.Search(s.t.Context(), &request{User: "ana", Filter: map[string]string{"amount": "1"}, Count: true})
		require.NoError(s.t, err)
		require.True(s.t, found.Partial && found.TotalIsLowerBound)
	})
}
