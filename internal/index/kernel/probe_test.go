package kernel

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryKernelProbesAlikeAndMissesNoPattern(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		room := make([]byte, 200)
		for i := range room {
			room[i] = byte(random.IntN(6))
		}
		text, at := room[:random.IntN(len(room))], random.IntN(len(room)-40)
		if random.IntN(2) == 0 { // at the text's end, or just past it
			at = min(at, max(0, len(text)-random.IntN(8)))
		}
		pattern := room[at:][:1+random.IntN(1+random.IntN(40))]
		want, _ := probePortable(text, pattern)
		require.True(t, want || !bytes.Contains(text, pattern))
		for _, name := range Available() {
			require.NoError(t, Use(name))
			mayHave, zeros := Probe(text, pattern)
			require.Equal(t, want, mayHave, name)
			require.Equal(t, bytes.Count(text, []byte{0}), zeros, name)
		}
	}
}
