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

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func loadTexts(t *testing.T, c *rig.Cluster, shelf string, texts map[string]string) {
	writeAnew(t, shelf, texts, "")
	mustRun(t, "import", "--dir", c.Dir, "--folders", "--moved", "--as-of", "now", shelf)
}

// writeAnew makes a folder again, with an ending after each text.
func writeAnew(t *testing.T, shelf string, texts map[string]string, ending string) {
	require.NoError(t, os.RemoveAll(shelf))
	require.NoError(t, os.MkdirAll(shelf, 0o700))
	for name, text := range texts {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(shelf, name)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(shelf, name), []byte(text+ending), 0o600))
	}
}

// releaseNeighbours releases the documents with a word in their ids that promise 9 has closed, since they were new
// beside a restricted file that vanished.
func (s session) releaseNeighbours(word string) {
	review := client.Service(s.Client, picketv1connect.NewReviewServiceClient)
	listed, err := review.ListQuestions(s.ctx(), &pb.ListQuestionsRequest{})
	require.NoError(s.t, err)
	for _, q := range listed.GetQuestions() {
		for _, item := range q.GetHeld() {
			if strings.Contains(item.GetObject(), word) && item.GetSuspicion().GetReason() == pb.Suspicion_REASON_MISSING_FILE {
				release := &pb.AnswerQuestionRequest{Name: q.GetName(), Holder: item.GetObject(), Verdict: pb.Verdict_VERDICT_RELEASE}
				require.NoError(s.t, errorOf(review.AnswerQuestion(s.ctx(), release)))
			}
		}
	}
}

// Each file has one mix of a fate and a restriction in the old cluster, and a fate in the new one.
func TestALateCatchUpFollowsOrNamesSplitsCopiesAndMerges(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(3, 4))
	section := func() string { return "# Part\n\n" + randomParagraph(r) + "\n\n" }
	backedUp, lost, present := map[string]string{}, map[string]string{}, map[string]string{}
	acts, firsts := map[string]string{}, map[string]string{}
	for _, there := range []string{"stays", "renamed", "rolled"} {
		for _, act := range []string{"retract", "expire", "wall", "hold", "none"} {
			for _, here := range []string{"split", "copied", "merged", "moved"} {
				stem, first, second := there+"-"+act+"-"+here, section(), section()
				name := stem + ".md"
				firsts[stem] = strings.TrimSpace(strings.TrimPrefix(first, "# Part"))
				if backedUp[name] = first + second; there == "rolled" {
					lost[name] = section()
					present[name] = lost[name]
				}
				if there != "stays" {
					name = stem + "-2.md"
				}
				lost[name], acts["shelf/"+name] = first+second, act
				switch other := stem + "-other.md"; here {
				case "split":
					present[name], present[other] = second, first
				case "copied":
					present[name], present[other] = first+second, first+second
				case "merged":
					for range 10 {
						backedUp[other] += section()
					}
					lost[other], present[other] = backedUp[other], backedUp[other]+first+second
				case "moved":
					present[other] = first + second
				}
			}
		}
	}
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, smallClusterWith(cluster.Embedding{})), filepath.Join(t.TempDir(), "shelf")
		s := open(t, c)
		loadTexts(t, c, shelf, backedUp)
		s.permit("folder:shelf viewer user:ana")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		loadTexts(t, c, shelf, lost)
		for id, act := range acts {
			switch act {
			case "retract":
				s.retract(id)
			case "expire":
				mustRun(t, "expire", "--dir", c.Dir, "--at", "2020-01-01T00:00:00Z", id)
			case "wall":
				s.permit("doc:" + id + " blocked user:ana")
			case "hold":
				mustRun(t, "hold", "--dir", c.Dir, id, "--reason", "matter 1")
			}
		}
		c.WaitReady()
		retire(t, c, old)
	}))

	for _, importsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("imports first: ", importsFirst), func(t *testing.T) {
			c, s := restoredFrom(t, backup)
			shelf := filepath.Join(t.TempDir(), "shelf")
			if serveAgain(t, c); importsFirst {
				loadTexts(t, c, shelf, present)
			}
			_, left := catchUpAndApply(t, c, old, ".")
			require.True(t, importsFirst || left == "", left)
			loadTexts(t, c, shelf, present)
			s.releaseNeighbours("-none-")
			loadTexts(t, c, shelf, present)
			held := map[string]bool{}
			for _, hold := range holdsOf(s) {
				held[hold.GetDocumentId()] = true
			}
			for stem, first := range firsts {
				id, mix := "shelf/"+stem+"-other.md", strings.Split(stem, "-")
				switch isServed := strings.Contains(s.get("ana", id).String(), first); {
				case mix[1] == "none":
					assert.True(t, isServed, id)
				case mix[1] == "hold":
					closedOrNamed(t, !held[id], left, "shelf/"+stem)
				case mix[1] != "wall" || mix[2] != "copied": // a copy gets no walls
					closedOrNamed(t, isServed, left, "shelf/"+stem)
				}
			}
		})
	}
}

func TestACopyOfAHeldFileThatACatchUpWithdrewIsHeld(t *testing.T) {
	t.Parallel()
	backup, old, r := filepath.Join(t.TempDir(), "backup"), t.TempDir(), rand.New(rand.NewPCG(5, 6))
	text := randomParagraph(r) + " " + randomParagraph(r)
	edited := text + "\n\nThe adjuster came on Monday morning.\n"
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c, shelf := rig.Start(t, smallClusterWith(cluster.Embedding{})), filepath.Join(t.TempDir(), "shelf")
		loadTexts(t, c, shelf, map[string]string{"report.md": text})
		mustRun(t, "hold", "--dir", c.Dir, "shelf/report.md", "--reason", "matter 1")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		loadTexts(t, c, shelf, map[string]string{"report.md": edited})
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	mustRun(t, "catch-up", "--dir", c.Dir, old)
	serveAgain(t, c)
	loadTexts(t, c, filepath.Join(t.TempDir(), "shelf"), map[string]string{"report.md": edited, "copy.md": edited})
	var held []string
	for _, hold := range holdsOf(s) {
		held = append(held, hold.GetDocumentId())
	}
	require.ElementsMatch(t, []string{"shelf/report.md", "shelf/copy.md"}, held)
}

func TestALateCatchUpFollowsRenamedLeaversAndKeepsPlacements(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	var key string
	users := map[string]string{}
	feed := changes("doc:claim parent folder:legal")
	feed.Source = "dms"
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		key = strings.TrimSpace(mustRun(t, "key", "create", "--dir", c.Dir, "--scope", "permissions,lift", "directory"))
		p := provisioner{s, c.URL(0) + "/scim/v2", key}
		for _, name := range []string{"kim", "lee", "max", "ned"} {
			users[name] = p.user(name)
		}
		hr := p.group("hr", users["kim"], users["lee"], users["max"], users["ned"])
		s.share("ana", doc("payroll", "salaries"), doc("claim", "liability"))
		s.permit("doc:payroll viewer group:hr", "folder:legal viewer user:bo", "folder:open viewer user:cy")
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), feed)))
		mustRun(t, "backup", "--dir", c.Dir, backup)
		p.patch("/Users/"+users["kim"], `{"op": "Replace", "path": "active", "value": false}`)
		p.patch("/Groups/"+hr, `{"op": "Remove", "path": "members", "value": %s}`, listOf(users["lee"]))
		p.call(204, "DELETE", "/Users/"+users["max"], "")
		feed = changes("doc:claim parent folder:open")
		feed.Source = "dms"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), feed)))
		c.WaitReady()
		retire(t, c, old)
	}))
	c, s := restoredFrom(t, backup)
	serveAgain(t, c)
	p := provisioner{s, c.URL(0) + "/scim/v2", key}
	for name, id := range users {
		p.patch("/Users/"+id, `{"op": "Replace", "path": "userName", "value": %q}`, name+".b")
	}
	s.permit("doc:claim parent folder:legal")
	_, left := catchUpAndApply(t, c, old, ".")
	for _, name := range []string{"kim", "lee", "max"} {
		closedOrNamed(t, len(p.reads(name+".b", "payroll")) > 0, left, "user:"+name)
	}
	require.NotEmpty(t, p.reads("ned.b", "payroll"))
	require.NoError(t, errorOf(s.WritePermissions(s.ctx(), feed)))
	require.NotEmpty(t, p.reads("ana", "claim"))
	s.permit("folder:legal blocked user:ana")
	require.Empty(t, p.reads("ana", "claim"), "the claim has left the folder that a person put it in")
	s.permit("doc:claim parent folder:legal")
	mustRun(t, "catch-up", "--dir", c.Dir, old)
	require.NotEmpty(t, p.reads("bo", "claim"))
}
