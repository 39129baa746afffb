package fingerprint_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/fingerprint"
)

func TestANumberedSentenceKeepsTheHashThatEarlierReleasesStored(t *testing.T) {
	hash := func(folded string) uint32 { return uint32(xxh3.HashString(folded)) }
	for text, want := range map[string]fingerprint.Passages{
		"4.2 Floods are covered.":       {hash("4.2floodsarecovered"), hash("floodsarecovered")},
		"Yes. (a) floods are covered.":  {hash("afloodsarecovered"), hash("floodsarecovered")},
		"Clause 4: Floods are covered.": {hash("clause4floodsarecovered"), hash("floodsarecovered")},
		"4.2 million is the limit.":     {hash("4.2millionisthelimit")},
		"A Flood is covered.":           {hash("afloodiscovered")},
	} {
		_, got := fingerprint.Outline([]*picketv1.Chunk{{Text: text}})
		require.ElementsMatch(t, want, got, text)
	}
}
