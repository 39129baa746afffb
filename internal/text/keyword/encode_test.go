package keyword

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAShardWeighsAndCutsAQueryAsItsGatewayDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		text := skimmedText(random, 1+random.IntN(60)) + ` 12(b) "of the flood" CLM-2026-004417 ` + skimmedText(random, 3)
		query := Parse(text)
		samples := NewSamples(len(query.Sampled()))
		for i := range samples {
			for n := range random.IntN(samples[i].Full + 1) {
				samples[i].Add(Lot(n+1)<<(40+i%18), lengthOf(1+random.IntN(200)))
			}
		}
		encoded := query.EncodeUnweighed()
		inShard := DecodeUnweighed(encoded)
		require.Equal(t, query.Sampled(), inShard.Sampled(), text)
		require.Equal(t, query.Encode(query.Weigh(samples)), inShard.Encode(inShard.Weigh(samples)), text)
		require.Nil(t, DecodeUnweighed(encoded[:len(encoded)-1]), text)
	}
}
