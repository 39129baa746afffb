package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// paragraphsOn returns text that has no word in common with that on any other subject.
func paragraphsOn(subject string, n int) string {
	var text strings.Builder
	for i := range 3 * n {
		for word := range 9 {
			fmt.Fprintf(&text, " %s%c%c%c", subject, 'a'+i/26, 'a'+i%26, 'a'+word)
		}
		if text.WriteString(". The"); i%3 == 2 {
			text.WriteString(" end.\n\n")
		}
	}
	return text.String()
}

// startNightly returns a cluster that keeps every version, and a function that writes or removes some files of a folder and imports it.
func startNightly(t *testing.T) (*rig.Cluster, session, func(files map[string]string, flags ...string)) {
	return startNightlyKeeping(t, time.Hour)
}

func startNightlyKeeping(t *testing.T, keep time.Duration) (*rig.Cluster, session, func(files map[string]string, flags ...string)) {
	settings := cluster.Settings{KeepSuperseded: keep}
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}})
	dir := filepath.Join(t.TempDir(), "share")
	require.NoError(t, os.Mkdir(dir, 0o700))
	return c, s, func(files map[string]string, flags ...string) {
		for name, text := range files {
			if text == "" {
				require.NoError(t, os.Remove(filepath.Join(dir, name)))
			} else {
				require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
			}
		}
		mustRun(t, append([]string{"import", "--dir", c.Dir, dir}, flags...)...)
	}
}

func TestAnActOnAFileReachesItsTextAndNoOther(t *testing.T) {
	c, s, night := startNightly(t)
	rest, part, note := paragraphsOn("rest", 10), paragraphsOn("part", 1), paragraphsOn("note", 1)
	one, two, year := paragraphsOn("one", 20), paragraphsOn("two", 20), paragraphsOn("year", 4)
	night(map[string]string{"split.md": rest + part, "note.md": note, "one.md": one, "two.md": two, "current.md": year})
	year += paragraphsOn("more", 1)
	night(map[string]string{"split.md": "", "rest.md": rest, "one.md": one + part, "two.md": two + note, "current.md": year})
	night(map[string]string{"note.md": "", "current.md": "", "2026.md": year})
	night(map[string]string{"current.md": paragraphsOn("new", 4)})

	t.Log("a paused shard costs no host its own text")
	c.Pause("index-0-0")
	_, err := once(c, 0).RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "share/note.md"}}})
	c.Resume("index-0-0")
	refused(t, err, connect.CodeUnavailable, "share/two.md")

	t.Log("a retraction of an old id reaches the parts that other files have taken")
	mustRun(t, "retract", "--dir", c.Dir, "share/split.md", "share/note.md")
	night(nil)
	s.permit("doc:share/one.md viewer user:ana", "doc:share/two.md viewer user:ana")
	for host, gone := range map[string]string{"one": "partaaa", "two": "noteaaa"} {
		text := s.get("ana", "share/"+host+".md").String()
		require.Contains(t, text, host+"aaa")
		require.NotContains(t, text, gone)
	}
	for _, id := range []string{"share/split.md", "share/note.md"} {
		_, err := retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id})
		require.ErrorContains(t, err, "only inferred")
	}

	t.Log("a purge leaves the past of the file that had its id")
	_, err = retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "share/current.md"})
	require.NoError(t, err)
	require.Contains(t, keptText(t, c, "share/current.md", "1"), "yearaaa")
}

func TestARetractionNamesWhatAGuessClosesAndThatCanBeLifted(t *testing.T) {
	c, s, night := startNightly(t)
	rest, part, own := paragraphsOn("rest", 10), paragraphsOn("part", 1), paragraphsOn("own", 1)
	host, third := paragraphsOn("host", 20), paragraphsOn("third", 20)
	night(map[string]string{"a.md": rest + part, "host.md": host + own, "third.md": third})
	night(map[string]string{"a.md": rest, "host.md": host + own + part})
	night(map[string]string{"a.md": "", "b.md": rest, "host.md": host + part, "third.md": third + own})
	s.permit("doc:share/host.md viewer user:ana", "doc:share/third.md viewer user:ana")

	resp, err := once(c, 0).RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "share/a.md"}}})
	require.NoError(t, err)
	require.Equal(t, []string{"share/b.md", "share/host.md"}, resp.GetOtherDocuments())
	require.NotContains(t, s.get("ana", "share/host.md").String(), "partaaa")
	require.Contains(t, s.get("ana", "share/third.md").String(), "ownaaa", "which never was the file's")

	night(nil, "--reinstate")
	require.Contains(t, s.get("ana", "share/host.md").String(), "partaaa")
	require.Contains(t, keptText(t, c, "share/host.md", "1"), "hostaaa")
}

func TestAnOldIdIsNotCalledUnpurged(t *testing.T) {
	c, _, night := startNightly(t)
	text := paragraphsOn("quill", 4)
	night(map[string]string{"old.md": text, "other.md": paragraphsOn("other", 4)})
	night(map[string]string{"old.md": "", "new.md": text})
	picketFails(t, "has not been purged", "purge", "--dir", c.Dir, "share/old.md", "--receipt")
	mustRun(t, "purge", "--dir", c.Dir, "share/new.md")
	picketFails(t, "was purged along with another", "purge", "--dir", c.Dir, "share/old.md", "--receipt")
}

func TestAStockSentenceCostsALetterNothingUnasked(t *testing.T) {
	c, s, night := startNightly(t)
	const stock = "4.2 Please quote your policy number whenever you write to us about a claim.\n\n"
	archer := "Mr Archer's cellar was flooded on the second of March, for the third time in as many years and to the depth of a yard. "
	night(map[string]string{"quill.md": paragraphsOn("quill", 4) + stock, "archer.md": paragraphsOn("archer", 4)})
	night(map[string]string{"quill.md": "", "archer.md": paragraphsOn("archer", 4) + archer + stock})
	s.permit("doc:share/archer.md viewer user:ana")

	_, err := once(c, 0).RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "share/quill.md"}}})
	refused(t, err, connect.CodeFailedPrecondition, "share/archer.md")
	require.NotContains(t, mustRun(t, "retract", "--dir", c.Dir, "share/quill.md", "--spare", "share/archer.md"), "archer")
	_, err = retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "share/quill.md"})
	refused(t, err, connect.CodeFailedPrecondition, "share/archer.md")
	receipt, err := retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "share/quill.md", Spare: []string{"share/archer.md"}})
	require.NoError(t, err)
	require.Empty(t, receipt.GetOtherDocuments())
	night(nil)
	require.Contains(t, s.get("ana", "share/archer.md").String(), "cellar")

	require.Contains(t, mustRun(t, "retract", "--dir", c.Dir, "share/quill.md", "--also", "share/archer.md"), "share/archer.md")
	require.NotContains(t, s.get("ana", "share/archer.md").String(), "policy number")
}

// A new file with one sentence of a deleted one succeeds it, so a retraction of that one takes all of it, as a question.
func TestAPurgeEndsNoQuestionOfAnInnocentSuccessorUnasked(t *testing.T) {
	c, s, night := startNightlyKeeping(t, 0)
	const stock = "4.2 Please quote your policy number whenever you write to us about a claim.\n\n"
	night(map[string]string{"quill.md": paragraphsOn("quill", 4) + stock, "other.md": paragraphsOn("other", 4)})
	night(map[string]string{"quill.md": "", "archer.md": paragraphsOn("archer", 4) + stock})
	s.permit("doc:share/archer.md viewer user:ana")
	require.Contains(t, mustRun(t, "retract", "--dir", c.Dir, "share/quill.md"), "share/archer.md")
	s.sees("ana", "share/archer.md", false)

	picketFails(t, "share/archer.md", "purge", "--dir", c.Dir, "share/quill.md")
	mustRun(t, "purge", "--dir", c.Dir, "share/quill.md", "--spare", "share/archer.md")
	night(nil)
	s.sees("ana", "share/archer.md", false)
	mustRun(t, "review", "--dir", c.Dir, "--release", "doc:share/archer.md")
	night(nil)
	require.Contains(t, s.get("ana", "share/archer.md").String(), "archeraaa")
}
