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

func TestAnActOnAFileReachesItsTextAndNoOther(t *testing.T) {
	settings := cluster.Settings{KeepSuperseded: time.Hour}
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1, Settings: settings}})
	dir := filepath.Join(t.TempDir(), "share")
	require.NoError(t, os.Mkdir(dir, 0o700))
	night := func(files map[string]string) {
		for name, text := range files {
			if text == "" {
				require.NoError(t, os.Remove(filepath.Join(dir, name)))
			} else {
				require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
			}
		}
		mustRun(t, "import", "--dir", c.Dir, dir)
	}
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
		require.ErrorContains(t, err, "is in service")
	}

	t.Log("a purge leaves the past of the file that had its id")
	_, err = retentionOf(s).Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "share/current.md"})
	require.NoError(t, err)
	require.Contains(t, keptText(t, c, "share/current.md", "1"), "yearaaa")
}
