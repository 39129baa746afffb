package fanout

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

func encodeReply(t testing.TB, candidates ...*wire.Candidate) []byte {
	reply, err := (&wire.ShardSearchResponse{Candidates: candidates, Progress: &wire.Progress{Versions: 7}}).MarshalVT()
	require.NoError(t, err)
	return reply
}

// decodeAll returns the candidates of a reply, up to any that is malformed.
func decodeAll(s *Search, from *source, encoded []byte) (all []*Candidate, err error) {
	if from.reply, err = parseReply(encoded, nil); err != nil {
		return nil, err
	}
	for c := s.candidate(from, 0); c != nil; c = s.candidate(from, len(all)) {
		all = append(all, c)
	}
	return all, from.err
}

// FuzzParseReply compares it with the generated decoder.
func FuzzParseReply(f *testing.F) {
	f.Add(encodeReply(f,
		&wire.Candidate{Document: "a", Content: 5, Chunk: 300, Score: 0.5, Passage: []byte("text")},
		&wire.Candidate{Like: 1}, &wire.Candidate{Document: "b", Content: 6, Score: -0.5}))
	f.Fuzz(func(t *testing.T, reply []byte) {
		var from source
		got, err := decodeAll(&Search{}, &from, reply)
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
		require.Equal(t, want.Progress.GetVersions(), from.progress.GetVersions())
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
		"cut short":    sound[:len(sound)-1],
		"like itself":  encodeReply(t, &wire.Candidate{Like: 1}),
		"no score":     encodeReply(t, &wire.Candidate{Score: float32(math.NaN())}),
		"out of order": encodeReply(t, &wire.Candidate{Score: 0.1}, &wire.Candidate{Score: 0.2}, &wire.Candidate{}),
		"too long":     encodeReply(t, slices.Repeat([]*wire.Candidate{{}}, maxAsk+1)...),
	} {
		var from source
		_, err := decodeAll(&Search{}, &from, reply)
		require.ErrorIs(t, err, errMalformed, name)
		require.Nil(t, from.progress, "%s: its partitions must not count as searched", name)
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
			slices.SortFunc(proposed, func(a, b *wire.Candidate) int { return cmp.Compare(b.Score, a.Score) })
			candidates, err := decodeAll(s, &s.sources[i], encodeReply(t, proposed...))
			require.NoError(t, err)
			for _, c := range candidates {
				if r.IntN(5) == 0 {
					c.DropChunk()
				} else {
					all = append(all, c)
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
	c, err := decodeAll(s, &source{}, encodeReply(t, &wire.Candidate{Document: "a", Content: 5}, &wire.Candidate{Like: 1, Chunk: 1}))
	require.NoError(t, err)
	bare := func(b content.Blob, i int) []byte { return content.CutLabel(b.AppendPassage(nil, i)) }

	require.False(t, s.open(c[1], bare(blob, 1)), "no label has been verified yet")
	require.False(t, s.open(c[0], other.AppendPassage(nil, 0)))
	require.True(t, s.open(c[0], blob.AppendPassage(nil, 0)))
	require.False(t, s.open(c[1], bare(blob, 0)), "another position")
	require.False(t, s.open(c[1], bare(other, 1)), "another version")
	require.True(t, s.open(c[1], bare(blob, 1)))

	var whole gate.Text
	require.True(t, whole.Verify(sealer, &gate.Label{}, blob.Key(), 1, blob.AppendPassage(nil, 1)))
	require.Equal(t, whole, c[1].Text, "it has the title and the text that it would have had with its own label")
}

func TestAnAnswerReflectsWhatItsShardHadBegunToApply(t *testing.T) {
	s := &Search{sources: make([]source, 3)}
	s.sources[0].progress = &wire.Progress{Permissions: 5, Versions: 8, PermissionsBegun: 7}
	s.sources[1].progress = &wire.Progress{Permissions: 6, Versions: 5, VersionsBegun: 9}
	require.Equal(t, [2]uint64{7, 9}, s.Reflects())
}
