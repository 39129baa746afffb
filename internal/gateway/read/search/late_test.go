package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/text/embed"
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

// putTexts writes a version with some chunks, and the mirror hears of it. It needs mu.
func (s *script) putTexts(doc, folder string, values map[string]string, texts ...string) {
	d := &picketv1.Document{Id: doc, Metadata: values}
	for _, text := range texts {
		d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: text})
	}
	next := maps.Clone(s.states[s.latest()])
	next[doc] = file{folder: folder, scores: make([]float32, len(texts)), blob: s.sealer.Encode(s.latest(), d)}
	s.states = append(s.states, next)
	s.mirrored = s.latest()
}

// summary has all of an answer that doesn't depend on its snapshot's name.
func summary(resp *picketv1.SearchResponse) (lines []string) {
	for _, r := range resp.Results {
		lines = append(lines, fmt.Sprint(r.DocumentId, r.Chunk, r.Score, r.Metadata, len(r.Matches), len(r.Context)))
	}
	return append(lines, fmt.Sprint(resp.GetTotal(), resp.Partial, resp.NextPageToken != ""))
}

// askAtRest repeats a search on shards that have the very state which an answer names.
func (s *script) askAtRest(req *request, answer *picketv1.SearchResponse) *picketv1.SearchResponse {
	at, err := s.service.Tokens.Decode(answer.Snapshot)
	require.NoError(s.t, err)
	s.mu.Lock()
	s.states = append(s.states, s.states[at.Pair[token.Versions].Revision])
	s.beforeSearch, s.beforeOtherCall, s.beforeSnapshot, s.indexed = nil, nil, nil, s.latest()
	s.mu.Unlock()
	resp, err := s.service.Search(s.t.Context(), req)
	require.NoError(s.t, err)
	return resp
}

// One patch comes after the shards have last answered, so no later call can make up for it.
func TestASearchByWordsIsWholeAtItsSnapshotBesideAPatch(t *testing.T) {
	one := map[string]string{"amount": "1"}
	kinds := []*request{
		{Text: "flood", Filter: one},
		{Text: "flood", Filter: one, Count: true, Context: 1},
		{Text: "flood", Filter: one, MaxPerDocument: 1},
		{Text: "flood", Filter: one, Sort: "other:asc", Count: true, Context: 1},
		{Text: "okonjo", Count: true},
		{Text: "flood -okonjo"},
	}
	for seed := range uint64(180) {
		runScript(t, func(s *script) {
			random, docs := rand.New(rand.NewPCG(seed, 2)), strings.Fields("a b c d e f g h")
			pick := func(from ...string) string { return from[random.IntN(len(from))] }
			label := func() map[string]string {
				return map[string]string{"amount": pick("0", "1"), "witness": pick("Okonjo", "Weber")}
			}
			s.mu.Lock()
			for i, doc := range docs {
				text := func() string { return pick("hail", "storm", "flood", "flood in the cellar") }
				s.putTexts(doc, []string{"a", "a", "a", "secret"}[i%4], label(), text(), text(), text())
			}
			s.indexed = s.latest()
			s.mu.Unlock()
			req := proto.CloneOf(kinds[seed%uint64(len(kinds))])
			req.User, req.Limit = "ana", 1+random.Uint32N(12)
			_, err := s.service.Search(s.t.Context(), req)
			require.NoError(s.t, err)

			s.mu.Lock()
			last := 2*s.searches - 1
			s.beforeSearch = func() {
				for i := 0; i < 3 && s.searches == last; i++ {
					s.patchTo(pick(docs...), label())
				}
			}
			s.beforeOtherCall = func() {
				if s.searches > last {
					s.indexed = s.latest()
				}
			}
			s.mu.Unlock()
			found, err := s.service.Search(s.t.Context(), req)
			require.NoError(s.t, err)
			require.Equal(s.t, summary(s.askAtRest(req, found)), summary(found), "seed %d", seed)
		})
	}
}

func TestALastPageHasADocumentThatWasPutBeforeItsCount(t *testing.T) {
	for _, kind := range []*request{{}, {Text: "flood"}, {Text: "flood", Sort: "other:asc"}} {
		for calls := range 3 * scriptShards {
			runScript(t, func(s *script) {
				s.mu.Lock()
				s.putTexts("x", "a", nil, "flood")
				s.indexed = s.latest()
				s.beforeSearch = func() {
					if s.searches == calls {
						s.putTexts("y", "a", nil, "hail", "flood")
						s.indexed = s.latest()
					}
				}
				s.mu.Unlock()
				req := proto.CloneOf(kind)
				req.User, req.Count, req.RequireComplete = "ana", true, true
				found, err := s.service.Search(s.t.Context(), req)
				require.NoError(s.t, err)
				require.Len(s.t, found.Results, int(found.GetTotal()), "%v after %d calls", kind, calls)
			})
		}
	}
}

func TestAPatchedDocumentShowsNoRetractedChunk(t *testing.T) {
	runScript(t, func(s *script) {
		s.mu.Lock()
		s.putTexts("x", "a", map[string]string{"amount": "0"}, "hail", "flood", "flood in the cellar")
		s.mu.Unlock()
		s.write("x", func(f *file) { f.retracted, f.isCleared = []uint32{1}, true })
		s.catchUp()
		s.mu.Lock()
		s.onKeywords = func() {
			s.patch("x", "1")
			s.onKeywords = nil
		}
		s.mu.Unlock()
		found, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "flood", Filter: map[string]string{"amount": "1"}, Context: 1})
		require.NoError(s.t, err)
		require.False(s.t, found.Partial)
		require.True(s.t, slices.EqualFunc(found.Results, []uint32{2}, func(r *picketv1.Result, chunk uint32) bool {
			return r.Chunk == chunk && len(r.Context) == 0
		}), "%v", found.Results)
	})
}

func TestASearchWithAVectorFindsWhatAPatchMakesMatch(t *testing.T) {
	hail, _ := embed.Hashed{}.Embed("hail")
	for text, chunks := range map[string][]uint32{"": {1, 0, 2}, "cellar": {1, 2}} {
		runScript(t, func(s *script) {
			s.mu.Lock()
			s.putTexts("x", "a", map[string]string{"amount": "0"}, "hail storm on the old barn roof last night", "hail", "cellar")
			s.indexed = s.latest()
			s.beforeSearch = func() {
				if s.searches == 0 {
					s.patch("x", "1")
				}
			}
			s.mu.Unlock()
			found, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: text, Vector: hail[:], Filter: map[string]string{"amount": "1"}})
			require.NoError(s.t, err)
			require.False(s.t, found.Partial)
			var got []uint32
			for _, r := range found.Results {
				got = append(got, r.Chunk)
			}
			require.ElementsMatch(s.t, chunks, got)
			if text == "" {
				require.Equal(s.t, chunks, got)
				require.InDelta(s.t, 1, found.Results[0].Score, 0.001)
			}
		})
	}
}

func TestLongPatchedDocumentsAreLeftToTheShards(t *testing.T) {
	const documents, rows = 50, 100
	for _, catchesUp := range []bool{true, false} {
		runScript(t, func(s *script) {
			s.mu.Lock()
			for i := range documents {
				s.putTexts(strconv.Itoa(i), "a", map[string]string{"amount": "0"}, append(slices.Repeat([]string{"row"}, rows), "flood")...)
			}
			s.indexed = s.latest()
			s.onKeywords = func() {
				for i := range documents {
					s.patch(strconv.Itoa(i), "1")
				}
				if s.onKeywords = nil; catchesUp {
					time.AfterFunc(10*time.Millisecond, s.catchUp)
				}
			}
			s.mu.Unlock()
			found, err := s.service.Search(s.t.Context(), &request{User: "ana", Text: "flood", Filter: map[string]string{"amount": "1"}, Limit: 100})
			require.NoError(s.t, err)
			require.Equal(s.t, !catchesUp, found.Partial)
			require.Equal(s.t, catchesUp, len(found.Results) == documents)
		})
	}
}
