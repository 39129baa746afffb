package model

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

func TestATitleMayBeMissingAfterAWholeRetractionOnlyIfItHasASentenceOfIt(t *testing.T) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 150_000_000, Claims: 1_000_000, Typed: true})
	require.NoError(t, err)
	h, withheld := NewHistory(world), 0
	// These have a sentence's opening, some words from the middle of one, and nothing but a hash in common with one.
	mayLack := []int{2435, 3395, 2164}
	places := slices.Clone(mayLack)
	for place := range 1000 {
		places = append(places, place)
	}
	for _, place := range places {
		h.Versions[place] = []Version{{Revision: 1, Number: 2}, {Revision: 2, Number: 2, Retracted: true}, {Revision: 3, Number: 3, Edition: 1}}
		d, v := h.document(world.Volatile[place]), h.view(0, Fence(2*TitleDelay.Microseconds()))
		hasSentence := slices.ContainsFunc(world.Document(&d.Doc, 0, d.Expires).GetChunks(), func(c *picketv1.Chunk) bool {
			return hasSentenceOf(d.Title(), c.GetText())
		})
		require.Equal(t, hasSentence || slices.Contains(mayLack, place), v.mayLackTitle(&d), d.Title())
		if hasSentence {
			withheld++
		}
	}
	require.Positive(t, withheld)
}
