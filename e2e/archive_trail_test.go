package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestTheTrailMovesToTheArchiveAndOutlivesItsSite(t *testing.T) {
	t.Parallel()
	a, shape := newArchive(t), smallClusterWith(cluster.Embedding{})
	shape.Settings.HistoryKeep = 160 * time.Second // so that a file is finished every ten seconds
	old, s := startSite(t, shape)
	s.share("ana", doc("claim", "the claim file"), doc("menu", "soup"))
	mustRun(t, a.start(old, "--local-trail", "1s")...)
	require.NotNil(t, s.get("ana", "claim"))
	rig.Eventually(t, "the first file has left the nodes", func() bool {
		require.NotNil(t, s.get("ana", "menu"))
		own, _ := filepath.Glob(old.Dir + "/data/*/trail/*-000000000000-*")
		copied, _ := filepath.Glob(old.Dir + "/data/*/trail-copies/*/*-000000000000-*")
		return len(own)+len(copied) == 0
	})
	found := s.whoSaw("claim")
	require.Len(t, found.GetShowings(), 1)
	require.Empty(t, found.GetProblems())
	mustRun(t, "audit", "verify", "--dir", old.Dir)
	old.WaitReady()

	t.Log("without the archive, a question says what it lacks, and reads go on")
	require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
	require.NotNil(t, s.get("ana", "claim"))
	require.Contains(t, s.whoSaw("claim").GetProblems()[0].GetMessage(), "an archive may have them")
	awaitWarning(t, old, "audit trail isn't reaching")
	require.NoError(t, os.Rename(a.dir+".unmounted", a.dir))
	awaitArchive(t, old)
	old.Kill(old.All()...)
	old.Wipe(old.All()...)

	t.Log("a file that is gone is noticed")
	verify := []string{"archive", "verify", a.url, "--key-file", a.key}
	finished, _ := filepath.Glob(a.dir + "/trail/2*/[0-9]*")
	require.NoError(t, os.Rename(finished[0], a.dir+".aside"))
	picketFails(t, "is gone", verify...)
	require.NoError(t, os.Rename(a.dir+".aside", finished[0]))
	mustRun(t, verify...)

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	require.NotNil(t, s.get("ana", "claim"))
	require.Len(t, s.whoSaw("claim").GetProblems(), 1, "nothing is known of the time before the first response")
	found, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).WhoSaw(s.ctx(),
		&pb.WhoSawRequest{DocumentId: "claim", From: found.GetShowings()[0].GetTime()})
	require.NoError(t, err)
	require.Len(t, found.GetShowings(), 3)
	require.Empty(t, found.GetProblems())
	require.NotEmpty(t, found.GetUncertain())
}
