package e2e

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
)

// The temps lose a folder. A feed then moves a file and a subfolder out of it, to one that the temp ben views.
func TestADepartureHoldsEverywhereUntilOneLift(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	feed := func(rows ...string) {
		req := changes(rows...)
		req.Source = "feed"
		require.NoError(t, errorOf(s.WritePermissions(s.ctx(), req)))
	}
	ids := []string{"file", "inner", "menu", "shared"}
	for _, id := range ids {
		s.put(doc(id, id))
	}
	feed("doc:file parent folder:board", "folder:sub parent folder:board", "doc:inner parent folder:sub", "doc:menu parent folder:open",
		"folder:shared parent folder:sub", "doc:shared parent folder:shared", "folder:shared viewer user:ben",
		"folder:board viewer group:temps", "group:temps member user:ben", "folder:open viewer user:ben", "folder:open viewer user:ana")
	s.permit("-folder:board viewer group:temps")
	feed("doc:file parent folder:open", "folder:sub parent folder:open", "-group:temps member user:ben")
	want := map[string][]string{"ana": ids, "ben": {"menu", "shared"}}
	requireReaders(t, c, ids, want)
	denial := s.explain("ben", "inner", "").GetDenials()[0]
	require.Equal(t, pb.Denial_KIND_DEPARTURE, denial.GetKind())
	require.Contains(t, denial.GetMessage(), "folder:board,departure,group:temps")
	require.Contains(t, mustRun(t, "lift", "--dir", c.Dir), "Held back: 1.")
	require.Contains(t, mustRun(t, "grant", "--dir", c.Dir, "--preview", "folder:sub", "viewer", "user:ben"), "folder:sub")

	backup := filepath.Join(t.TempDir(), "backup")
	mustRun(t, "backup", "--dir", c.Dir, backup)
	t.Run("from its backup", func(t *testing.T) {
		c, _ := restoredFrom(t, backup)
		serveAgain(t, c)
		requireReaders(t, c, ids, want)
		require.Contains(t, mustRun(t, "lift", "--dir", c.Dir), "Held back: 1.")
	})

	t.Log("hidden documents that match better leave ben's answers full")
	var hidden []*pb.Document
	var rows, moves []string
	for i := range 600 {
		id := fmt.Sprint("hidden", i)
		hidden, rows = append(hidden, doc(id, "menu")), append(rows, "doc:"+id+" parent folder:sub")
		if i%2 == 0 {
			moves = append(moves, "doc:"+id+" parent folder:open")
		}
	}
	feed(rows...)
	feed(moves...)
	s.put(hidden...)
	s.search(everything("ana"), s.allWrites())
	dropped := droppedCandidates(t, c.Nodes)
	for _, mode := range []pb.SearchMode{pb.SearchMode_SEARCH_MODE_VECTOR, pb.SearchMode_SEARCH_MODE_HYBRID, pb.SearchMode_SEARCH_MODE_KEYWORD} {
		found := s.search(&pb.SearchRequest{User: "ben", Text: "menu shared", Limit: 2, Mode: mode})
		require.ElementsMatch(t, want["ben"], textsOf(found), mode)
		require.False(t, found.GetPartial(), mode)
	}
	require.Equal(t, dropped, droppedCandidates(t, c.Nodes), "a current shard has proposed what a departure hides")

	earlier := s.search(everything("ben")).GetSnapshot()
	mustRun(t, "lift", "--dir", c.Dir, "folder:board", "departure", "group:temps")
	s.sees("ben", "file", true)
	s.sees("ben", "inner", true)
	require.False(t, s.explain("ben", "file", earlier).GetAllowed())
	for _, name := range []string{"folder:board", "doc:file", "folder:sub"} {
		require.Regexp(t, `admin +lifted +folder:board +group:temps`, mustRun(t, "audit", "changes", "--dir", c.Dir, name), name)
	}
	require.NotContains(t, mustRun(t, "audit", "changes", "--dir", c.Dir, "doc:menu"), "lifted")
	mustRun(t, "audit", "verify", "--dir", c.Dir)
}

// droppedCandidates returns each gateway's count of the candidates that have failed its rechecks.
func droppedCandidates(t *testing.T, nodes []cluster.Node) (counts []string) {
	for _, node := range nodes {
		resp, err := http.Get("http://" + node.MetricsAddr + "/metrics")
		require.NoError(t, err)
		page, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		counts = append(counts, regexp.MustCompile(`\npicket_\w+_candidates_dropped_total.*`).FindAllString(string(page), -1)...)
	}
	require.NotEmpty(t, counts)
	return counts
}
