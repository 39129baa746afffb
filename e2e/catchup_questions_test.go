package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// feedLine names no move if from is empty.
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

// A feed renames documents, whose old ids are then closed. After the backup, people answer some of those questions.
// A catch-up must open none of them, and a release of all that is listed must open just those that nobody had closed for good.
func TestACatchUpLeavesEachQuestionAsReleasableAsItWas(t *testing.T) {
	t.Parallel()
	closings := map[string]func(s session, id string){
		"wall":       func(s session, id string) { s.permit("doc:" + id + " blocked user:ana") },
		"revocation": func(s session, id string) { s.permit("-doc:" + id + " viewer user:ana") },
		"retraction": func(s session, id string) { s.retract(id) },
		"expiry":     func(s session, id string) { s.expire(time.Unix(1e9, 0), id) },
	}
	isReleasable := map[string]bool{"open": true, "released": true, "asked later": true, "kept": false, "closed by hand": false}
	var before, after string
	each := func(do func(fate, how, id string)) {
		for fate := range isReleasable {
			for how := range closings {
				do(fate, how, fmt.Sprintf("%.4s-%s", fate, how))
			}
		}
	}
	each(func(_, _, id string) {
		before, after = before+feedLine("old-"+id, "Text of "+id, ""), after+feedLine(id, "Text of "+id, "old-"+id)
	})
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		importFeed(t, c, before)
		each(func(_, _, id string) { s.permit("doc:"+id+" viewer user:ana", "doc:old-"+id+" viewer user:ana") })
		importFeed(t, c, after)
		each(func(fate, how, id string) {
			if fate != "asked later" {
				closings[how](s, "old-"+id)
			}
		})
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
				closings[how](s, "old-"+id)
			}
		})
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
			importFeed(t, c, after)
			each(func(fate, _, id string) { require.True(t, fate == "released" || s.get("ana", id) == nil, id) })
			for _, name := range openQuestions(t, c) {
				mustRun(t, "review", "--dir", c.Dir, "--release", name)
			}
			importFeed(t, c, after)
			each(func(fate, how, id string) {
				isPermanent := isWritten && fate == "asked later" // as docs/review.md says
				require.Equal(t, isReleasable[fate] && !isPermanent, s.get("ana", id) != nil, id)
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
