package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// In a rolling upgrade the gateway and the commands are new, and the stores are not yet. A leader of the last release
// refuses a command with a field that it doesn't know, and a follower stops at it.
func TestTheLastReleasesStoresKnowEveryFieldUntilTheUpgradeIsFinalized(t *testing.T) {
	t.Parallel()
	c := rig.Start(t, rig.Options{Options: releaseShape, Binary: rig.BinaryOfLastFields(t)})
	c.Stop("gateway-0", "index-0-0")
	for _, name := range []string{"gateway-0", "index-0-0"} {
		c.StartBinary(rig.Binary(t), name)
	}
	c.WaitReady()
	s := open(t, c)
	run := func(args ...string) { mustRun(t, append(args, "--dir", c.Dir)...) }

	rows := filepath.Join(t.TempDir(), "rows.csv")
	sync := func(more string, flags ...string) {
		text := "object,relation,subject\nfolder:shelf/job,viewer,user:ana\nfolder:shelf/open,viewer,user:bo\n" + more
		require.NoError(t, os.WriteFile(rows, []byte(text), 0o600))
		run(append([]string{"sync", rows}, flags...)...)
	}
	sync("folder:shelf/job,viewer,user:bo\nfolder:shelf/job,viewer,user:cy\n")
	run("revoke", "folder:shelf/job", "viewer", "user:bo")
	sync("folder:shelf/job,viewer,user:cy\n", "--complete")

	const plan, note = "The reserve for the flood is nine hundred thousand.", "The car park is closed for the whole of August."
	shelf := filepath.Join(t.TempDir(), "shelf")
	loadTexts(t, c, shelf, map[string]string{"job/plan.md": plan, "job/note.md": note})
	s.permit("doc:shelf/job/plan.md blocked user:cy")
	loadTexts(t, c, shelf, map[string]string{"open/plan.md": plan, "job/note.md": note})

	s.share("ana", doc("memo", "A clause that is struck out.", "A clause that stays."), doc("draft", "A draft."))
	run("retract", "memo", "--version", "1", "--chunks", "0")
	run("expire", "memo", "--at", "2200-01-01T00:00:00Z")
	run("hold", "draft", "--reason", "matter")
	run("hold", "draft", "--release")
	run("purge", "draft")
	s.retract("memo")
	run("backup", filepath.Join(t.TempDir(), "backup"))

	require.Equal(t, []string{note}, s.texts("ana"))
	require.Empty(t, s.texts("bo"))
	require.NotContains(t, c.Log("gateway-0")+c.Log("index-0-0"), "unknown field")
}
