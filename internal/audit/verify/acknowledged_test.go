package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestALaterChainAcknowledgedNothingBeforeAnEarlierResponse(t *testing.T) {
	const second = 1e6
	var a acknowledgments
	a.add(&wire.Anchor{Began: 90 * second, Newest: 100 * second, Acknowledged: []*wire.Moment{{Time: 99 * second}}})
	for _, at := range []int64{92, 98, 101} { // the clocks were set back
		a.add(&wire.Anchor{Began: 92 * second, Newest: at * second, Acknowledged: []*wire.Moment{{Time: at * second}}})
	}
	var times []int64
	for _, acknowledged := range a.tokens {
		times = append(times, acknowledged.Time/second)
	}
	require.Equal(t, []int64{99, 101}, times)
}
