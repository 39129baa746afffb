package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThePaceFollowsTheBusyGateways(t *testing.T) {
	var p pacer
	now := time.Now()
	// second has some gateways poll a hundred times each, and five others ten times.
	second := func(busy int) (pace time.Duration) {
		for step := range 100 {
			now = now.Add(10 * time.Millisecond)
			for gateway := range busy {
				pace = p.count(fmt.Sprint("busy", gateway), now)
			}
			if step%2 == 0 {
				pace = p.count(fmt.Sprint("idle", step%10), now)
			}
		}
		return pace
	}
	require.Zero(t, second(0))
	require.Equal(t, 3*pacePerGateway, second(3))
	require.Equal(t, 12*pacePerGateway, second(12))
	require.Zero(t, p.count("busy0", now.Add(time.Minute)), "after a silence")
}
