package keyword

import (
	"slices"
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
