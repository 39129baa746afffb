package e2e

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// The gateway can write no byte to any file, as on a full disk, but can delete them.
func TestATrailThatCannotGrowStillEndsWithTheHistory(t *testing.T) {
	settings := cluster.Settings{HistoryKeep: 4 * time.Second, StagingEpoch: 100 * time.Millisecond}
	c, s := start(t, rig.Options{Options: cluster.Options{Gateways: 1, Settings: settings}})
	s.share("ana", doc("memo", "flood"))
	s.get("ana", "memo")
	written := trailFiles(trailDir(c, "gateway-0"))

	require.NoError(t, unix.Prlimit(c.PID("gateway-0"), unix.RLIMIT_FSIZE, &unix.Rlimit{Max: unix.RLIM_INFINITY}, nil))
	_, err := once(c, 0).GetDocument(s.ctx(), &pb.GetDocumentRequest{User: "ana", DocumentId: "memo"})
	require.Error(t, err)
	rig.Eventually(t, "the old files are deleted", func() bool {
		left := slices.Collect(maps.Keys(trailFiles(trailDir(c, "gateway-0"))))
		return !slices.ContainsFunc(left, func(name string) bool { return written[name] != nil })
	})

	require.NoError(t, unix.Prlimit(c.PID("gateway-0"), unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: unix.RLIM_INFINITY, Max: unix.RLIM_INFINITY}, nil))
	c.WaitReady()
	require.NotNil(t, s.get("ana", "memo"))
}
