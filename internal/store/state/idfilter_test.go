package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestTheFilterHasEveryLiveIDAndFewOthers(t *testing.T) {
	const perPeriod = 50_000
	var f idFilter
	for i := range 4 * perPeriod {
		protocol := []uint32{0, wire.Protocol}[i%2]
		f.add(receiptKey(uint64(i/perPeriod), receiptName(protocol, "ana", fmt.Sprint("id-", i))))
	}
	parts := len(f.parts)
	f.dropBefore(2)
	require.Less(t, len(f.parts), parts)
	mistaken := 0
	for i := 2 * perPeriod; i < 4*perPeriod; i++ {
		require.True(t, f.mayHave(fmt.Sprint("id-", i)), i)
		if f.mayHave(fmt.Sprint("other-", i)) {
			mistaken++
		}
	}
	require.Less(t, mistaken, 2*perPeriod/100)
}
