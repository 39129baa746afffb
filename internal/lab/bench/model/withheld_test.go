package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/text/fingerprint"
)

func TestATitleMayBeMissingAfterAWholeRetractionOnlyIfItHasASentenceOfIt(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 150_000_000, Claims: 1_000_000, Typed: true})
	require.NoError(t, err)
	h, withheld := NewHistory(world), 0
	for place, doc := range world.Volatile[:1000] {
		h.Versions[place] = []Version{{Revision: 1, Number: 2}, {Revision: 2, Number: 2, Retracted: true}, {Revision: 3, Number: 3, Edition: 1}}
		d, v := h.document(doc), h.view(0, Fence(2*TitleDelay.Microseconds()))
		isMarked, _ := fingerprint.Title(d.Title()).Find(fingerprint.Mark(world.Document(&d.Doc, 0, d.Expires).GetChunks(), nil))
		require.Equal(t, isMarked, v.mayLackTitle(&d), d.Title())
		if isMarked {
			withheld++
		}
	}
	require.Positive(t, withheld)
}
