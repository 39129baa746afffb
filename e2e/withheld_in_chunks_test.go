package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/wire"
)

// withSectionOfFirstChunk returns a document whose second chunk repeats the first in its own metadata.
func withSectionOfFirstChunk(id, clause string) *pb.Document {
	d := titled(id, "Home policy", clause+".", otherClause)
	d.Chunks[1].Metadata = map[string]string{"section": clause, "page": "2"}
	return d
}

func (s session) requireOnlyThePageIsLeft(ids ...string) {
	s.t.Helper()
	for _, id := range ids {
		chunk := s.get("ana", id).GetDocument().GetChunks()[1]
		require.Equal(s.t, otherClause, chunk.GetText())
		require.Equal(s.t, map[string]string{"page": "2"}, chunk.GetMetadata())
	}
}

// Under the last release's protocol, two chunks are retracted after a backup, and another chunk of each document keeps that
// text on the disk. One cluster is restored and caught up from those disks, and the other is upgraded.
func TestWhatTheLastReleaseLeftInChunksIsErased(t *testing.T) {
	t.Parallel()
	shape := smallClusterWith(cluster.Embedding{})
	shape.Founder = rig.BinaryAt(t, wire.LoadsProtocol)
	c, s := startSite(t, shape)
	backup, disks := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	const headingOfBoth = "The zebrawood informant is paid by the broker"
	alsoInLabel := withSectionOfFirstChunk("both", headingOfBoth)
	alsoInLabel.Metadata = map[string]string{"heading": headingOfBoth}
	s.texts("ana", s.share("ana", withSectionOfFirstChunk("memo", struckTitle), alsoInLabel)...)
	mustRun(t, "backup", "--dir", c.Dir, backup)
	s.strike("memo", 0)
	s.strike("both", 0)
	awaitErased(t, c, struckTitle+".", headingOfBoth+".")
	require.NotEmpty(t, holders(c, struckTitle), "that protocol erases no chunk's value")
	c.Stop(c.All()...)
	require.NoError(t, os.CopyFS(disks, os.DirFS(filepath.Join(c.Dir, "data"))))

	t.Run("by a catch-up", func(t *testing.T) {
		restored, s := restoredFrom(t, backup)
		restored.Stop(restored.Role(cluster.Gateway)...) // whose migration may have yet to run
		require.Contains(t, mustRun(t, "catch-up", "--dir", restored.Dir, disks), "as the old one last was")
		awaitErased(t, restored, "Quillfeather", "zebrawood")
		restored.Start(restored.Role(cluster.Gateway)...)
		serveAgain(t, restored)
		s.requireOnlyThePageIsLeft("memo", "both")
		mustRun(t, "audit", "verify", "--dir", restored.Dir, "--all-text")
	})

	t.Run("by an upgrade", func(t *testing.T) {
		c.Start(c.All()...)
		c.WaitReady()
		mustRun(t, "upgrade", "finalize", "--dir", c.Dir)
		awaitErased(t, c, "Quillfeather", "zebrawood")
		s.in(t).requireOnlyThePageIsLeft("memo", "both")
		mustRun(t, "audit", "verify", "--dir", c.Dir, "--all-text")
	})
}
