package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// The copies of a put that is skipped are staged, and no record ever names them. A held document's have random ids, on any shard.
func TestAReceiptIsTrueOfCopiesThatNoRecordNames(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint("held=", held), func(t *testing.T) {
			settings := cluster.Settings{KeepSuperseded: time.Hour}
			c, s := start(t, rig.Options{Options: cluster.Options{Shards: 3, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}})
			s.put(sourced(5, "zebrawood diagnosis"))
			// An unheld document's skipped put copies the stored text. A held one's copies its own, and stages that too.
			text, skipped := "zebrawood", "another wording"
			if held {
				text, skipped = "quillwort", "quillwort diagnosis"
				mustRun(t, "hold", "--dir", c.Dir, "sourced", "--reason", "matter 1")
			}
			before := occurrences(c, text)
			for range 12 {
				_, err := s.tryPut(sourced(5, skipped))
				require.NoError(t, err)
			}
			if held {
				mustRun(t, "hold", "--dir", c.Dir, "sourced", "--release")
				require.Greater(t, len(holders(c, text)), 1, "only copies are on other shards")
			}
			require.Greater(t, occurrences(c, text), before, "there are copies that no record names")
			mustRun(t, "purge", "--dir", c.Dir, "sourced")
			require.Empty(t, holders(c, "zebrawood"))
			require.Empty(t, holders(c, text))
		})
	}
}

// occurrences counts a text on the index nodes' disks. It passes over files that vanish while it looks.
func occurrences(c *rig.Cluster, text string) (n int) {
	for _, node := range c.ByRole(cluster.Index) {
		_ = filepath.WalkDir(node.DataDir, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path)
			n += bytes.Count(data, []byte(text))
			return nil
		})
	}
	return n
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
