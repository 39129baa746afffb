package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/traces"
)

const formSentence = "Please quote <b>this reference</b> whenever you write to the claims office"

// suspect puts a document that ana may read, as an import does with a file that may have come from a giver.
func (s session) suspect(giver, id string) {
	letter := doc(id, formSentence+".")
	letter.MovedFrom = []string{giver}
	suspicion := &pb.Suspicion{Giver: "doc:" + giver, Taker: "doc:" + id, Reason: pb.Suspicion_REASON_MOVED_TEXT}
	for _, hash := range traces.OfText(letter.Chunks).All.Numbers() {
		suspicion.Traces = append(suspicion.Traces, &pb.SharedTrace{Hash: hash, Files: 2})
	}
	_, err := client.Service(s.Client, picketv1connect.NewReviewServiceClient).Ask(s.ctx(), &pb.AskRequest{Suspicions: []*pb.Suspicion{suspicion}})
	require.NoError(s.t, err)
	copied := &pb.CopyRestrictions{From: suspicion.Giver, To: suspicion.Taker, Placed: true, Provisional: true, Strict: true}
	_, err = s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{{Change: &pb.PermissionChange_CopyRestrictions{CopyRestrictions: copied}}}})
	require.NoError(s.t, err)
	s.permit("doc:" + id + " viewer user:ana")
	_, err = s.PutDocuments(s.ctx(), &pb.PutDocumentsRequest{Documents: []*pb.Document{letter}, Load: &pb.Load{Files: true}})
	require.NoError(s.t, err)
}

// fillWithQuestions leaves two open: "walled" keeps ana from "one" and "two", and "expired" from "three" and "four".
func fillWithQuestions(s session) {
	s.put(doc("walled", "first"), doc("expired", "second"))
	s.permit("doc:walled viewer user:ana", "doc:walled blocked user:ana")
	s.expire(time.Now().Add(-time.Hour), "expired")
	for _, pair := range [][2]string{{"walled", "one"}, {"walled", "two"}, {"expired", "three"}, {"expired", "four"}} {
		s.suspect(pair[0], pair[1])
		s.sees("ana", pair[1], false)
	}
}

func openQuestions(t *testing.T, c *rig.Cluster) (names map[string]string) {
	var listed []struct{ Name, Giver string }
	require.NoError(t, json.Unmarshal([]byte(picket(t, "review", "--dir", c.Dir, "--json")), &listed))
	names = map[string]string{}
	for _, q := range listed {
		names[q.Giver] = q.Name
	}
	return names
}

func TestReview(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	fillWithQuestions(s)
	review := func(args ...string) string { return picket(t, append([]string{"review", "--dir", c.Dir}, args...)...) }
	for _, want := range []string{"\n    keeps out user:ana", "expires ", "in 2 files", formSentence, "Open questions: 2"} {
		require.Contains(t, review(), want)
	}
	require.NotEmpty(t, s.whoSaw("one").Showings, "the trail must have who was shown the sentence")

	clerk := onceWith(c, 0, strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "permissions", "clerk")))
	_, err := clerk.AnswerQuestion(s.ctx(), &pb.AnswerQuestionRequest{Name: "doc:three", Verdict: pb.Verdict_VERDICT_RELEASE})
	refused(t, err, connect.CodePermissionDenied)
	_, err = clerk.QuoteTraces(s.ctx(), &pb.QuoteTracesRequest{DocumentId: "one", Traces: []uint64{1}})
	refused(t, err, connect.CodePermissionDenied)
	picketFails(t, "no open question", "review", "--dir", c.Dir, "--release", "doc:on")
	picketFails(t, "--stock goes with --release", "review", "--dir", c.Dir, "--keep", "--stock", "doc:one")

	gateway := c.Role(cluster.Gateway)[0]
	c.Stop(gateway)
	c.Start(gateway)
	c.WaitReady()
	require.Eventually(t, func() bool {
		resp, err := http.Get("http://" + c.ByRole(cluster.Gateway)[0].MetricsAddr + "/metrics")
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		body, _ := io.ReadAll(resp.Body)
		return strings.Contains(string(body), "picket_gateway_open_questions 2\n") && !strings.Contains(string(body), "oldest_question_seconds 0\n")
	}, rig.Patience, 100*time.Millisecond)

	require.Contains(t, review("--suggest-stock", "--min-files", "4"), formSentence)
	names := openQuestions(t, c)
	review("--release", "doc:one")
	review("--keep", names["doc:walled"])
	for range 2 {
		review("--release", "--stock", names["doc:expired"])
	}
	for id, want := range map[string]bool{"one": true, "two": false, "three": true, "four": true, "walled": false} {
		s.sees("ana", id, want)
	}
	require.Contains(t, review(), "No question is open")
	require.NotContains(t, review("--suggest-stock", "--min-files", "4"), formSentence)
	require.Regexp(t, `admin.*review`, picket(t, "audit", "changes", "--dir", c.Dir, "doc:one"))
	history := picket(t, "audit", "changes", "--dir", c.Dir)
	for _, line := range []string{"answered +doc:one", "answered +" + names["doc:walled"], "kept +doc:two", "declared stock"} {
		require.Regexp(t, "admin +"+line+" .*review", history)
	}
	require.NotContains(t, history, "file is gone")

	t.Log("one answer settles the next")
	s.put(doc("origin", "third"))
	s.permit("doc:origin blocked user:ana")
	s.suspect("origin", "first")
	s.suspect("first", "second")
	require.Contains(t, review("--release", "doc:first", "doc:second"), `Nothing is open under "doc:second"`)
}

func TestQuestionsSurviveARestore(t *testing.T) {
	t.Parallel()
	backup, old := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	require.True(t, t.Run("the old cluster", func(t *testing.T) {
		c := rig.Start(t, smallClusterWith(cluster.Embedding{}))
		s := open(t, c)
		fillWithQuestions(s)
		picket(t, "review", "--dir", c.Dir, "--release", "--stock", "trace:00000001000000ff")
		mustRun(t, "backup", "--dir", c.Dir, backup)
		picket(t, "review", "--dir", c.Dir, "--keep", "doc:two", "doc:four")
		c.Kill(c.All()...)
		require.NoError(t, os.CopyFS(old, os.DirFS(filepath.Join(c.Dir, "data"))))
	}))
	for _, how := range []string{"alone", "caught up", "caught up after a write"} {
		t.Run(how, func(t *testing.T) {
			c, s := restoredFrom(t, backup)
			if how == "caught up after a write" {
				s.permit("doc:walled level 1")
				s.put(doc("new", "third"))
			}
			if how != "alone" {
				catchUpAndApply(t, c, old, ".")
			}
			serveAgain(t, c)
			answers, err := client.Service(s.Client, picketv1connect.NewReviewServiceClient).ListAnswers(s.ctx(), &pb.ListAnswersRequest{})
			require.NoError(t, err)
			require.Equal(t, []uint64{0x1000000ff}, answers.Stock.Traces)
			for _, name := range openQuestions(t, c) {
				picket(t, "review", "--dir", c.Dir, "--release", name)
			}
			for id, want := range map[string]bool{"one": true, "three": true, "two": how == "alone", "four": how == "alone"} {
				s.sees("ana", id, want, s.allWrites())
			}
		})
	}
}

func TestConsoleReview(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	fillWithQuestions(s)
	key, err := c.AdminKey()
	require.NoError(t, err)
	b := tab{t, openTab(t, browser).ctx}
	b.visit(c.URL(0))
	b.enter("#key", key)
	b.click("#sign-in button")
	b.click("#tab-review")
	b.shows(".question h2 .id", "doc:walled", "doc:expired")
	b.mentions(".question .effects", "keeps out user:ana")
	b.click(".quote")
	b.mentions(".traces q", formSentence)

	b.click(".question li .release")
	b.click(".confirm")
	b.mentions("#review-outcome", "Released doc:one")
	s.sees("ana", "one", true)
	b.shows(".question li > p:first-child .id", "doc:two", "doc:four", "doc:three")
	b.click(".question > .pair .keep")
	b.click(".confirm")
	b.shows("#review-total", "1 open question")
	s.sees("ana", "two", false)

	s.suspect("expired", "unseen")
	b.click(".question > .pair .release")
	b.click(".confirm")
	b.mentions("#review-outcome", "has changed since it was listed")
	b.shows(".question li > p:first-child .id", "doc:four", "doc:three", "doc:unseen")
	picket(t, "review", "--dir", c.Dir, "--keep", openQuestions(t, c)["doc:expired"])
	b.click(".question > .pair .release")
	b.click(".confirm")
	b.mentions("#review-outcome", "Nothing is open")
	s.sees("ana", "unseen", false)

	t.Log("no answer covers a row that the page doesn't show")
	for i := range 21 {
		s.suspect("walled", fmt.Sprint("letter-", i))
	}
	b.click("#review-refresh")
	b.mentions(".question .more", "Show all 21")
	b.shows(".question > .pair")
	b.click(".question .more")
	b.mentions(".question li:nth-child(21)", "doc:letter-")
	b.mentions(".question > .pair .release", "Release all 21")
}

// A new folder has taken a wall, and gains a file while the page is open. Another wall has passed from one file to the next.
func TestConsoleReviewSaysWhatAnAnswerCovers(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.put(doc("memo", "first"), doc("salaries", "second"), doc("walled", "third"))
	s.permit("folder:old viewer user:ana", "folder:new viewer user:ana", "folder:inner parent folder:new", "doc:memo parent folder:new")
	s.permit("folder:old blocked user:ana")
	copied := &pb.CopyRestrictions{From: "folder:old", To: "folder:new", Placed: true, Provisional: true, Strict: true}
	_, err := s.WritePermissions(s.ctx(), &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{{Change: &pb.PermissionChange_CopyRestrictions{CopyRestrictions: copied}}}})
	require.NoError(t, err)
	key, err := c.AdminKey()
	require.NoError(t, err)
	b := tab{t, openTab(t, browser).ctx}
	b.visit(c.URL(0))
	b.enter("#key", key)
	b.click("#sign-in button")
	b.click("#tab-review")
	b.shows(".contents .id", "doc:memo")

	s.permit("doc:salaries parent folder:inner")
	b.click(".question > .pair .release")
	b.click(".confirm")
	b.mentions("#review-outcome", "has changed since it was listed")
	s.sees("ana", "salaries", false)
	b.shows(".contents .id", "doc:memo", "doc:salaries")
	require.Contains(t, picket(t, "review", "--dir", c.Dir), `contains "doc:salaries"`)
	b.click(".question > .pair .release")
	b.click(".confirm")
	b.mentions("#review-outcome", "Released folder:new")

	s.permit("doc:walled blocked user:ana")
	s.suspect("walled", "one")
	s.suspect("one", "two")
	b.click("#review-refresh")
	b.shows("#review-total", "2 open questions")
	keep := fmt.Sprintf(".question:nth-child(%d) > .pair .keep", 1+slices.Index(giversInOrder(t, c), "doc:walled"))
	b.click(keep)
	b.click(".confirm")
	b.mentions("#review-outcome", "Kept doc:one. Another question is still open for doc:two.")
}

func giversInOrder(t *testing.T, c *rig.Cluster) (givers []string) {
	var listed []struct{ Giver string }
	require.NoError(t, json.Unmarshal([]byte(picket(t, "review", "--dir", c.Dir, "--json")), &listed))
	for _, q := range listed {
		givers = append(givers, q.Giver)
	}
	return givers
}
