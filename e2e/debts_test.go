package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/lab/watch"
)

const (
	wrongClause  = "Flood damage from rivers is covered without any excess."
	rightClause  = "Flood damage is excluded from this policy altogether."
	steadyClause = "Theft must be reported to the police within two days."
)

func correction(id string, texts ...string) *pb.Document {
	document := doc(id, texts...)
	document.Reinstate = true
	return document
}

func (s session) needsReinstate(id string, texts ...string) {
	s.t.Helper()
	refused(s.t, errorOf(s.tryPut(doc(id, texts...))), connect.CodeFailedPrecondition, "reinstate")
}

func TestARetractionOutlastsAPausedShardAndItsCorrection(t *testing.T) {
	settings := cluster.Settings{StagingEpoch: 500 * time.Millisecond}
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}})
	ids := each(8, "policy-%d")
	var corrected []*pb.Document
	for _, id := range ids {
		s.share("ana", doc(id, steadyClause, wrongClause))
		corrected = append(corrected, correction(id, steadyClause, rightClause))
	}
	c.Pause(c.Replicas(0)...)
	s.retract(ids...)
	s.put(corrected...)
	c.Resume(c.Replicas(0)...)

	rig.Eventually(t, "the clause is marked, and so erased", func() bool { return len(holders(c, wrongClause)) == 0 })
	for _, id := range ids {
		s.needsReinstate(id, steadyClause, wrongClause)
		s.put(doc(id, steadyClause, "Hail is covered too, up to the limit."))
	}
}

func TestTextIsNotErasedUntilAGatewayHasMarkedIt(t *testing.T) {
	shape := smallClusterWith(cluster.Embedding{})
	shape.Settings.StagingEpoch = 200 * time.Millisecond
	c, s := start(t, shape)
	s.share("ana", doc("policy", wrongClause))
	index, gateway := c.Role(cluster.Index), c.Role(cluster.Gateway)
	c.Kill(index...)
	s.retract("policy")
	c.Kill(gateway...)
	c.Start(index...)
	watch.Never(t, func() bool { return len(holders(c, wrongClause)) == 0 }, 4*time.Second, 200*time.Millisecond)

	c.Start(gateway...)
	c.WaitReady()
	rig.Eventually(t, "the clause is erased", func() bool { return len(holders(c, wrongClause)) == 0 })
	s.put(correction("policy", steadyClause))
	s.needsReinstate("policy", wrongClause)
	s.put(doc("policy", rightClause))
}

func TestADebtIsPaidFromACopyThatWasMadeAfterTheRetraction(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 3, StoreReplicas: 1, Gateways: 1}})
	s.share("ana", doc("policy", steadyClause, wrongClause))
	index := c.Replicas(0)
	rig.Eventually(t, "every replica has the document", func() bool { return len(holders(c, wrongClause)) == 3 })
	c.Kill(index...)
	_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{
		Retractions: []*pb.Retraction{{DocumentId: "policy", ExpectedVersion: new(uint64(1)), Chunks: []uint32{1}}},
	})
	require.NoError(t, err)
	c.Kill("gateway-0")
	c.Wipe(index[1:]...)
	c.Start(index...)
	rig.Eventually(t, "the new disks have the document", func() bool { return len(holders(c, steadyClause)) == 3 })

	t.Log("only the new copies answer when a gateway is back")
	c.Kill(index[0])
	c.Start("gateway-0")
	s.put(correction("policy", steadyClause))
	c.Start(index[0])
	c.WaitReady()
	s.put(doc("policy", steadyClause, rightClause))
	s.needsReinstate("policy", steadyClause, wrongClause)
}

func TestMarksAndDebtsSurviveARestoreAndACatchUp(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s, index := open(t, c), c.Role(cluster.Index)
		correct := func(id string) {
			s.put(doc(id, wrongClause))
			s.retract(id)
			s.put(correction(id, rightClause))
		}
		s.put(doc("owed later", wrongClause))
		correct("marked")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		correct("marked later")
		s.put(doc("owed and lost", wrongClause))
		c.Kill(index...)
		s.retract("owed later", "owed and lost")
		c.Kill(slices.DeleteFunc(c.All(), func(name string) bool { return slices.Contains(index, name) })...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
	}))
	c, s := restoredFrom(t, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, old)
	serveAgain(t, c)
	for _, id := range []string{"marked", "marked later", "owed later", "owed and lost"} {
		s.put(correction(id, steadyClause))
		s.needsReinstate(id, wrongClause)
		if id != "owed and lost" {
			s.put(doc(id, "Hail is covered too, up to the limit."))
		}
	}
}
