package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestACatchUpNamesTheOpeningsThatItLeavesOut(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	feed := inputFile(t, "hr.csv", "doc:a,viewer,user:cy\ngroup:staff,member,user:cy\nuser:cy,level,2\n")
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.permit("doc:a viewer user:bob", "doc:a viewer user:zed", "doc:a blocked user:bob", "doc:b viewer user:dee", "doc:b viewer user:eve")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		s.permit("doc:a viewer user:ana", "doc:a viewer user:dee", "doc:a viewer user:eve", "-doc:a blocked user:bob")
		mustRun(t, "sync", "--dir", c.Dir, "--source", "hr", feed)
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	s.permit("-doc:a viewer user:zed", "-doc:a viewer user:eve", "doc:b blocked user:zed")
	said, _ := catchUpAndApply(t, c, old, ".")
	for _, name := range []string{
		`"doc:a viewer user:ana"`, `"doc:a viewer user:dee"`, `the end of "doc:a blocked user:bob"`,
		`"doc:a viewer user:cy"`, `"group:staff member user:cy"`, `"user:cy level 2"`,
	} {
		require.Contains(t, said, name)
	}
	require.NotRegexp(t, "user:(zed|eve)", said)
	serveAgain(t, c)
	s.permit("doc:a viewer user:ana", "-doc:a viewer user:dee", "-doc:a blocked user:bob")
	mustRun(t, "sync", "--dir", c.Dir, "--source", "hr", feed)
	mustRun(t, "catch-up", "--dir", c.Dir, old)
}

func TestACatchUpNeitherLiftsNorListsWhatAPersonHasClosedAgain(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		s.permit("doc:a viewer user:bob", "doc:a viewer user:zed", "doc:a viewer user:rae")
		s.permit("doc:a blocked user:bob", "-doc:a viewer user:rae")
		mustRun(t, "suspend", "--dir", c.Dir, "user:zed")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		s.permit("-doc:a blocked user:bob", "doc:a viewer user:rae")
		mustRun(t, "resume", "--dir", c.Dir, "user:zed")
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	s.permit("doc:a blocked user:bob")
	said, _ := catchUpAndApply(t, c, old, ".")
	require.Contains(t, said, `left out: "doc:a viewer user:rae", the end of "user:zed suspended true";`)
	serveAgain(t, c)
	require.Subset(t, exportedRows(t, c), []string{"doc:a,blocked,user:bob", "user:zed,suspended,true"})
}
