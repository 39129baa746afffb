package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnOldIDThatIsPutAgainAfterARestoreKeepsItsNewIDsRestrictions(t *testing.T) {
	t.Parallel()
	feed := func(suffix string, move func(id string) string) []string {
		var lines []byte
		rows := []byte("object,relation,subject\n")
		for _, id := range []string{"wall", "level", "expiry", "folder", "none"} {
			lines = fmt.Appendf(lines, `{"id":%q,"chunks":[{"text":%q}]%s}`+"\n", id+suffix, id, move(id))
			rows = fmt.Appendf(rows, "doc:%s,parent,folder:claims\n", id+suffix)
		}
		files := []string{filepath.Join(t.TempDir(), "feed.jsonl"), filepath.Join(t.TempDir(), "rows.csv")}
		require.NoError(t, os.WriteFile(files[0], lines, 0o600))
		require.NoError(t, os.WriteFile(files[1], rows, 0o600))
		return append([]string{"import", "--source", "claims"}, files...)
	}
	a := newArchive(t)
	old, s := startSmallSite(t)
	monday := feed("", func(string) string { return "" })
	mustRun(t, append(monday, "--dir", old.Dir)...)
	s.permit("folder:claims viewer user:ana", "folder:claims viewer user:bo", "folder:board viewer user:cy")
	mustRun(t, a.start(old)...)
	to := time.Now().UTC().Format(time.RFC3339Nano)
	tuesday := feed("-new", func(id string) string { return fmt.Sprintf(`,"moved_from":[%q],"moved_at":%q`, id, to) })
	mustRun(t, append(tuesday, "--dir", old.Dir)...)
	s.permit("doc:wall-new blocked user:ana", "doc:level-new level 2", "doc:folder-new parent folder:board")
	mustRun(t, "expire", "--dir", old.Dir, "expiry-new", "--at", "2020-01-01T00:00:00Z")
	awaitArchive(t, old)
	old.Kill(old.All()...)

	c, s := startSmallSite(t)
	mustRun(t, a.restore(c, "--to", to)...)
	serveAgain(t, c)
	mustRun(t, append(monday, "--dir", c.Dir)...)
	assert.ElementsMatch(t, []string{"none"}, s.texts("ana"))
	assert.ElementsMatch(t, []string{"none", "wall"}, s.texts("bo"))
	mustRun(t, "review", "--dir", c.Dir, "--release", "doc:folder")
	assert.ElementsMatch(t, []string{"none", "folder"}, s.texts("ana"))
}
