package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestAStandbyFollowsOnAfterARepeatOfItsRestoreFails(t *testing.T) {
	t.Parallel()
	a, old, s := startArchivedSite(t, "the secret")
	c, _ := startSmallSite(t)
	mustRun(t, a.restore(c, "--standby")...)
	old.Kill(old.Role(cluster.Gateway)...)
	aside := t.TempDir()
	move := func(from, to string) {
		for _, folder := range []string{"log", "snapshots"} {
			require.NoError(t, os.Rename(filepath.Join(from, folder), filepath.Join(to, folder)))
		}
	}
	move(a.dir, aside)
	_, err := rig.Run(t, a.restore(c, "--standby")...)
	require.Error(t, err)
	move(aside, a.dir)

	old.Start(old.Role(cluster.Gateway)...)
	old.WaitReady()
	s.put(doc("later", "a later document"))
	awaitArchive(t, c)
}

// putOffHeldVersion returns a restored cluster that has settled its list, and the number of a held version of d that waited for that.
func putOffHeldVersion(t *testing.T) (*rig.Cluster, session, uint64) {
	a, old, s := startArchivedSite(t, "a first text")
	c, next := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	next.put(doc("d", "a text that was put here"))
	mustRun(t, "purge", "d", "--dir", old.Dir)
	evidence := doc("d", "evidence for the court")
	evidence.Reinstate = true
	held, err := s.tryPut(evidence)
	require.NoError(t, err)
	s.hold("d", "matter 4")
	s.put(doc("d", "a later text"))
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)

	for range 2 {
		picketFails(t, "these are left", "release", "--dir", c.Dir)
	}
	mustRun(t, "catch-up", "--dir", c.Dir, "--apply", filepath.Join(c.Dir, "missing-restrictions.jsonl"))
	return c, next, held[0]
}

func TestAHeldVersionThatWaitedForAListIsCopiedFromTheArchive(t *testing.T) {
	t.Parallel()
	c, s, held := putOffHeldVersion(t)
	mustRun(t, "release", "--dir", c.Dir)
	c.WaitReady()
	require.Equal(t, "evidence for the court", s.kept("d", held))
}

func TestAHeldVersionThatWaitedIsNotCopiedAfterAPurgeHere(t *testing.T) {
	t.Parallel()
	c, _, held := putOffHeldVersion(t)
	mustRun(t, "hold", "d", "--release", "--reason", "matter 4", "--dir", c.Dir)
	mustRun(t, "purge", "d", "--dir", c.Dir)
	mustRun(t, "hold", "d", "--reason", "matter 5", "--dir", c.Dir)
	require.Contains(t, mustRun(t, "release", "--dir", c.Dir), "which has been purged here")
	c.WaitReady()
	_, err := rig.Run(t, "audit", "kept", "d", "--version", fmt.Sprint(held), "--dir", c.Dir)
	require.Error(t, err)
}

// Here a feed takes two documents out of their folders. The old cluster puts one folder in another, which one run of the
// restore lists. It then walls Ana off from the outer folder, which the next run lists.
func TestARestoreThatIsRunAgainJudgesMovesHereByAllThatItHasListed(t *testing.T) {
	t.Parallel()
	a := newArchive(t)
	old, s := startSmallSite(t)
	feed := func(s session, rows ...string) {
		req := changes(rows...)
		req.Source = "feed"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
	s.put(doc("claim", "the claim"), doc("menu", "soup"))
	feed(s, "folder:inner viewer user:ana", "folder:open viewer user:ana", "folder:outer viewer user:ben", "folder:kitchen viewer user:ana",
		"doc:claim parent folder:inner", "doc:menu parent folder:kitchen")
	mustRun(t, a.start(old)...)
	c, next := startSmallSite(t)
	mustRun(t, a.restore(c)...)
	feed(next, "doc:claim parent folder:open", "doc:menu parent folder:open")

	feed(s, "folder:inner parent folder:outer")
	awaitArchive(t, old)
	mustRun(t, a.restore(c)...)
	s.permit("folder:outer blocked user:ana")
	mustRun(t, "archive", "hand-over", "--dir", old.Dir)
	serveAgain(t, c)
	require.Equal(t, []string{"soup"}, next.texts("ana"))
}
