package e2e

import (
	"errors"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAGatewaysClockDoesNotDateTheArchive(t *testing.T) {
	t.Parallel()
	for _, offset := range []string{"48h", "-48h"} {
		a := newArchive(t)
		old, s := startSmallSite(t)
		s.share("ana", doc("memo", "flood"))
		old.Stop("gateway-0")
		old.StartWith("gateway-0", "--clock-offset", offset)
		began := time.Now().Truncate(time.Second)
		mustRun(t, a.start(old)...)
		mustRun(t, "archive", "hand-over", "--dir", old.Dir)

		sound := mustRun(t, "archive", "verify", a.url, "--key-file", a.key)
		times := regexp.MustCompile(`any time from (\S+) to (\S+)\.`).FindStringSubmatch(sound)
		require.Len(t, times, 3, sound)
		for _, text := range times[1:] {
			at, err := time.Parse(time.RFC3339Nano, text)
			require.NoError(t, err)
			require.WithinRange(t, at, began, time.Now().Add(time.Hour), offset)
		}

		c, s := startSmallSite(t)
		mustRun(t, a.restore(c)...)
		mustRun(t, "release", "--dir", c.Dir)
		c.WaitReady()
		s.sees("ana", "memo", true, s.allWrites())
	}
}

// The stores have recorded no time that shows the gateway's clock to be behind. A snapshot that is dated early would
// be restored for a time before it was taken, and have those before it pruned too soon.
func TestASlowGatewayDoesNotDateASnapshotEarly(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	c, _ := startSmallSite(t)
	c.Stop("gateway-0")
	mustRun(t, "reset-clock", "--dir", c.Dir)
	c.StartWith("gateway-0", "--clock-offset", "-48h")
	began := time.Now().Truncate(time.Second)
	mustRun(t, a.start(c)...)
	sound := mustRun(t, "archive", "verify", a.url, "--key-file", a.key)
	since := regexp.MustCompile(`any time from (\S+) to`).FindStringSubmatch(sound)
	require.Len(t, since, 2, sound)
	at, err := time.Parse(time.RFC3339Nano, since[1])
	require.NoError(t, err)
	require.WithinRange(t, at, began, time.Now())
}

// gapOf returns the times between which a release says that the permission store may lack writes.
func gapOf(t *testing.T, c *rig.Cluster) (from, to time.Time) {
	_, err := rig.Run(t, "release", "--dir", c.Dir)
	require.Error(t, err)
	said := err.Error()
	times := regexp.MustCompile(`permission store may lack .* from (\S+) to (\S+)\.`).FindStringSubmatch(said)
	require.Len(t, times, 3, said)
	from, fromErr := time.Parse(time.RFC3339, times[1])
	to, toErr := time.Parse(time.RFC3339, times[2])
	require.NoError(t, errors.Join(fromErr, toErr))
	return from, to
}

// The store's clock is ahead for a backup and for its last surviving write, and behind when it finds a loss.
func TestAStoresClockShortensNoGap(t *testing.T) {
	t.Parallel()
	c, s := startSmallSite(t)
	s.share("ana", doc("memo", "flood"))
	for _, name := range []string{"permissions-0", "versions-0"} {
		c.Stop(name)
		c.StartWith(name, "--clock-offset", "3h")
	}
	s.permit("doc:memo viewer user:bo")
	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	c.Kill("permissions-0", "versions-0")
	goBack := c.CopyDisk("permissions-0")
	c.Start("permissions-0", "versions-0")
	c.WaitReady()
	revoked := time.Now()
	s.permit("-doc:memo viewer user:ana")
	c.Kill("permissions-0")
	goBack()
	c.StartWith("permissions-0", "--clock-offset", "-3h")
	from, to := gapOf(t, c)
	require.WithinRange(t, revoked.Truncate(time.Second), from, to)

	restored, _ := startSmallSite(t)
	mustRun(t, "restore", "--dir", restored.Dir, backup)
	from, to = gapOf(t, restored)
	require.WithinRange(t, revoked.Truncate(time.Second), from, to)
}

// The entries are as release 0.3.1 writes them, so nothing tells whether their dates are late.
func TestAReleaseNamesNoStartOfTheGapAfterAnEarlierReleasesArchive(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, _ := startSite(t, rig.Options{Options: releaseShape, Binary: rig.BinaryAt(t, wire.LoadsProtocol)})
	mustRun(t, a.start(old)...)
	old.Kill(old.All()...)
	for _, flags := range [][]string{nil, {"--standby"}} {
		c, _ := startSmallSite(t)
		mustRun(t, a.restore(c, flags...)...)
		picketFails(t, "restrictions made at any time before", "release", "--dir", c.Dir)
	}
}
