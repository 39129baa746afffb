package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
)

func TestAGatewayThatReturnsWaitsBrieflyForTheIndex(t *testing.T) {
	const step, never = 100 * time.Millisecond, time.Hour
	// The stores gain a revision at each step.
	pairAt := func(at time.Duration) token.Pair {
		point := token.Point{History: 1, Revision: uint64(at / step)}
		return token.Pair{point, point}
	}
	for name, c := range map[string]struct{ outage, indexLag, wait time.Duration }{
		"the index is current":            {time.Minute, 0, 0},
		"it never has the latest fence":   {time.Minute, time.Second, time.Second},
		"a shard is down":                 {time.Minute, never, returnGrace},
		"a short outage is not made long": {time.Second, never, 0},
	} {
		var w indexWait
		start, at := time.Now(), time.Duration(0)
		for ; at < c.outage; at += step {
			w.noteFailure(start.Add(at))
		}
		indexHas := func(need token.Pair) bool { return pairAt(max(0, at-c.indexLag)).Covers(need) }
		for !w.isOver(start.Add(at), pairAt(at), indexHas) {
			at += step
		}
		require.Equal(t, c.wait, at-c.outage, name)
		require.True(t, w.isOver(start.Add(at+step), pairAt(never), func(token.Pair) bool { return false }), "it stays ready")
	}
}
