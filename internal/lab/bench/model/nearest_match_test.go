package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/text/keyword"
)

func TestOnlyTheWordsThatScoreAreLookedForInTheNearestChunk(t *testing.T) {
	const text = "What is the Flood cover of CLM-2019-1004417, the flood?"
	query := keyword.Parse(text)
	var n nearestMatches
	n.start(text, query.Scorer(query.Weigh(nil)))
	require.Equal(t, []string{"clm-2019-1004417", "cover", "flood"}, n.words)

	var shown Shown
	hits := []Hit{{Doc: 1, Chunk: 2}, {Doc: 2, Chunk: 1}}
	for _, sought := range []nearestMatch{{}, {found: true, doc: 2, chunk: 1}, {found: true, doc: 2, chunk: 2}} {
		shown.count(sought, hits)
	}
	require.Equal(t, Shown{Pages: 1, Of: 2}, shown)
}
