package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/rig"
)

func strikeFirstChunk(id string) *pb.RetractDocumentsRequest {
	return &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: id, Chunks: []uint32{0}, ExpectedVersion: new(uint64(1))}}}
}

func TestReleaseGivesUpNothingThatASilentVoterMayHave(t *testing.T) {
	options := smallest
	options.Replicas = 3
	c, s := start(t, options)
	c.Stop("index-0-2")
	s.share("ana", doc("held", "first"), doc("plain", "plain"))
	s.hold("held", "matter")
	s.put(doc("held", "second"))
	c.Start("index-0-2")
	c.WaitReady()
	rollBack(c, []string{"versions-0"}, func() { s.put(doc("other", "other")) })
	awaitHeld(t, c, 0)
	c.Kill("index-0-0", "index-0-1", "index-0-2")
	for _, name := range []string{"index-0-0", "index-0-2"} {
		c.Wipe(name)
		c.Start(name)
		rig.Eventually(t, "the empty voter answers", func() bool { return c.Status(name) != nil })
	}
	require.Contains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), "Run picket release again")
	c.Start("index-0-1")
	rig.Eventually(t, "the last voter answers", func() bool { return c.Status("index-0-1") != nil })
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	require.Equal(t, "first", s.kept("held", 1))
	require.ElementsMatch(t, []string{"second", "plain"}, s.texts("ana"))
}

func TestReleaseKeepsTheCopyOfAVersionThatCanBePutAgain(t *testing.T) {
	c, s := start(t, smallest)
	first := doc("held", "first")
	first.SourceVersion = new(uint64(1))
	s.put(first)
	s.hold("held", "matter")
	c.Kill("index-0-0")
	c.Wipe("index-0-0")
	c.Start("index-0-0")
	rig.Eventually(t, "status says what to do", func() bool { return strings.Contains(c.Status("index-0-0").GetProblem(), "put those") })
	require.NotContains(t, picket(t, "release", "--accept-gap", "--dir", c.Dir), "kept versions are lost")
	s.put(first)
	c.WaitReady()
	require.Equal(t, "first", s.kept("held", 1))
}

func TestReleaseNamesAllThatItRetracts(t *testing.T) {
	c, s := start(t, quickToErase())
	root := filepath.Join(t.TempDir(), "files")
	require.NoError(t, os.Mkdir(root, 0o700))
	text := "The amber matter concerns a claimant whose amber records were examined by the amber committee.\n"
	require.NoError(t, os.WriteFile(filepath.Join(root, "old.md"), []byte(text), 0o600))
	load := func() { picket(t, "import", "--dir", c.Dir, "--folders", root) }
	load()
	s.put(doc("struck", "a clause", "the rest of it"))
	require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), strikeFirstChunk("struck"))))
	rollBack(c, []string{"versions-0"}, func() {
		picket(t, "purge", "--dir", c.Dir, "files/old.md")
		picket(t, "purge", "--dir", c.Dir, "struck")
	})
	awaitHeld(t, c, 0)
	require.NoError(t, os.Rename(filepath.Join(root, "old.md"), filepath.Join(root, "new.md")))
	load()
	said := picket(t, "release", "--accept-gap", "--dir", c.Dir)
	require.Contains(t, said, `"files/new.md"`)
	require.Contains(t, said, "leave that text out:\n  \"struck\"")
	require.NotContains(t, said, "--reinstate")
}

func TestAHoldRepeatedBeforeTheReleaseKeepsTheWholeCopy(t *testing.T) {
	c, s := start(t, quickToErase())
	s.put(doc("d", "the evidence", "the rest"))
	rollBack(c, []string{"versions-0"}, func() {
		s.hold("d", "matter")
		require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), strikeFirstChunk("d"))))
		s.put(doc("marker", "marker's text"))
		s.retract("marker")
		awaitErased(t, c, "marker's text")
	})
	awaitHeld(t, c, 0)
	s.hold("d", "matter")
	picket(t, "release", "--accept-gap", "--dir", c.Dir)
	c.WaitReady()
	require.Contains(t, s.kept("d", 1), "the evidence")
}
