package search

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

type request = picketv1.SearchRequest

func want(s *script, req *request, found string) {
	s.t.Helper()
	require.Equal(s.t, found, strings.Join(s.find(req), " "))
}

func TestAPlainSearchAsksEachShardOnce(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.9, 0.5)
		s.put("y", "b", 2, 0.7, 0.1)
		s.put("z", "secret", 3, 1)
		s.mirrorAt(pairAt(s.latest()))
		want(s, &request{Limit: 3}, "x/0 y/0 x/1")
		require.Equal(t, []int{scriptShards, 0}, []int{s.searches, s.fetches})
	})
}

func TestStaleShardsCostRoundsAndNoResults(t *testing.T) {
	runScript(t, func(s *script) {
		for i := range 40 {
			s.put(fmt.Sprint("d", i), "a", i, 1-float32(i)/100)
		}
		for i := range 37 {
			s.move(fmt.Sprint("d", i), "secret")
		}
		s.retract("d37", 0)
		want(s, &request{Limit: 1}, "d38/0")
		require.Greater(t, s.searches, scriptShards)
	})
}

func TestTheGatewayAppliesWhatAShardIgnores(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 10, 0.9, 0.8, 0.7)
		s.put("y", "b", 20, 0.6, 0.5)
		s.put("z", "a", 30, 0.4)
		s.tamper = func(req *wire.ShardSearchRequest) { req.Selection = nil }
		want(s, &request{Limit: 1, Where: client.Where{"amount": client.Above(20)}}, "z/0")
		want(s, &request{Within: &picketv1.Within{Folders: []string{"b"}, Documents: []string{"z"}}}, "y/0 y/1 z/0")
		req := &request{Limit: 3, MaxPerDocument: 2}
		want(s, req, "x/0 x/1 y/0")
		want(s, req, "y/1 z/0")
	})
}

func TestAFolderIsJudgedAtTheSnapshot(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.9)
		s.put("y", "a", 2, 0.8)
		s.move("x", "b")
		want(s, &request{Limit: 1, Within: &picketv1.Within{Folders: []string{"a"}}}, "y/0")
		want(s, &request{Within: &picketv1.Within{Folders: []string{"top"}}}, "x/0 y/0")
	})
}

func TestForgedMetadataPassesNoFilter(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1111, 0.9)
		s.tamper = func(req *wire.ShardSearchRequest) { req.Selection = nil }
		s.passage = func(_ string, _ uint32, sealed []byte) []byte {
			return bytes.Replace(sealed, []byte("1111"), []byte("9999"), 1)
		}
		want(s, &request{Where: client.Where{"amount": client.Above(5000)}}, "partial")
	})
}

func TestARetractedChunkMakesRoomUnderTheCap(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.9, 0.8, 0.7)
		s.put("y", "a", 2, 0.1)
		s.retract("x", 0, 1)
		want(s, &request{Limit: 2, MaxPerDocument: 1}, "x/2 y/0")
	})
}

func TestContext(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, 0.1, 0.9, 0.8, 0.1, 0.1, 0.1)
		want(s, &request{Limit: 2, Context: 2}, "x/1 (x/0) (x/2) (x/3) x/2 (x/0) (x/1) (x/3) (x/4)")
		require.Equal(t, 1, s.fetches, "all of it comes in one round")

		t.Log("a shard that has not heard of a retraction would still send the text")
		s.retract("x", 2)
		want(s, &request{Limit: 1, Context: 2}, "x/1 (x/0) (x/3)")

		t.Log("a neighbour that is erased after the recheck moves the search to a newer snapshot")
		s.onFetch = func() {
			s.retract("x", 3)
			s.catchUp()
		}
		want(s, &request{Limit: 1, Context: 2}, "x/1 (x/0)")

		t.Log("another chunk's text doesn't pass for a neighbour's")
		s.passage = func(doc string, _ uint32, _ []byte) []byte {
			return s.states[s.indexed][doc].blob.AppendPassage(nil, 1)
		}
		want(s, &request{Limit: 1, Context: 1}, "x/1 partial")
	})
}

func TestWhatAPartialPageLacksComesLater(t *testing.T) {
	runScript(t, func(s *script) {
		for i := range 12 {
			s.put(fmt.Sprint("d", i), "a", i, 0.5)
		}
		s.setDownShard(1)
		req := &request{Limit: 20}
		first := s.find(req)
		require.Contains(t, first, "partial")
		s.setDownShard(-1)
		second := s.find(req)
		require.NotEmpty(t, second)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second)))), 12+1)
		require.Empty(t, req.PageToken)
	})
}

func TestPageTokensAreBoundedAndOpaque(t *testing.T) {
	runScript(t, func(s *script) {
		s.put("x", "a", 1, make([]float32, 3)...)
		resp, err := s.search(&request{Limit: 2})
		require.NoError(t, err)
		again, err := s.search(&request{Limit: 2})
		require.NoError(t, err)
		raw, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(resp.NextPageToken, "pg1."))
		require.NoError(t, err)
		require.NotContains(t, string(raw), "\x00\x00\x00\x00", "as its content id has")
		require.NotEqual(t, resp.NextPageToken, again.NextPageToken)

		req := &request{User: "ana", Vector: anyVector, Limit: 1}
		deepest, err := openPage(s.service.Tokens, req)
		require.NoError(t, err)
		deepest.Contents = slices.Repeat([]uint64{1 << 63}, validate.MaxPaged-1)
		deepest.Texts = deepest.Contents
		deepest.Chunks = slices.Repeat([]uint32{validate.MaxChunks - 1}, validate.MaxPaged-1)
		req.PageToken = deepest.nextToken(s.service.Tokens, &verdict{}, nil)
		require.LessOrEqual(t, len(req.PageToken), validate.MaxPageToken)
		want(s, req, "x/0")
		searches := s.searches
		_, err = s.search(req)
		require.ErrorContains(t, err, "10000 results")
		require.Equal(t, refusal.BadRequest, refusal.ReasonOf(err))
		require.Equal(t, searches, s.searches, "the refusal needs no shard")
	})
}

// Scores tie, shards are approximate and stale, and documents are hidden, shown and retracted between pages.
func TestPagesRepeatAndSkipNothing(t *testing.T) {
	for seed := range uint64(150) {
		runScript(t, func(s *script) {
			r := rand.New(rand.NewPCG(seed, 0))
			s.misses = rand.New(rand.NewPCG(seed, 1))
			folders, docs := []string{"a", "a", "b", "secret"}, 5+r.IntN(20)
			for i := range docs {
				scores := make([]float32, 1+r.IntN(6))
				for j := range scores {
					scores[j] = float32(r.IntN(4)) / 4
				}
				s.put(fmt.Sprint("d", i), folders[r.IntN(4)], i, scores...)
			}
			req := &request{MaxPerDocument: r.Uint32N(3), Where: client.Where{"amount": client.AtLeast(2)}}
			if r.IntN(2) == 0 {
				req.Within = &picketv1.Within{Folders: []string{"a"}}
			}
			p := pager{script: s, req: req, seen: map[string]bool{}, counts: map[string]int{}}
			first := s.latest()
			for req.Limit = 1 + r.Uint32N(8); p.turn(); req.Limit = 1 + r.Uint32N(8) {
				doc := fmt.Sprint("d", r.IntN(docs))
				switch r.IntN(4) {
				case 0:
					s.move(doc, folders[r.IntN(4)])
				case 1:
					s.retract(doc, r.Uint32N(uint32(len(s.states[first][doc].scores))))
				case 2:
					s.catchUp()
				}
			}
			p.requireNoneSkipped(s.states[first:])
		})
	}
}

// A pager holds the pages of one search to the naive rule.
type pager struct {
	*script
	req    *request
	seen   map[string]bool
	counts map[string]int
}

func (p *pager) selects(at state, doc string, chunk uint32) bool {
	return at[doc].shows(chunk) && doc != "d0" && doc != "d1" && (p.req.Within == nil || at[doc].folder == "a")
}

// turn checks one page, and reports whether there is another.
func (p *pager) turn() bool {
	resp, err := p.search(p.req)
	require.NoError(p.t, err)
	require.False(p.t, resp.Partial)
	for _, r := range resp.Results {
		require.True(p.t, p.selects(p.states[p.latest()], r.DocumentId, r.Chunk), "%s is forbidden", r.Text)
		require.False(p.t, p.seen[r.Text], "%s is repeated", r.Text)
		p.seen[r.Text] = true
		p.counts[r.DocumentId]++
		require.True(p.t, p.req.MaxPerDocument == 0 || p.counts[r.DocumentId] <= int(p.req.MaxPerDocument))
	}
	p.req.PageToken = resp.NextPageToken
	return resp.NextPageToken != ""
}

func (p *pager) requireNoneSkipped(states []state) {
	for doc, f := range states[0] {
		for chunk := range uint32(len(f.scores)) {
			stayed := !slices.ContainsFunc(states, func(at state) bool { return !p.selects(at, doc, chunk) })
			full := p.req.MaxPerDocument > 0 && p.counts[doc] == int(p.req.MaxPerDocument)
			require.True(p.t, !stayed || full || p.seen[chunkName(doc, chunk)], "%s was skipped", chunkName(doc, chunk))
		}
	}
}

// BenchmarkPageToken times what paging adds to a plain search.
func BenchmarkPageToken(b *testing.B) {
	s, stop := newScript(b)
	defer stop()
	req := &request{User: "ana", Vector: anyVector}
	contents, chunks := make([]uint64, defaultLimit), make([]uint32, defaultLimit)
	for b.Loop() {
		p, _ := openPage(s.service.Tokens, req)
		p.Contents, p.Chunks = contents, chunks
		p.nextToken(s.service.Tokens, nil, nil)
	}
}
