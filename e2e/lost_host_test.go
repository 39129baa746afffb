package e2e

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// Three hosts have a node of each role. All lose power just after a revocation and a retraction, and one never returns.
func TestOneCommandGivesUpAHostThatAPowerCutHasKilled(t *testing.T) {
	const lost, replacement = "127.2.0.3", "127.2.0.4"
	hosts := []string{"127.2.0.1", "127.2.0.2", lost}
	c, _ := start(t, rig.Options{Options: cluster.Options{RepairAfter: cluster.NeverRepair, TLS: true, Hosts: cluster.Hosts{
		cluster.Permissions: hosts, cluster.Versions: hosts, cluster.Index: hosts, cluster.Gateway: hosts,
	}}})
	s := open(t, c, 0)
	s.share("ana", doc("kept", "flood"), doc("revoked", "flood"), doc("retracted", "flood"))
	picketFails(t, "answers, so "+lost+" is not lost", "lost", "--dir", c.Dir, lost)
	mustRun(t, "revoke", "--dir", c.Dir, "doc:revoked", "viewer", "user:ana")
	mustRun(t, "retract", "--dir", c.Dir, "retracted")

	gone := cluster.Names(c.OnHost(lost))
	c.CutPower(c.All()...)
	c.Wipe(gone...)
	c.Start(slices.DeleteFunc(c.All(), func(name string) bool { return slices.Contains(gone, name) })...)
	d := deployment{Cluster: c, t: t}
	d.awaitStatus("run picket lost " + lost)

	before := c.Digest()
	picketFails(t, "has nothing on", "lost", "--dir", c.Dir, replacement)
	picketFails(t, "this layout is unsafe", "lost", "--dir", c.Dir, lost, "--to", hosts[0])
	c.Reload()
	require.Equal(t, before, c.Digest())

	require.Contains(t, mustRun(t, "lost", "--dir", c.Dir, lost), "Retired gateway-2")
	require.Contains(t, mustRun(t, "lost", "--dir", c.Dir, lost, "--to", replacement), "--name versions-2")
	c.Reload()
	require.Empty(t, c.OnHost(lost))
	c.Start(cluster.Names(c.OnHost(replacement))...)
	d.awaitWhole()
	s.sees("ana", "kept", true)
	s.sees("ana", "revoked", false)
	s.sees("ana", "retracted", false)
}

// A frozen host can't be told from a dead one. When it wakes, its gateway serves nothing that has been closed meanwhile.
func TestAHostThatWasGivenUpWhileFrozenServesNothingStale(t *testing.T) {
	const lost, replacement = "127.2.0.3", "127.2.0.4"
	hosts := []string{"127.2.0.1", "127.2.0.2", lost}
	c, _ := start(t, rig.Options{Options: cluster.Options{RepairAfter: cluster.NeverRepair, TLS: true, Hosts: cluster.Hosts{
		cluster.Permissions: hosts, cluster.Versions: hosts, cluster.Index: hosts, cluster.Gateway: hosts,
	}}})
	s, old := open(t, c, 0), once(c, 2)
	s.share("ana", doc("kept", "flood"), doc("revoked", "flood"), doc("retracted", "flood"))
	open(t, c, 2).sees("ana", "revoked", true)

	frozen := cluster.Names(c.OnHost(lost))
	c.Pause(frozen...)
	mustRun(t, "lost", "--dir", c.Dir, lost, "--to", replacement)
	picketFails(t, "has nothing on", "lost", "--dir", c.Dir, lost, "--to", replacement)
	s.permit("-doc:revoked viewer user:ana")
	s.retract("retracted")
	c.Resume(frozen...)
	for range 10 {
		for _, id := range []string{"revoked", "retracted"} {
			require.Error(t, errorOf(old.GetDocument(within(t, 200*time.Millisecond), &pb.GetDocumentRequest{User: "ana", DocumentId: id})))
		}
	}
	s.sees("ana", "kept", true)
	s.sees("ana", "revoked", false)
}
