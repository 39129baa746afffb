package keyword

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Postings of every format have these hashes.
func TestTheHashesOfPairsAreStoredFormat(t *testing.T) {
	hash := func(pair uint32) PairHash { return PairHash(pair * 0x9e3779b1 >> 23) }
	want := []PairHash{hash(0xa1b2_0000), hash(0x0000_0300), hash(0x0300_c3d4)}
	require.Equal(t, want, Wording{0xa1, 0xb2, 0, 3, 0xc3, 0xd4}.AppendPairs(nil))
}
