package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// The copies of a held document's put that is skipped are staged under random ids, on any shard, and no record ever names them.
func TestAReceiptIsTrueOfCopiesThatNoRecordNames(t *testing.T) {
	settings := cluster.Settings{KeepSuperseded: time.Hour}
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 3, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}})
	s.put(sourced(5, "zebrawood diagnosis"))
	mustRun(t, "hold", "--dir", c.Dir, "sourced", "--reason", "matter 1")
	for range 12 {
		_, err := s.tryPut(sourced(5, "zebrawood diagnosis"))
		require.NoError(t, err)
	}
	mustRun(t, "hold", "--dir", c.Dir, "sourced", "--release")
	require.Greater(t, len(holders(c, "zebrawood")), 1)
	mustRun(t, "purge", "--dir", c.Dir, "sourced")
	require.Empty(t, holders(c, "zebrawood"))
}

func TestAGatewayWithAWrongClockDatesNoKeptVersion(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-48 * time.Hour, 48 * time.Hour} {
		settings := cluster.Settings{KeepSuperseded: 24 * time.Hour}
		c := rig.Start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}})
		s := open(t, c)
		s.put(doc("policy", "first wording"), doc("claim", "held wording"))
		mustRun(t, "hold", "--dir", c.Dir, "claim", "--reason", "matter 7")
		c.Stop("gateway-0")
		c.StartWith("gateway-0", "--clock-offset", fmt.Sprint(offset))
		wrong := session{once(c, 0), t}
		rig.Eventually(t, "a put is refused for the clocks", func() bool {
			_, err := wrong.tryPut(doc("policy", "second wording"))
			require.Error(t, err)
			return client.Reason(err) == "CLOCK_UNCERTAINTY"
		})
		_, err := retentionOf(wrong).ReleaseHold(s.ctx(), &pb.ReleaseHoldRequest{DocumentId: "claim"})
		require.Equal(t, "CLOCK_UNCERTAINTY", client.Reason(err))

		c.Stop("gateway-0")
		c.Start("gateway-0")
		c.WaitReady()
		open(t, c).put(doc("policy", "second wording"))
		require.Contains(t, keptText(t, c, "policy", "1"), "first wording")
	}
}
