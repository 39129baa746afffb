package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// The stores' disks are from before the retractions were marked, and the index's from after their text was erased. The
// restored cluster is then in the state that an earlier release left behind when it erased a chunk.
func TestACatchUpThatMeetsADebtOpensNothingAndLosesNoTitle(t *testing.T) {
	t.Parallel()
	c, s := caughtUpWithADebt(t, true)
	feed := filepath.Join(t.TempDir(), "feed.jsonl")
	load := func(text string, flags ...string) []string {
		line := `{"id": "innocent", "title": "Motor wording", "chunks": [{"text": "` + text + `"}, {"text": "` + steadyClause + `"}]}`
		require.NoError(t, os.WriteFile(feed, []byte(line+"\n"), 0o600))
		picket(t, append([]string{"import", "--dir", c.Dir, feed}, flags...)...)
		return s.texts("ana")
	}
	require.NotContains(t, load(wrongClause), wrongClause)
	require.Empty(t, s.titleOf("innocent"))
	s.requireNowhere("Quillfeather", "struck")
	again := filepath.Join(t.TempDir(), "again")
	mustRun(t, "backup", "--dir", c.Dir, again)
	require.True(t, occursUnder(again, "Motor wording"), "a title that is only doubted is kept")

	require.Contains(t, load(rightClause, "--reinstate"), rightClause)
	require.Equal(t, "Motor wording", s.titleOf("innocent"))
	const early = "Storms are covered from the first day."
	require.NotContains(t, load(early), early, "reinstate lifts only the text that it brings")
	require.Contains(t, load(rightClause, "--reinstate-unknown"), rightClause)
	const later = "Hail is covered too, up to the limit."
	require.Contains(t, load(later), later)
	require.Equal(t, "Motor wording", s.titleOf("innocent"))
	require.NotContains(t, load(wrongClause), wrongClause)
}

func TestEveryHoldOnAPartialCopySaysSo(t *testing.T) {
	c, s := start(t, quickErasing())
	s.share("ana", doc("part", wrongClause, steadyClause), doc("whole", rightClause), doc("intact", "Hail."))
	s.strike("part", 0)
	s.retract("whole")
	rig.Eventually(t, "the text is erased", func() bool { return len(holders(c, wrongClause))+len(holders(c, rightClause)) == 0 })
	for _, reason := range []string{"first", "second"} {
		require.True(t, s.hold("part", reason), reason)
		require.True(t, s.hold("whole", reason), reason)
		require.False(t, s.hold("intact", reason), reason)
	}
}

func TestACatchUpSettlesADebtWhoseTextTheOldDisksHave(t *testing.T) {
	t.Parallel()
	_, s := caughtUpWithADebt(t, false)
	require.NotContains(t, s.texts("ana"), wrongClause)
	require.Eventually(t, func() bool { return s.titleOf("innocent") == "Motor wording" }, rig.Patience, 50*time.Millisecond)
	s.requireNowhere("Quillfeather", "struck")
}

// caughtUpWithADebt restores a cluster that was lost before it had read the text of its last retractions.
// If erased is set, its disks no longer have that text.
func caughtUpWithADebt(t *testing.T, erased bool) (*rig.Cluster, session) {
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		mustRun(t, "backup", "--dir", c.Dir, backup)
		s.texts("ana", s.share("ana", titled("innocent", "Motor wording", wrongClause, steadyClause),
			titled("struck", struckTitle, struckTitle, steadyClause), doc("whole", wrongClause))...)
		index := c.Role(cluster.Index)
		c.Kill(index...)
		s.strike("innocent", 0)
		s.strike("struck", 0)
		s.retract("whole")
		c.Kill(c.Role(cluster.Gateway)...)
		c.Kill(append(c.Role(cluster.Permissions), c.Role(cluster.Versions)...)...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
		if !erased {
			return
		}
		c.Start(c.All()...)
		awaitErased(t, c, wrongClause, struckTitle)
		c.Kill(c.All()...)
		for _, name := range index {
			content := filepath.Join(name, "content")
			require.DirExists(t, filepath.Join(old, content))
			require.NoError(t, os.RemoveAll(filepath.Join(old, content)))
			require.NoError(t, os.CopyFS(filepath.Join(old, content), os.DirFS(filepath.Join(c.Dir, "data", content))))
		}
	}))
	c, s := restoredFrom(t, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, old)
	serveAgain(t, c)
	s.put(correction("whole", rightClause))
	s.needsReinstate("whole", wrongClause)
	return c, s
}
