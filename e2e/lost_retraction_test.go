package e2e

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAnErasedChunkIsRetractedAgainAfterALoss(t *testing.T) {
	options := smallest
	options.Settings.StagingEpoch = 300 * time.Millisecond
	c, s := start(t, options)
	loseRetraction := func(id string) {
		s.share("ana", doc(id, "kept in "+id, "struck from "+id))
		rollBack(c, bothStores, func() {
			struck := &pb.Retraction{DocumentId: id, Chunks: []uint32{1}, ExpectedVersion: &s.get("ana", id).Version}
			_, err := s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{struck}})
			require.NoError(t, err)
			rig.Eventually(t, "the chunk is erased", func() bool { return len(holders(c, "struck from "+id)) == 0 })
		})
		awaitHeld(t, c, 0)
	}
	release := func(id string) {
		require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), "Retracted again")
		c.WaitReady()
		chunks := s.get("ana", id).Document.Chunks
		require.Equal(t, []string{"kept in " + id, ""}, []string{chunks[0].Text, chunks[1].Text})
		picket(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "backup"))
	}
	loseRetraction("d")
	release("d")

	t.Log("an index node that was down during the release says what is left to do")
	loseRetraction("e")
	c.Stop("index-0-0")
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.Start("index-0-0")
	rig.Eventually(t, "the index node has a fault", func() bool { return len(c.Status("index-0-0").GetFaults()) > 0 })
	require.Contains(t, picketFails(t, "not every node", "status", "--dir", c.Dir), "run picket release")
	release("e")
	require.ElementsMatch(t, []string{"kept in d", "kept in e"}, s.texts("ana"))
}
