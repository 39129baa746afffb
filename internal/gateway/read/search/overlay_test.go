package search

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// patch changes a document's amount, and the mirror hears of it. It needs mu.
func (s *script) patch(doc, amount string) { s.patchTo(doc, map[string]string{"amount": amount}) }

func (s *script) patchTo(doc string, values map[string]string) {
	next := maps.Clone(s.states[s.latest()])
	f := next[doc]
	d := f.blob.Document()
	d.Id, d.Metadata = doc, values
	f.blob, f.patched = s.sealer.Encode(s.latest(), d), s.latest()+1
	next[doc] = f
	s.states = append(s.states, next)
	s.mirrored = s.latest()
}

// patchSteadily has every search of a shard lack the document's latest patch, and no other.
func (s *script) patchSteadily(doc, amount string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.beforeOtherCall = func() { s.indexed = s.latest() }
	s.beforeSearch = func() {
		if s.indexed == s.latest() {
			s.patch(doc, amount)
		}
	}
}

func TestPatchesBesideASearchLeaveItWhole(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.9)
		s.put("y", "a", 1, 0.8)
		s.put("z", "a", 2, 0.7)
		one := map[string]string{"amount": "1"}
		requireListed := func(ids ...string) {
			t.Helper()
			found, err := s.service.Search(s.t.Context(), &picketv1.SearchRequest{User: "ana", Filter: one, Count: true, RequireComplete: true})
			require.NoError(t, err)
			require.EqualValues(t, len(ids), found.GetTotal())
			require.Len(t, found.Results, len(ids))
			for i, r := range found.Results {
				require.Equal(t, ids[i], r.DocumentId)
			}
		}
		s.patchSteadily("z", "2")
		want(s, &request{Filter: one}, "x/0 y/0")
		requireListed("x", "y")

		s.patchSteadily("y", "1")
		requireListed("x", "y")

		t.Log("a document is judged as it is at the snapshot")
		s.catchUp()
		s.patchSteadily("y", "3")
		requireListed("x")
	})
}

func TestAShardThatIsFetchingAPatchLosesNoDocument(t *testing.T) {
	for _, req := range []*request{{Vector: anyVector}, {Count: true}} {
		for calls := range 2 * scriptShards {
			runScript(t, func(s *script) {
				s.put("x", "a", 1, 0.9)
				s.put("y", "a", 1, 0.8)
				s.mu.Lock()
				s.fetchesPatches = true
				s.beforeOtherCall = func() { s.indexed = s.latest() }
				s.beforeSearch = func() {
					if s.searches == calls {
						s.patch("x", "2")
						s.patch("y", "2")
					}
				}
				s.mu.Unlock()
				req.User, req.RequireComplete = "ana", true
				found, err := s.service.Search(s.t.Context(), req)
				require.NoError(s.t, err)
				require.Len(s.t, found.Results, 2, "after %d calls", calls)
				require.True(s.t, !req.Count || found.GetTotal() == 2, "after %d calls", calls)
			})
		}
	}
}

func TestAShardFromBeforeASearchConfirmsNoGuessAtAPatchedValue(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 48000, 0.9)
		s.mu.Lock()
		s.patch("x", "1")
		s.mu.Unlock()
		for _, guess := range []string{"47000", "48000"} {
			want(s, &request{Filter: map[string]string{"amount": guess}}, "partial")
		}
	})
}

func TestAPatchBetweenPagesRepeatsNothing(t *testing.T) {
	for _, req := range []*request{{Vector: anyVector}, {Vector: anyVector, MaxPerDocument: 1}, {Count: true}} {
		runScript(t, func(s *script) {
			s.put("x", "a", 1, 0.9, 0.8)
			s.put("y", "a", 1, 0.7)
			s.put("z", "a", 1, 0.6)
			var found []string
			for req.User, req.Limit = "ana", 1; len(found) < 9 && (found == nil || req.PageToken != ""); {
				page, err := s.service.Search(s.t.Context(), req)
				require.NoError(s.t, err)
				for _, r := range page.Results {
					found = append(found, r.Text)
					s.mu.Lock()
					s.patch(r.DocumentId, "2")
					s.mu.Unlock()
				}
				s.catchUp()
				req.PageToken = page.NextPageToken
			}
			if req.Vector != nil && req.MaxPerDocument == 0 {
				require.Equal(s.t, []string{"x/0", "x/1", "y/0", "z/0"}, found)
			} else {
				require.Equal(s.t, []string{"x/0", "y/0", "z/0"}, found)
			}
		})
	}
}

func TestAShardThatIsAheadAgainLosesNoDocument(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.9)
		s.put("y", "a", 1, 0.8)
		s.mu.Lock()
		// The first replies are ahead of the mirror. The fence for them finds y patched, so the shards are asked again.
		s.beforeSearch = func() {
			if mirrored := s.mirrored; s.searches < 2*scriptShards && s.searches%scriptShards == 0 {
				s.patch("x", "1")
				if s.indexed = s.latest(); s.searches == 0 {
					s.patch("y", "1")
				}
				s.mirrored = mirrored
			}
		}
		s.beforeOtherCall = func() { s.indexed = s.latest() }
		s.mu.Unlock()
		want(s, &request{}, "x/0 y/0")
	})
}

func TestALastPageHasEveryDocumentThatIsCounted(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.9)
		s.put("y", "a", 2, 0.8)
		s.mu.Lock()
		s.beforeSearch = func() {
			if s.searches == scriptShards { // between the results' lists and the tally's
				s.patch("y", "1")
				s.indexed = s.latest()
			}
		}
		s.mu.Unlock()
		found, err := s.service.Search(s.t.Context(), &request{
			User: "ana", Filter: map[string]string{"amount": "1"}, Count: true, RequireComplete: true,
		})
		require.NoError(s.t, err)
		require.EqualValues(s.t, 2, found.GetTotal())
		require.Len(s.t, found.Results, 2)
	})
}

func TestAShardIsToldOfAPatchedDocumentThatEarlierPagesFilled(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, slices.Repeat([]float32{0.9}, 200)...)
		req := &request{Limit: 100, MaxPerDocument: 100}
		require.Len(s.t, s.find(req), 100)
		s.mu.Lock()
		s.patch("x", "2")
		patched, wasTold := s.states[s.latest()]["x"].blob.Key().ID, false
		s.tamper = func(req *wire.ShardSearchRequest) { wasTold = wasTold || slices.Contains(req.Skip, patched) }
		s.mu.Unlock()
		s.catchUp()
		req.Limit = 1
		require.Empty(s.t, s.find(req))
		require.True(s.t, wasTold)
	})
}

// Each call to a shard is followed by patches that it lacks. The naive twin filters and sorts the state that the answer names.
func TestASearchWithoutAQueryIsWholeAtItsSnapshotBesidePatches(t *testing.T) {
	for seed := range uint64(200) {
		runScript(t, func(s *script) {
			random, docs := rand.New(rand.NewPCG(seed, 1)), strings.Fields("a b c d e f g h")
			for i, doc := range docs {
				s.put(doc, []string{"a", "a", "a", "secret"}[i%4], random.IntN(2), 0.9)
			}
			s.mu.Lock()
			s.beforeSearch = func() {
				s.indexed = s.latest()
				s.patch(docs[random.IntN(len(docs))], strconv.Itoa(random.IntN(2)))
			}
			s.mu.Unlock()
			req := &request{User: "ana", Filter: map[string]string{"amount": "1"}, Limit: 1 + random.Uint32N(5), Count: seed%2 == 0}
			found, err := s.service.Search(s.t.Context(), req)
			require.NoError(s.t, err)
			require.False(s.t, found.Partial, "seed %d", seed)
			at, err := s.service.Tokens.Decode(found.Snapshot)
			require.NoError(s.t, err)
			var wanted, got []string
			for _, doc := range docs {
				if f := s.states[at.Pair[token.Versions].Revision][doc]; f.shows(0) && f.blob.Metadata()["amount"] == "1" {
					wanted = append(wanted, doc)
				}
			}
			for _, r := range found.Results {
				got = append(got, r.DocumentId)
			}
			require.Equal(s.t, wanted[:min(len(wanted), int(req.Limit))], got, "seed %d", seed)
			require.True(s.t, !req.Count || int(found.GetTotal()) == len(wanted), "seed %d", seed)
		})
	}
}
