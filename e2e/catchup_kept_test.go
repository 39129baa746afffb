package e2e

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func TestACatchUpKeepsAsMuchOfAVersionAsTheOldClusterDid(t *testing.T) {
	t.Parallel()
	const secret = "Mr Quill was treated for a heart condition in March."
	keeping := smallClusterWith(cluster.Embedding{})
	keeping.Settings.KeepSuperseded = 720 * time.Hour
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	// Each id says what is retracted after the backup, and which clusters then correct the document.
	ids := []string{
		"none/there", "chunk/there", "title/there", "chunk/there/held-first", "chunk/there/held-last",
		"none/here", "chunk/here", "title/here", "all/here", "chunk/there/here", "all/there/here",
	}
	kept := func(s session) map[string]string {
		texts := map[string]string{}
		for _, id := range ids {
			found, err := retentionOf(s).ReadKept(s.ctx(), &pb.ReadKeptRequest{DocumentId: id, Version: 1})
			texts[id] = fmt.Sprint(found.GetDocument(), err)
		}
		return texts
	}
	correct := func(s session, where string, ids ...string) {
		for _, id := range ids {
			if second := doc(id, "The pipe burst on Tuesday."); strings.Contains(id, where) {
				second.Reinstate = where == "/there"
				s.put(second)
			}
		}
	}
	const heldHere = "all/here/held"
	var want map[string]string
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, keeping)
		s := open(t, c)
		for _, id := range append(ids, heldHere) {
			first := doc(id, secret, "The pipe burst on Monday.")
			if first.Title = "A leak"; strings.HasPrefix(id, "title") {
				first.Title, first.Metadata = secret, map[string]string{"summary": "treated for a heart condition", "kind": "claim"}
			}
			s.put(first)
		}
		mustRun(t, "backup", "--dir", c.Dir, backup)
		s.hold("chunk/there/held-first", "matter")
		s.retract("all/here", "all/there/here", heldHere)
		for _, id := range ids {
			if strings.HasPrefix(id, "chunk") || strings.HasPrefix(id, "title") {
				mustRun(t, "retract", "--dir", c.Dir, id, "--version", "1", "--chunks", "0")
			}
		}
		correct(s, "/there", ids...)
		s.hold("chunk/there/held-last", "matter")
		want = kept(s)
		c.WaitReady()
		retire(t, c, old)
	}))
	require.Contains(t, want["chunk/there/held-first"], "heart")
	require.NotContains(t, want["chunk/there"]+want["title/there"], "heart")
	for _, retracted := range []string{"none", "chunk", "title"} {
		require.Contains(t, want[retracted+"/there"], "Monday")
	}
	c := rig.Start(t, keeping)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, old)
	serveAgain(t, c)
	assert.Equal(t, want, kept(open(t, c)))
	mustRun(t, "backup", "--dir", c.Dir, filepath.Join(t.TempDir(), "later"))
}
