package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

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

func TestARemovedGatewaysTrailIsArchivedAndItsLossIsReported(t *testing.T) {
	t.Parallel()
	a, shape := newArchive(t), smallClusterWith(cluster.Embedding{})
	shape.Gateways = 2
	old, s := startSite(t, shape)
	s.share("ana", doc("claim", "the claim file"))
	read := func(gateway int) {
		rig.Eventually(t, "the gateway serves", func() bool {
			return errorOf(once(old, gateway).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "claim"})) == nil
		})
	}
	read(0)
	read(1)
	shown := s.whoSaw("claim").GetShowings()
	require.Len(t, shown, 2)
	mustRun(t, "gateway", "remove", "--dir", old.Dir, "gateway-1")
	mustRun(t, a.start(old)...)
	rig.Eventually(t, "both trails are archived", func() bool {
		own, _ := filepath.Glob(a.dir + "/trail/open/[0-9]*_gateway-0_*")
		removed, _ := filepath.Glob(a.dir + "/trail-list/*/[0-9]*_gateway-1_*")
		return len(own) > 0 && len(removed) > 0
	})
	old.Kill("gateway-0")
	ended := time.Now()

	c, s := startSite(t, smallClusterWith(cluster.Embedding{}))
	mustRun(t, a.restore(c)...)
	serveUnfenced(t, c)
	require.Len(t, s.whoSaw("claim").GetShowings(), 2)
	require.NotContains(t, fmt.Sprint(s.whoSaw("claim").GetProblems()), "lacks responses")
	files, _ := filepath.Glob(a.dir + "/trail/*/[0-9]*_gateway-1_*")
	for _, file := range files {
		require.NoError(t, os.Remove(file))
	}
	require.Contains(t, fmt.Sprint(s.whoSaw("claim").GetProblems()), "lacks responses")
	later, err := client.Service(s.Client, picketv1connect.NewAuditServiceClient).WhoSaw(s.ctx(),
		&pb.WhoSawRequest{DocumentId: "claim", From: timestamppb.New(ended)})
	require.NoError(t, err)
	require.Empty(t, later.GetProblems(), "the lost file had ended")
}
