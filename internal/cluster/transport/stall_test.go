package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACallersOwnStallDoesNotCountTowardItsTimeout(t *testing.T) {
	for _, stall := range []time.Duration{0, 900 * time.Millisecond, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPeer("silent", nil, nil)
			p.link = &dialled{link: newLink()}
			failed := make(chan error, 1)
			p.Go(0, nil, time.Second, func(_ []byte, err error) { failed <- err })
			began := time.Now()
			p.expiry.Reset(max(stall, time.Until(p.expiresAt))) // no timer fires while the process stands still
			require.ErrorContains(t, <-failed, "did not answer in 1s")
			require.InDelta(t, stall+time.Second, time.Since(began), float64(expiryStep))
		})
	}
}
