package kernel

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// somePacked returns heads and tails, with room after them, and the bytes that they stand for.
func somePacked(random *rand.Rand, count int) (heads, tails, want []byte, shorts *Shorts) {
	shorts = new(Shorts)
	for head := 1; head < FirstLongHead; head++ {
		word := Longs[random.IntN(96)][random.IntN(256)]
		shorts.First[head], shorts.Second[head] = byte(word), byte(word>>8)
	}
	heads, tails, want = make([]byte, 0, count+64), make([]byte, 0, count+64), []byte{}
	for range count {
		head, tail := byte(random.IntN(256)), byte(random.IntN(256))
		word := []byte{shorts.First[head%FirstLongHead], shorts.Second[head%FirstLongHead]}
		if heads = append(heads, head); head >= FirstLongHead {
			tails, word = append(tails, tail), binary.LittleEndian.AppendUint16(nil, Longs[head-FirstLongHead][tail])
		}
		if word[1] == 0 {
			word = word[:1]
		}
		want = append(want, word...)
	}
	return heads, tails, want, shorts
}

func TestEveryKernelUnpacksAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := range 600 {
		heads, tails, want, shorts := somePacked(random, count/2)
		for _, name := range Available() {
			require.NoError(t, Use(name))
			to := make([]byte, 2*len(heads)+UnpackSlack)
			written, taken := Unpack(to, heads, tails, shorts)
			require.Equal(t, want, to[:written], name)
			require.Len(t, tails, taken, name)
			require.Len(t, tails, UnpackPadded(to, heads, tails, shorts), name)
			for i, rest := 0, want; i < len(heads); i++ {
				size := 1 + min(1, int(to[2*i+1]))
				require.Equal(t, rest[:size], to[2*i:][:size], name)
				rest = rest[size:]
			}
		}
	}
}

func BenchmarkUnpack(b *testing.B) {
	heads, tails, _, shorts := somePacked(rand.New(rand.NewPCG(1, 1)), 180)
	to := make([]byte, 2*len(heads)+UnpackSlack)
	for _, name := range Available() {
		b.Run(name, func(b *testing.B) {
			require.NoError(b, Use(name))
			for b.Loop() {
				Unpack(to, heads, tails, shorts)
			}
		})
	}
}
