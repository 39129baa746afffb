package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func feedLine(id, text, from string) string {
	move := ""
	if from != "" {
		move = fmt.Sprintf(`"moved_from": [%q], "moved_at": "2026-01-02", `, from)
	}
	return fmt.Sprintf(`{"id": %q, %s"chunks": [{"text": %q}]}`+"\n", id, move, text)
}

func importFeed(t *testing.T, c *rig.Cluster, lines string) {
	path := filepath.Join(t.TempDir(), "feed.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(lines), 0o600))
	mustRun(t, "import", "--dir", c.Dir, path)
}

// A paragraph moves out of each of some closed files, which raises a question. After the backup, people answer some of those.
// A catch-up must open none of them, and a release of all that is listed must open just those that nobody had closed for good.
func TestACatchUpLeavesEachQuestionAsReleasableAsItWas(t *testing.T) {
	t.Parallel()
	ways := []string{"walled", "levelled", "expired", "retracted"}
	isReleasable := map[string]bool{"open": true, "released": true, "asked later": true, "kept": false, "closed by hand": false}
	shelf, r := filepath.Join(t.TempDir(), "shelf"), rand.New(rand.NewPCG(23, 24))
	before, after := map[string]string{}, map[string]string{}
	each := func(do func(fate, how, id string)) {
		for fate := range isReleasable {
			for _, how := range ways {
				if fate != "asked later" || how != "expired" { // a path that has gone takes no expiry
					do(fate, how, fmt.Sprintf("shelf/%.4s-%s.md", fate, how))
				}
			}
		}
	}
	giverOf := func(id string) string { return strings.Replace(id, "/", "/giver-", 1) }
	moved := map[string]string{}
	readsMoved := func(s session, id string) bool {
		return strings.Contains(s.get("ana", id).String(), moved[id])
	}
	each(func(fate, _, id string) {
		stays, moves, giver := randomParagraph(r)+"\n\n"+randomParagraph(r), randomParagraph(r), filepath.Base(giverOf(id))
		before[giver], after[giver], after[filepath.Base(id)] = stays+"\n\n"+moves, stays, randomParagraph(r)+"\n\n"+moves
		moved[id] = moves[:30]
		if fate == "asked later" { // the file is renamed and edited, and only then is its old path closed
			after[filepath.Base(id)] = before[giver] + "\n\n" + randomParagraph(r)
			delete(after, giver)
		}
	})
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		loadTexts(t, c, shelf, before)
		s.permit("folder:shelf viewer user:ana")
		each(func(fate, how, id string) {
			if fate != "asked later" {
				closings[how](s, giverOf(id))
			}
		})
		loadTexts(t, c, shelf, after)
		mustRun(t, "backup", "--dir", c.Dir, backup)
		each(func(fate, how, id string) {
			switch fate {
			case "released":
				mustRun(t, "review", "--dir", c.Dir, "--release", "doc:"+id)
			case "kept":
				mustRun(t, "review", "--dir", c.Dir, "--keep", "doc:"+id)
			case "closed by hand":
				closings[how](s, id)
			case "asked later":
				closings[how](s, giverOf(id))
			}
		})
		loadTexts(t, c, shelf, after)
		each(func(fate, _, id string) { assert.Equal(t, fate == "released", readsMoved(s, id), id) })
		c.Kill(c.All()...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
	}))
	for _, isWritten := range []bool{false, true} {
		t.Run(fmt.Sprint("after a write: ", isWritten), func(t *testing.T) {
			c, s := restoredFrom(t, backup)
			if isWritten {
				s.permit("doc:other viewer user:ben")
				s.put(doc("other", "other"))
			}
			catchUpAndApply(t, c, old, ".")
			serveAgain(t, c)
			loadTexts(t, c, shelf, after)
			each(func(fate, _, id string) { assert.True(t, fate == "released" || !readsMoved(s, id), id) })
			for _, name := range openQuestions(t, c) {
				mustRun(t, "review", "--dir", c.Dir, "--release", name)
			}
			loadTexts(t, c, shelf, after)
			each(func(fate, _, id string) {
				isPermanent := isWritten && fate == "asked later" // as docs/reference/review.md says
				assert.Equal(t, isReleasable[fate] && !isPermanent, readsMoved(s, id), id)
			})
		})
	}
}

// The merge has taken a reader from the summary. Only the version store survives, so a repeat of the feed does nothing.
func TestACatchUpWithoutPermissionsRepeatsWhatAMergeTookAway(t *testing.T) {
	t.Parallel()
	merge := feedLine("summary", "Facts and advice.", "advice")
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		importFeed(t, c, feedLine("advice", "Advice.", "")+feedLine("summary", "Facts.", ""))
		s.permit("doc:advice viewer user:lee", "doc:summary viewer user:lee", "doc:summary viewer user:ana")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		importFeed(t, c, merge)
		require.Nil(t, s.get("ana", "summary"))
		c.Kill(c.All()...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data", "versions-0"))))
	}))
	c, s := restoredFrom(t, backup)
	picketFails(t, "no replica of the permission store", "catch-up", "--dir", c.Dir, old)
	serveAgain(t, c)
	importFeed(t, c, merge)
	require.NotNil(t, s.get("lee", "summary"))
	require.Nil(t, s.get("ana", "summary"))
}
