package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func deployWithThreeGateways(t *testing.T) deployment {
	return deploy(t, map[cluster.Role]string{
		cluster.Permissions: "abc", cluster.Versions: "abc", cluster.Index: "a", cluster.Gateway: "abc", cluster.Spare: "c",
	})
}

func deployWithThreeIndexNodes(t *testing.T) deployment {
	return deploy(t, map[cluster.Role]string{
		cluster.Permissions: "a", cluster.Versions: "a", cluster.Index: "abc", cluster.Gateway: "a", cluster.Spare: "d",
	})
}

// copyDisks stops the processes cleanly, copies their disks and starts them. goBack puts those copies back.
func (d deployment) copyDisks(names ...string) (goBack func()) {
	d.Stop(names...)
	var copies []func()
	for _, name := range names {
		copies = append(copies, d.CopyDisk(name))
	}
	d.run(names...)
	d.WaitReady()
	return func() {
		for _, putBack := range copies {
			putBack()
		}
	}
}

// All that are up go back to one clean stop. Their disks can't tell, but their machines' memory can.
func TestAReturnToACleanStopWaitsForTheGatewayThatKnowsBetter(t *testing.T) {
	d := deployWithThreeGateways(t)
	s, others := open(t, d.Cluster, 2), except(d.All(), "gateway-2")
	s.share("ana", doc("memo", "flood"))
	d.repairAfter("5s")
	goBack := d.copyDisks(others...)
	s.permit("-doc:memo viewer user:ana")
	d.Kill(d.All()...)
	goBack()
	d.run(others...)
	said := picketFails(t, "not every node", "status", "--dir", d.Dir, "--wait", "10s")
	require.Contains(t, said, "waiting to hear from gateway-2")
	d.run("gateway-2")
	d.awaitStatus("has lost acknowledged writes")
	require.Empty(t, d.holderOf("gateway-2"))
}

// After a clean restart the stores serve without the dead gateway, and count on its return.
func TestAGatewayThatTheStoresHaveNotHeardKeepsItsPlace(t *testing.T) {
	d := deployWithThreeGateways(t)
	open(t, d.Cluster, 2).share("ana", doc("memo", "flood"))
	d.WaitReady()
	d.Stop(d.All()...)
	d.run(except(d.All(), "gateway-2")...)
	d.awaitStatus("leader")
	d.repairAfter("2s")
	d.awaitStatus("gateway-2 is not replaced, since a store has not heard from it")
}

func TestASpareThatIsAGatewayMayLoseItsDiskInAPowerCut(t *testing.T) {
	d := deploy(t, map[cluster.Role]string{
		cluster.Permissions: "a", cluster.Versions: "a", cluster.Index: "a", cluster.Gateway: "aa", cluster.Spare: "a",
	})
	s := open(t, d.Cluster, 0)
	s.share("ana", doc("memo", "flood"))
	d.Stop("gateway-1")
	d.repairAfter("5s")
	d.awaitWhole()
	running := append(except(d.All(), "gateway-1"), "spare-0")
	d.Kill(running...)
	require.NoError(t, os.RemoveAll(filepath.Join(d.Dir, "data", "spare-0")))
	d.run(running...)
	d.awaitWhole()
	s.sees("ana", "memo", true)
}

// The stores go back to before a repair, so to them the gateway that knows better is only a spare, and one that they have never listed.
func TestASpareIsAWitnessToStoresThatHaveForgottenItsPlace(t *testing.T) {
	d := deployWithThreeGateways(t)
	s, others := open(t, d.Cluster, 0), except(d.All(), "gateway-2")
	s.share("ana", doc("memo", "flood"))
	goBack := d.copyDisks(others...)
	d.Kill("spare-0")
	mustRun(t, "spare", "add", "--dir", d.Dir, "--hosts", "127.2.1.1=c")
	d.run("spare-1")
	d.Kill("gateway-2")
	d.Wipe("gateway-2")
	d.repairAfter("5s")
	d.awaitWhole()
	open(t, d.Cluster, 2).permit("-doc:memo viewer user:ana")
	d.Kill(others...)
	goBack()
	d.run(append(others, "gateway-2")...)
	d.awaitLog("is on hold until picket release", d.Role(cluster.Permissions)...) // any command would tell them of the repair
}

func TestTheControllerGoesByAnEditedRepairAfter(t *testing.T) {
	d := deployWithThreeIndexNodes(t)
	edited, err := cluster.Load(filepath.Join(d.bundles, "versions-0"))
	require.NoError(t, err)
	rig.Eventually(t, "the controller has taken in its file", func() bool {
		_, err := os.Stat(filepath.Join(d.Dir, "data", "versions-0", "membership.json"))
		return err == nil
	})
	edited.RepairAfter = 5 * time.Second
	require.NoError(t, edited.Save())
	d.Kill("index-0-0")
	d.awaitStatus("(spare-0)")
}

func TestAReceiptNamesTheDiskThatARepairHasLeft(t *testing.T) {
	d := deployWithThreeIndexNodes(t)
	open(t, d.Cluster).share("ana", doc("memo", "flood"))
	lost := d.Shard(0)[0]
	d.Kill(lost.Name)
	d.repairAfter("5s")
	d.awaitWhole()
	require.Contains(t, mustRun(t, "purge", "--dir", d.Dir, "memo"), lost.Name+" at "+lost.Addr)
}
