package fanout

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/wire"
)

func encodeReply(t testing.TB, candidates ...*wire.Candidate) []byte {
	reply, err := (&wire.ShardSearchResponse{Candidates: candidates, Progress: &wire.Progress{Versions: 7}}).MarshalVT()
	require.NoError(t, err)
	return reply
}

// FuzzParseReply compares it with the generated decoder.
func FuzzParseReply(f *testing.F) {
	f.Add(encodeReply(f,
		&wire.Candidate{Document: "a", Content: 5, Chunk: 300, Score: 0.5, Passage: []byte("text")},
		&wire.Candidate{Like: 1, Score: -0.5}, &wire.Candidate{Document: "b", Content: 6}))
	f.Fuzz(func(t *testing.T, reply []byte) {
		got, progress, err := parseReply(reply, nil, nil)
		var want wire.ShardSearchResponse
		if want.UnmarshalVT(reply) != nil {
			return
		}
		if again, _ := want.MarshalVT(); err != nil || !slices.Equal(again, reply) {
			return // an encoder of ours would not have written it
		}
		for _, c := range want.Candidates {
			if c.Like > 0 {
				c.Document, c.Content = want.Candidates[c.Like-1].Document, want.Candidates[c.Like-1].Content
			}
		}
		slices.SortStableFunc(want.Candidates, func(a, b *wire.Candidate) int { return cmp.Compare(b.Score, a.Score) })
		require.Equal(t, want.Progress.GetVersions(), progress.GetVersions())
		require.Len(t, got, len(want.Candidates))
		for i, c := range want.Candidates {
			require.Equal(t, []any{c.Document, c.Content, c.Chunk, c.Score, string(c.Passage)},
				[]any{got[i].Doc, got[i].ID, got[i].Chunk, got[i].Score, string(got[i].passage)})
		}
	})
}

func TestAMalformedReplyIsRefused(t *testing.T) {
	sound := encodeReply(t, &wire.Candidate{Document: "a"})
	for name, reply := range map[string][]byte{
		"cut short":   sound[:len(sound)-1],
		"like itself": encodeReply(t, &wire.Candidate{Like: 1}),
		"no score":    encodeReply(t, &wire.Candidate{Score: float32(math.NaN())}),
		"too long":    encodeReply(t, slices.Repeat([]*wire.Candidate{{}}, maxAsk+1)...),
	} {
		_, _, err := parseReply(reply, nil, nil)
		require.ErrorIs(t, err, errMalformed, name)
	}
}

func TestARankingIsASortWithoutRepeats(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		s := &Search{sources: make([]source, 1+r.IntN(5))}
		var all []*Candidate
		for i := range s.sources {
			var proposed []*wire.Candidate
			for range r.IntN(8) {
				proposed = append(proposed, &wire.Candidate{Content: r.Uint64N(4), Chunk: r.Uint32N(4), Score: float32(r.IntN(9)) / 8})
			}
			from := &s.sources[i]
			from.candidates, _, _ = parseReply(encodeReply(t, proposed...), from, nil)
			for j := range from.candidates {
				if r.IntN(5) == 0 {
					from.candidates[j].DropChunk()
				} else {
					all = append(all, &from.candidates[j])
				}
			}
		}
		slices.SortStableFunc(all, func(a, b *Candidate) int { return cmp.Compare(b.Score, a.Score) })
		var want, got []*Candidate
		for _, c := range all {
			if !slices.ContainsFunc(want, func(w *Candidate) bool { return w.ID == c.ID && w.Chunk == c.Chunk }) {
				want = append(want, c)
			}
		}
		for ranking, more := s.Rank(), true; more; {
			n := 1 + r.IntN(4)
			next := ranking.Take(n)
			got, more = append(got, next...), len(next) == n
		}
		require.True(t, slices.Equal(want, got))
	}
}

func TestASharedLabelOpensOnlySealedText(t *testing.T) {
	sealer := content.NewSealer([]byte("secret"))
	chunks := []*picketv1.Chunk{{Text: "zero"}, {Text: "one"}}
	blob := sealer.Encode(5, &picketv1.Document{Id: "a", Title: "A", Chunks: chunks})
	other := sealer.Encode(6, &picketv1.Document{Id: "a", Title: "B", Chunks: chunks})
	s := &Search{index: &Index{sealer: sealer}}
	c, _, err := parseReply(encodeReply(t, &wire.Candidate{Document: "a", Content: 5}, &wire.Candidate{Like: 1, Chunk: 1}), nil, nil)
	require.NoError(t, err)
	bare := func(b content.Blob, i int) []byte { return content.CutLabel(b.AppendPassage(nil, i)) }

	require.False(t, s.open(&c[1], bare(blob, 1)), "no label has been verified yet")
	require.False(t, s.open(&c[0], other.AppendPassage(nil, 0)))
	require.True(t, s.open(&c[0], blob.AppendPassage(nil, 0)))
	require.False(t, s.open(&c[1], bare(blob, 0)), "another position")
	require.False(t, s.open(&c[1], bare(other, 1)), "another version")
	require.True(t, s.open(&c[1], bare(blob, 1)))
	require.Equal(t, []string{"A", "one"}, []string{c[1].Title, c[1].Text})
}

func BenchmarkParseReply(b *testing.B) {
	var candidates []*wire.Candidate
	for i := range 16 {
		c := &wire.Candidate{Document: "d1234567", Content: 1 << 60, Chunk: 3, Score: 1 / float32(i+1), Passage: make([]byte, 170*(1-i/8))}
		if i%3 == 2 {
			c.Document, c.Content, c.Like = "", 0, 1
		}
		candidates = append(candidates, c)
	}
	reply := encodeReply(b, candidates...)
	b.ReportAllocs()
	for b.Loop() {
		_, _, _ = parseReply(reply, nil, nil)
	}
}
