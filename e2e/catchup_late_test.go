package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// A lateFile is one file of a history, with a ledger of what has been done to it.
type lateFile struct {
	name             string
	paragraphs       []string
	isClosed, isHeld bool
	hasLostFirst     bool
}

func randomParagraph(r *rand.Rand) string {
	var sentences []string
	for range 4 {
		var words []string
		for range 7 {
			words = append(words, fmt.Sprintf("%c%c%c%cn", "bdfgklmp"[r.IntN(8)], "aeiou"[r.IntN(5)], "rstvz"[r.IntN(5)], "aeiou"[r.IntN(5)]))
		}
		sentences = append(sentences, "The "+strings.Join(words, " ")+".")
	}
	return strings.Join(sentences, " ")
}

func loadLate(t *testing.T, c *rig.Cluster, shelf string, files []lateFile) {
	texts := map[string]string{}
	for _, f := range files {
		texts[f.name] = "# One\n\n" + f.paragraphs[0] + "\n\n# Two\n\n" + strings.Join(f.paragraphs[1:], " ")
	}
	require.NoError(t, os.RemoveAll(shelf))
	require.NoError(t, os.MkdirAll(shelf, 0o700))
	for name, text := range texts {
		require.NoError(t, os.WriteFile(filepath.Join(shelf, name), []byte(text+"\n"), 0o600))
	}
	mustRun(t, "import", "--dir", c.Dir, "--folders", "--moved", "--as-of", "now", shelf)
}

// Each file gets its own seeded history of edits, renames and restrictions, in the old cluster and then in the new one.
func TestCatchingUpBeforeOrAfterAnImportClosesOrNamesTheSame(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(1, 2))
	files := make([]lateFile, 48)
	for i := range files {
		files[i] = lateFile{name: fmt.Sprint(i, ".md"), paragraphs: []string{randomParagraph(r), randomParagraph(r), randomParagraph(r)}}
	}
	reshape := func(step string) {
		for i := range files {
			if r.IntN(2) == 0 {
				files[i].name = fmt.Sprint(i, step, ".md")
			}
			if r.IntN(4) == 0 {
				files[i].paragraphs = append(slices.Clone(files[i].paragraphs), strings.SplitAfter(randomParagraph(r), ".")[0])
			}
		}
	}
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, smallClusterWith(cluster.Embedding{})), filepath.Join(t.TempDir(), "shelf")
		s := open(t, c)
		loadLate(t, c, shelf, files)
		s.permit("folder:shelf viewer user:ana")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		reshape("a")
		loadLate(t, c, shelf, files)
		for i := range files {
			f, id := &files[i], "shelf/"+files[i].name
			switch r.IntN(6) {
			case 0:
				s.retract(id)
				f.isClosed = true
			case 1:
				version := fmt.Sprint(s.get("ana", id).GetVersion())
				mustRun(t, "retract", "--dir", c.Dir, id, "--version", version, "--chunks", "0")
				f.hasLostFirst = true
			case 2:
				mustRun(t, "expire", "--dir", c.Dir, "--at", "2020-01-01T00:00:00Z", id)
				f.isClosed = true
			case 3:
				mustRun(t, "hold", "--dir", c.Dir, id, "--reason", "matter 1")
				f.isHeld = true
			case 4:
				s.permit("doc:" + id + " blocked user:ana")
				f.isClosed = true
			}
		}
		c.WaitReady()
		retire(t, c, old)
	}))
	reshape("b")

	for _, importsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("imports first: ", importsFirst), func(t *testing.T) {
			c, s := restoredFrom(t, backup)
			shelf := filepath.Join(t.TempDir(), "shelf")
			if serveAgain(t, c); importsFirst {
				loadLate(t, c, shelf, files)
			}
			_, left := catchUpAndApply(t, c, old, ".")
			require.True(t, importsFirst || left == "", left)
			requireClosed := func() (served string) {
				for _, f := range files {
					for _, chunk := range s.get("ana", "shelf/"+f.name).GetDocument().GetChunks() {
						closedOrNamed(t, f.isClosed || f.hasLostFirst && strings.Contains(chunk.GetText(), f.paragraphs[0]), left, "shelf/"+f.name)
						served += chunk.GetText()
					}
				}
				return served
			}
			requireClosed()
			loadLate(t, c, shelf, files)
			served, held := requireClosed(), map[string]bool{}
			for _, hold := range holdsOf(s) {
				held[strings.TrimPrefix(hold.GetDocumentId(), "shelf/")] = true
			}
			for _, f := range files {
				assert.True(t, f.isClosed || strings.Contains(served, f.paragraphs[1]), "%+v", f)
				assert.True(t, f.isHeld || !held[f.name], "%+v", f)
				closedOrNamed(t, f.isHeld && !held[f.name], left, "shelf/"+f.name)
			}
		})
	}
}

func TestALateCatchUpKeepsOrNamesEveryWrite(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	keeping := smallClusterWith(cluster.Embedding{})
	keeping.Settings.KeepSuperseded = 720 * time.Hour
	correction := func(id string) *pb.Document {
		return with(doc(id, "corrected "+id), func(d *pb.Document) { d.Reinstate = true })
	}
	var key, leaver string
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, keeping)
		s := open(t, c)
		for _, id := range []string{"here", "there", "unaware", "renewed", "purged", "held", "freed", "edited"} {
			s.share("ana", doc(id, "first "+id, "more "+id))
		}
		s.retract("there")
		mustRun(t, "expire", "--dir", c.Dir, "--at", "2020-01-01T00:00:00Z", "renewed")
		mustRun(t, "hold", "--dir", c.Dir, "freed", "--reason", "matter 2")
		key = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
		mustRun(t, "backup", "--dir", c.Dir, backup)

		s.retract("here", "unaware")
		s.put(correction("there"), doc("purged", "second purged"), doc("edited", "second edited"))
		s.put(doc("purged", "third purged"))
		mustRun(t, "retract", "--dir", c.Dir, "renewed", "--version", "1", "--chunks", "0")
		mustRun(t, "hold", "--dir", c.Dir, "held", "--reason", "matter 1")
		mustRun(t, "hold", "--dir", c.Dir, "freed", "--release")
		renamed := &pb.PermissionChange_CopyRestrictions{CopyRestrictions: &pb.CopyRestrictions{From: "doc:here", To: "doc:renewed", Vacated: true}}
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{{Change: renamed}}})))
		leaver = provisioner{s, c.URL(0) + "/scim/v2", key}.user("kim")
		c.WaitReady()
		retire(t, c, old)
	}))
	t.Run("into a cluster that keeps less", func(t *testing.T) {
		picketFails(t, "--keep-superseded", "restore", "--dir", rig.Start(t, smallClusterWith(cluster.Embedding{})).Dir, backup)
	})

	c := rig.Start(t, keeping)
	s := open(t, c)
	mustRun(t, "restore", "--dir", c.Dir, backup)
	s.retract("here", "there")
	s.put(correction("here"), doc("unaware", "second unaware"))
	s.permit("doc:here viewer user:kim", "doc:there viewer user:lee", "-doc:here viewer user:lee")
	require.NoError(t, errorOf(s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{"renewed"}, NeverExpires: true})))
	mustRun(t, "hold", "--dir", c.Dir, "freed", "--reason", "matter 2")
	mustRun(t, "hold", "--dir", c.Dir, "edited", "--reason", "matter 3")
	catchUpAndApply(t, c, old, "permissions-0")
	serveAgain(t, c)
	mustRun(t, "purge", "--dir", c.Dir, "purged")
	mustRun(t, "purge", "--dir", c.Dir, "held")

	list := filepath.Join(c.Dir, "missing-restrictions.jsonl")
	picketFails(t, `retract "here", which has been put here`, "catch-up", "--dir", c.Dir, old)
	s.sees("ana", "unaware", false)
	lines, err := os.ReadFile(list)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(list, regexp.MustCompile(`.*"document":"here".*\n`).ReplaceAll(lines, nil), 0o600))
	mustRun(t, "catch-up", "--dir", c.Dir, "--apply", list)
	picketFails(t, `version 1 of "held"`, "catch-up", "--dir", c.Dir, old)
	picketFails(t, `put again: "edited", "there"`, "catch-up", "--dir", c.Dir, filepath.Join(old, "index-0-0"))
	require.Equal(t, []string{"corrected here", "first freed", "more freed", "more renewed"}, s.texts("ana"))
	require.Contains(t, keptText(t, c, "edited", "1"), "first edited")
	picketFails(t, "not kept", "audit", "kept", "--dir", c.Dir, "purged", "--version", "2")
	require.NoError(t, errorOf(retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "purged", ReceiptOnly: true})))
	provisioner{s, c.URL(0) + "/scim/v2", key}.patch("/Users/"+leaver, `{"op": "Replace", "path": "active", "value": false}`)
	require.Empty(t, s.texts("kim"))

	t.Run("a hold that is placed again before the release", func(t *testing.T) {
		c := rig.Start(t, keeping)
		mustRun(t, "restore", "--dir", c.Dir, backup)
		mustRun(t, "hold", "--dir", c.Dir, "freed", "--reason", "matter 2")
		catchUpAndApply(t, c, old, ".")
		serveAgain(t, c)
		require.Contains(t, mustRun(t, "audit", "kept", "--dir", c.Dir), "matter 2")
	})
}

func TestALateCatchUpKnowsTheOldClustersFilesWithoutText(t *testing.T) {
	t.Parallel()
	backup, old, f := filepath.Join(t.TempDir(), "backup"), t.TempDir(), newImportedFolder(t, nil)
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		f.c = rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, f.c)
		f.write("readme.md", "opal")
		f.load()
		s.permit("folder:files viewer user:ana", "folder:files viewer user:ben")
		mustRun(t, "backup", "--dir", f.c.Dir, backup)
		f.write("empty.md")
		f.load()
		s.permit("doc:files/empty.md blocked user:ben")
		f.c.WaitReady()
		retire(t, f.c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	s.permit("folder:files viewer user:cy")
	catchUpAndApply(t, c, old, ".")
	f.c = c
	f.move("empty.md", "report.md")
	f.load()
	f.write("report.md", "amber")
	f.load()
	s.sees("ana", "files/report.md", true)
	s.sees("ben", "files/report.md", false)
	s.sees("ben", "files/readme.md", true)
}
