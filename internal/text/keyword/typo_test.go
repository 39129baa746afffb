package keyword

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNeighboursHaveEachKindOfSlip(t *testing.T) {
	for typed, meant := range map[string]string{
		"cagro": "cargo", "carggo": "cargo", "argo": "cargo", "carg": "cargo", "karGo": "cargo", "убытк": "убыток",
	} {
		require.True(t, slices.ContainsFunc(Neighbours(fold(typed)), func(s Spelling) bool { return s.Word == meant }), typed)
	}
}

func TestACorrectionSparesPhrasesAndWeighsLessAtAShardToo(t *testing.T) {
	const typed = `Cagro, "cagro hold" flood`
	text := Respell(typed, map[string][]string{"cagro": {"cargo", "cairo"}})
	require.Equal(t, `cargo cairo, "cagro hold" flood`, text)
	q := Parse(text)
	q.MarkCorrections(Parse(typed))
	weights := q.Weigh(nil)
	require.Equal(t, Weights{48, 48, 24, 24, 48}, weights[1:])
	require.Equal(t, weights, DecodeUnweighed(q.EncodeUnweighed()).Weigh(nil))
}

func TestAnyTypedWordOutranksAnyCorrections(t *testing.T) {
	q := Parse("flooded part party")
	q.MarkCorrections(Parse("flooded pary"))
	r := NewReader()
	defer r.Close()
	for _, weights := range []Weights{{40, 1, 1, 1}, {1, 255, 127, 127}, q.Weigh(nil)} {
		scorer := DecodeScorer(q.Encode(weights))
		r.Read("Floods", strings.Repeat("word ", 5000))
		worstTyped, _ := scorer.Score(r)
		r.Read("Part party", strings.Repeat("part party ", 9))
		bestCorrected, _ := scorer.Score(r)
		require.Positive(t, bestCorrected)
		require.Greater(t, worstTyped/2, bestCorrected)
	}
}
