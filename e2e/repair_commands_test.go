package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestARotationOutlastsARepair(t *testing.T) {
	d := deployWithThreeIndexNodes(t)
	require.Contains(t, mustRun(t, "upgrade", "status", "--dir", d.Dir), "spare-0")
	d.repairAfter("5s")
	d.Kill("index-0-0")
	mustRun(t, "rotate", "certificates", "--dir", d.Dir)
	d.awaitWhole()
	require.Equal(t, "spare-0", d.holderOf("index-0-0"))
	require.True(t, slices.ContainsFunc(d.Revoked, func(r cluster.Revocation) bool { return r.Name == "index-0-0" }))
}

func TestAGatewayThatStillCallsTheStoresKeepsItsPlace(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "a", cluster.Versions: "a", cluster.Index: "a", cluster.Gateway: "aa", cluster.Spare: "a",
	})
	gateway, _ := d.Node("gateway-1")
	d.Kill(gateway.Name)
	d.StartWith(gateway.Name, append(d.flags(gateway.Name), "--listen", gateway.Host()+":0")...) // so its port is closed
	d.repairAfter("5s")
	d.awaitStatus("gateway-1 is not replaced, since other nodes still reach it, or hear from it")
	d.Kill(gateway.Name)
	d.awaitWhole()
	require.Equal(t, "spare-0", d.holderOf(gateway.Name))
}

func TestEveryNodeGuardsItsFilesAgainstDamageAndEarlierReleases(t *testing.T) {
	c, _ := start(t, smallest)
	for _, node := range c.Nodes {
		for file, mark := range map[string]string{"revoked.json": `"format":2`, "membership.json": `"checksum"`} {
			rig.Eventually(t, node.Name+" has "+mark, func() bool {
				data, _ := os.ReadFile(filepath.Join(node.DataDir, file))
				return strings.Contains(string(data), mark)
			})
		}
	}
}
