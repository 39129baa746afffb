package e2e

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/verify"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

var smallest = rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}}

func TestAnIdleGatewayFetchesItsDeletedTrail(t *testing.T) {
	c, s := start(t, smallest)
	s.share("ana", doc("memo", "flood"))
	s.get("ana", "memo")
	awaitTwoCopies(t, c, "gateway-0", "permissions-0", "versions-0", "index-0-0")
	dir := trailDir(c, "gateway-0")
	before := trailFiles(dir)
	require.NoError(t, os.RemoveAll(dir))
	rig.Eventually(t, "the gateway begins another chain", func() bool { return len(trailFiles(dir)) > 0 })
	c.WaitReady()
	require.Subset(t, trailFiles(dir), before, "status passed with one copy")
	require.Len(t, s.whoSaw("memo").Showings, 1)
}

func TestResponsesAfterAReleaseAreNotTorn(t *testing.T) {
	c, s := start(t, smallest)
	s.share("ana", doc("d", "text"))
	rollBack(c, []string{"permissions-0"}, func() {
		for _, user := range each(20, "user%d") {
			s.permit("doc:d viewer user:" + user)
		}
		s.put(doc("later", "its stamp is of a revision that will be lost"))
	})
	awaitHeld(t, c, 0)
	picket(t, "release", "--dir", c.Dir)
	c.WaitReady()
	since := verify.Options{From: time.Now()}
	s.sees("ana", "d", true)
	report := verified(t, c, since)
	require.True(t, report.Passed, report)
}

// A disk that goes back by less than its anchor and its copy lag can't be told from a crash.
func TestTheWindowAfterACrashIsNamed(t *testing.T) {
	c, s := start(t, smallest)
	s.share("ana", doc("memo", "flood"))
	s.get("ana", "memo")
	c.Stop("gateway-0")
	c.Start("gateway-0")
	c.WaitReady()
	s.get("ana", "memo")
	require.Empty(t, verified(t, c, verify.Options{}).Uncertain)

	c.Kill("gateway-0")
	c.Start("gateway-0")
	c.WaitReady()
	report := verified(t, c, verify.Options{})
	require.True(t, report.Passed, report)
	require.Len(t, report.Uncertain, 1)
	for _, args := range [][]string{{"verify"}, {"who", "--doc", "memo"}} {
		args = slices.Concat([]string{"audit"}, args, []string{"--dir", c.Dir})
		picketFails(t, "window after a crash", append(args, "--strict")...)
		out := picketFails(t, "window after a crash", args...)
		require.Regexp(t, "Uncertain: gateway-0: it crashed.* sent nothing more between", out)
	}

	later := verify.Options{From: time.Now()}
	s.get("ana", "memo")
	require.Empty(t, verified(t, c, later).Uncertain)
}
