package fence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALateMajorityStallsTheFencer(t *testing.T) {
	for silent := range 6 {
		s := newFakeStore()
		for i := range silent {
			s.replicas[i].delay = time.Second
		}
		s.stamp()
		require.False(t, s.Stalled())
		s.pass(30 * ms)
		require.Equal(t, silent >= 3, s.Stalled())
		s.pass(2 * time.Second)
		require.False(t, s.Stalled())
	}
}
