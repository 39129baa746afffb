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
	require.Equal(t, 1, n.sharedWith([]byte("The Flood covers")))

	var shown Shown
	shown.count(nearestMatch{}, true)
	shown.count(nearestMatch{found: true}, true)
	shown.count(nearestMatch{found: true}, false)
	require.Equal(t, Shown{Pages: 1, Of: 2}, shown)
}
