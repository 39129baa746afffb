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
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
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
	require.False(t, report.Passed)
	require.Empty(t, report.Findings)
	require.Len(t, report.Uncertain, 1)
	for _, args := range [][]string{{"verify"}, {"who", "--doc", "memo"}} {
		args = slices.Concat([]string{"audit"}, args, []string{"--dir", c.Dir})
		_, err := rig.Run(t, append(args, "--strict")...)
		require.Regexp(t, "(?s)exit status 1.*window after a crash", err)
		out, err := rig.Run(t, args...)
		require.Regexp(t, "(?s)exit status 3.*window after a crash", err)
		require.Regexp(t, "Uncertain: gateway-0: it crashed.* sent nothing more between", out)
	}

	later := verify.Options{From: time.Now()}
	s.get("ana", "memo")
	require.Empty(t, verified(t, c, later).Uncertain)
}

// The gateway is killed the moment that it has answered, and loses its disk.
func TestTheLastReadingsOutliveAGatewaysDisk(t *testing.T) {
	c, _ := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1}})
	s, shown := open(t, c, 0), 0
	s.share("ana", doc("memo", "flood"))
	for range 3 {
		for range 30 { // the answer has up to 100
			require.NotNil(t, s.get("ana", "memo"))
			shown++
		}
		c.Kill("gateway-0")
		c.Wipe("gateway-0")
		require.Len(t, open(t, c, 1).whoSaw("memo").Showings, shown)
		c.Start("gateway-0")
		c.WaitReady()
	}
}
