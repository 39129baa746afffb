package keyword

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// fusedScoreOf scores a chunk as a shard does, after its pilot has weighed the query.
func fusedScoreOf(query, title, text string, similarity float32) float32 {
	q, r := Parse(query), NewReader()
	defer r.Close()
	q.BesideVector = true
	piloted := DecodeUnweighed(q.EncodeUnweighed())
	scorer := DecodeScorer(piloted.Encode(piloted.Weigh(nil)))
	r.Read(title, text)
	points, _ := scorer.Score(r)
	return scorer.Fuse(points, similarity)
}

func TestAmongChunksWithTheWordsTheNearestComesFirst(t *testing.T) {
	filler := strings.Repeat(" and more", 20)
	for query, further := range map[string]float32{"flood": 0.82, "flood cellar": 0.6} {
		once, often := query+filler, strings.Repeat(query+" ", 5)+filler
		require.Greater(t, fusedScoreOf(query, "", once, 0.9), fusedScoreOf(query, query, often, further), query)
		require.Greater(t, fusedScoreOf(query, query, once, 0.9), fusedScoreOf(query, "", once, 0.9), "the title still orders equals")
		require.Greater(t, fusedScoreOf(query, "", once, 0.5), fusedScoreOf(query, query, filler, 0.9), "the title alone")
		require.Greater(t, fusedScoreOf(query, "", once, 0.3), fusedScoreOf(query, "", filler, 0.9), "none of the words")
	}
}

func TestAClaimsOwnDocumentComesFirstWhateverTheVector(t *testing.T) {
	const claim = "CLM-2026-004417"
	for _, query := range []string{claim, "flood " + claim} {
		own := fusedScoreOf(query, "Report on "+claim, "the flood came at night", 0)
		require.Greater(t, own, fusedScoreOf(query, "Flood", "flood, as in "+claim, 1), query)
	}
}
