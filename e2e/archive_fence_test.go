package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
)

func startSmallSite(t *testing.T) (*rig.Cluster, session) {
	shape := smallClusterWith(cluster.Embedding{})
	shape.Shards = 1
	return startSite(t, shape)
}

// startArchivedSite has one document, d, which ana may read.
func startArchivedSite(t *testing.T, text string) (testArchive, *rig.Cluster, session) {
	a := newArchive(t)
	c, s := startSmallSite(t)
	s.share("ana", doc("d", text))
	mustRun(t, a.start(c)...)
	return a, c, s
}

func (a testArchive) untoldKey() []byte { return keys.Under(keys.ArchiveUntoldPrefix, "file://"+a.dir) }

func (a testArchive) awaitTold(t *testing.T, c *rig.Cluster) {
	rig.Eventually(t, "the archive has been told", func() bool { return len(storedRecord(t, c, a.untoldKey())) == 0 })
}

// unmount takes the archive away until mount is called.
func (a testArchive) unmount(t *testing.T) (mount func()) {
	require.NoError(t, os.Rename(a.dir, a.dir+".unmounted"))
	return func() { require.NoError(t, os.Rename(a.dir+".unmounted", a.dir)) }
}

func TestAFencedClusterAnswersNothingFromItsStart(t *testing.T) {
	t.Parallel()
	a, old, s := startArchivedSite(t, "the secret")
	old.Kill(old.All()...)
	c, _ := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	serveAgain(t, c)
	c.Kill(c.All()...)

	comesBack := func() {
		old.Start(old.All()...)
		writer := once(old, 0)
		rig.Eventually(t, "it says why it refuses", func() bool {
			err := errorOf(writer.WritePermissions(s.ctx(), changes("-doc:d viewer user:ana")))
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
			return refusal.ReasonOf(err) == refusal.Held
		})
		requireFenced(t, old)
		old.Kill(old.All()...)
	}
	t.Log("without its archive")
	mount := a.unmount(t)
	comesBack()
	mount()

	t.Log("with a damaged fence")
	entries, err := filepath.Glob(a.dir + "/log/*/[0-9]*")
	require.NoError(t, err)
	sound, err := os.ReadFile(slices.Max(entries))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(slices.Max(entries), 10))
	comesBack()

	t.Log("with a sound one")
	require.NoError(t, os.WriteFile(slices.Max(entries), sound, 0o600))
	comesBack()
}

func TestOnlyAClusterWhoseStoresWereDownWaitsForItsArchive(t *testing.T) {
	t.Parallel()
	a, c, s := startArchivedSite(t, "a memo")
	mount := a.unmount(t)
	c.Kill("gateway-0")
	c.Start("gateway-0")
	s.sees("bo", "d", true, s.permit("doc:d viewer user:bo"))

	c.Kill(c.All()...)
	c.Start(c.All()...)
	awaitHeld(t, c, 0)
	mount()
	c.WaitReady()
	require.Equal(t, []string{"a memo"}, s.texts("bo"))
}

func TestAClusterThatStoodStillWaitsForItsArchive(t *testing.T) {
	t.Parallel()
	a, c, s := startArchivedSite(t, "a memo")
	mount := a.unmount(t)
	awaitWarning(t, c, "lags")
	c.Pause(c.All()...)
	time.Sleep(5 * time.Second) // long enough for a successor's release
	c.Resume(c.All()...)
	awaitHeld(t, c, 0)
	c.Kill("gateway-0")
	c.Start("gateway-0")
	awaitHeld(t, c, 0)
	mount()
	c.WaitReady()
	require.Equal(t, []string{"a memo"}, s.texts("ana"))
}

func TestAReleaseKnowsThatNoFenceReachesAClusterThatStoppedItsArchive(t *testing.T) {
	t.Parallel()
	a, old, _ := startArchivedSite(t, "the secret")
	mustRun(t, "archive", "stop", "--dir", old.Dir)
	c, _ := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	picketFails(t, "no fence reaches", "release", "--accept-gap", "--dir", c.Dir)
	mustRun(t, a.start(old)...)
	require.Contains(t, mustRun(t, "release", "--accept-gap", "--dir", c.Dir), "The fence is in")
	awaitHeld(t, old, 0)
}

func TestAStopThatMissedItsArchiveReachesItLater(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	s.share("ana", doc("d", "the secret"))
	stopUnheard := func() (mount func()) {
		mustRun(t, a.start(old)...)
		mount = a.unmount(t)
		require.Contains(t, mustRun(t, "archive", "stop", "--dir", old.Dir), "can't be told")
		require.NotEmpty(t, storedRecord(t, old, a.untoldKey()))
		return mount
	}
	stopUnheard()()
	a.awaitTold(t, old)
	c, _ := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	picketFails(t, "no fence reaches", "release", "--accept-gap", "--dir", c.Dir)

	t.Log("if a release comes first, the fence holds as it said")
	mount := stopUnheard()
	old.Kill(old.All()...)
	mount()
	require.Contains(t, mustRun(t, "release", "--accept-gap", "--dir", c.Dir), "The fence is in")
	old.Start(old.All()...)
	rig.Eventually(t, "the fence is seen", func() bool { return strings.Contains(old.Status("gateway-0").GetProblem(), "fenced") })
	awaitHeld(t, old, 0)
}

func TestAnUnsettledListHoldsEveryClusterThatHasItsData(t *testing.T) {
	t.Parallel()
	a, backup, disks := newArchive(t), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	old, s := startSmallSite(t)
	s.share("ana", doc("d", "the secret"))
	s.permit("group:deal member user:ana", "doc:d viewer user:bo")
	mustRun(t, "backup", "--dir", old.Dir, backup)
	s.permit("doc:d blocked group:deal")
	retire(t, old, disks)

	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	mustRun(t, a.start(c)...)
	standby, next := startSmallSite(t)
	mustRun(t, a.restore(standby, "--standby")...)
	s.permit("-group:deal member user:ana")
	picketFails(t, "these are left", "catch-up", "--dir", c.Dir, disks)
	picketFails(t, "on hold", "archive", "hand-over", "--dir", c.Dir)
	awaitArchive(t, c)

	t.Log("its standby waits for the same lines")
	picketFails(t, "group:deal member user:ana", "release", "--accept-gap", "--dir", standby.Dir)
	awaitHeld(t, standby, 0)
	next.permit("doc:d blocked user:ana")
	mustRun(t, "catch-up", "--dir", standby.Dir, "--apply", inputFile(t, "settled.jsonl", `{"picket_restrictions":1}`))
	serveAgain(t, standby)
	require.Equal(t, []string{"the secret"}, next.texts("bo"))

	t.Log("and so does it, once its fence is undone")
	rig.Eventually(t, "the fence is seen", func() bool { return strings.Contains(c.Status("gateway-0").GetProblem(), "fenced") })
	mustRun(t, "archive", "stop", "--dir", c.Dir)
	picketFails(t, "--apply", "release", "--accept-gap", "--dir", c.Dir)
	awaitHeld(t, c, 0)
}

func TestACatchUpClosesNoGapOnceTheOldClusterHasRunOn(t *testing.T) {
	t.Parallel()
	a, old, s := startArchivedSite(t, "the secret")
	c, _ := startSmallSite(t)
	mustRun(t, a.restore(c, "--standby")...)
	old.Kill(old.All()...)

	t.Log("a standby says how to end it, and takes another way to the archive")
	said, err := rig.Run(t, "release", "--dir", c.Dir)
	require.Contains(t, said, "without --standby", err)
	moved, mount := a, a.unmount(t)
	moved.url += ".unmounted"
	mustRun(t, moved.restore(c)...)
	picketFails(t, "may lack", "release", "--dir", c.Dir)
	mustRun(t, "catch-up", "--dir", c.Dir, filepath.Join(old.Dir, "data"))

	mount()
	old.Start(old.All()...)
	s.permit("-doc:d viewer user:ana")
	awaitArchive(t, old)
	old.Kill(old.All()...)
	a.unmount(t)
	picketFails(t, "may lack", "release", "--dir", c.Dir)
}

func TestAStoreIsNotReleasedWithoutWhatItsArchiveHas(t *testing.T) {
	t.Parallel()
	c, s := startSmallSite(t)
	s.share("ana", doc("d", "the secret"))
	mustRun(t, newArchive(t).start(c)...)
	c.Stop("permissions-0")
	goBack := c.CopyDisk("permissions-0")
	c.Start("permissions-0")
	s.sees("ana", "d", false, s.permit("-doc:d viewer user:ana"))
	awaitArchive(t, c)
	c.Kill("permissions-0")
	goBack()
	c.Start("permissions-0")
	awaitHeld(t, c, 0)
	picketFails(t, "has writes that the permission store has lost", "release", "--accept-gap", "--dir", c.Dir)
	mustRun(t, "archive", "stop", "--dir", c.Dir)
	serveAgain(t, c)
}
