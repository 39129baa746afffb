package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestALateCatchUpHoldsAClusterWhoseAdminKeyHadEnded(t *testing.T) {
	t.Parallel()
	c, _ := startSmallSite(t)
	backup, disks, ended := t.TempDir(), t.TempDir(), adminKeyOf(t, c.Dir)
	mustRun(t, "backup", "--dir", c.Dir, backup)
	mustRun(t, "rotate", "admin-key", "--dir", c.Dir)
	retire(t, c, disks)
	c.Wipe(c.All()...)
	require.NoError(t, os.WriteFile(cluster.AdminKeyFile(c.Dir), []byte(ended+"\n"), 0o600)) // as in its first bundles
	c.Start(c.All()...)
	c.WaitReady()
	mustRun(t, "restore", "--dir", c.Dir, backup)
	serveAgain(t, c)

	picketFails(t, "rotate admin-key", "catch-up", "--dir", c.Dir, disks)
	awaitHeld(t, c, 0)
	mustRun(t, "rotate", "admin-key", "--dir", c.Dir)
	serveAgain(t, c)
	mustRun(t, "catch-up", "--dir", c.Dir, disks)
}

func TestALateCatchUpWallsOffWhatCameAndLeft(t *testing.T) {
	t.Parallel()
	backup, disks := t.TempDir(), t.TempDir()
	old, s := startSmallSite(t)
	s.share("ana", doc("d", "the secret"), doc("menu", "soup"))
	s.permit("folder:deal viewer user:bo", "folder:done viewer user:bo")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	s.permit("folder:deal blocked user:ana")
	retire(t, old, disks)
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	s.permit("doc:d parent folder:deal", "doc:menu parent folder:done")
	s.permit("doc:d parent folder:done")

	mustRun(t, "catch-up", "--dir", c.Dir, disks)
	require.Equal(t, []string{"soup"}, s.texts("ana"))
}

func TestASecondStopKeepsWhatTheFirstArchiveIsOwed(t *testing.T) {
	t.Parallel()
	first, stopgap := newArchive(t), newArchive(t)
	old, _ := startSmallSite(t)
	mustRun(t, first.start(old)...)
	mount := first.unmount(t)
	mustRun(t, "archive", "stop", "--dir", old.Dir)
	mustRun(t, stopgap.start(old)...)
	mustRun(t, "archive", "stop", "--dir", old.Dir)
	old.Kill(old.All()...)
	mount()
	c, _ := startSmallSite(t)
	mustRun(t, first.restore(c)...)
	require.Contains(t, mustRun(t, "release", "--accept-gap", "--dir", c.Dir), "The fence is in")
	old.Start(old.All()...)
	rig.Eventually(t, "the fence is seen", func() bool { return strings.Contains(old.Status("gateway-0").GetProblem(), "fenced") })
}
