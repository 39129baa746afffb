package e2e

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

func ofLine(id, line string, texts ...string) *pb.Document {
	return with(doc(id, texts...), func(d *pb.Document) { d.Metadata = map[string]string{"line": line} })
}

func TestTheTrailShowsWhatWasCounted(t *testing.T) {
	c, s := start(t, oneOfEach)
	s.share("bo", ofLine("c", "motor", "storm"))
	s.texts("ana", s.share("ana", ofLine("a", "marine", "storm"), ofLine("b", "marine", "storm"))...)
	for _, user := range []string{"ana", "bo"} {
		s.searchOnce(&pb.SearchRequest{User: user, Text: "storm", Facets: []string{"line"}, Limit: 1})
	}
	who := func(flags ...string) []string {
		return strings.Split(strings.TrimSpace(picket(t, append([]string{"audit", "who", "--dir", c.Dir}, flags...)...)), "\n")[1:]
	}
	require.Len(t, who("--counts"), 2)
	require.Regexp(t, `^\[.* bo +admin +1 +line \(values: 1\) +\S+ +\S+\]$`, who("--counts", "--user", "bo"))
	require.Len(t, who("--value", "marine"), 1)
	require.Regexp(t, `ana +admin +2 +line \(values: 1; marine: 2\)`, who("--value", "marine"))
	require.Empty(t, who("--value", "aviation"))
	_, err := rig.Run(t, "audit", "who", "--dir", c.Dir, "--counts", "--doc", "a")
	require.ErrorContains(t, err, "doesn't name the documents")
	require.Regexp(t, `(?s)Responses with counts[^\n]*: 2\..*PASS`, picket(t, "audit", "verify", "--dir", c.Dir))
}

func TestSlowSearchesAreLoggedWithoutTheirText(t *testing.T) {
	c, s := start(t, oneOfEach)
	s.texts("ana", s.share("ana", ofLine("a", "aviation", "quillfeather"))...)
	req := &pb.SearchRequest{User: "ana", Text: "quillfeather", Filter: map[string]string{"line": "aviation"}, Count: true}
	logs := func(want string) func() bool {
		return func() bool {
			require.Empty(t, s.search(req).Profile)
			return strings.Contains(c.Log("gateway-0"), want)
		}
	}
	// Release 0.3.1 was told to log the text.
	stored := keys.SlowSearch{After: time.Hour, LoggedText: true}.Encode()
	_, err := operate(t, c).Write(s.ctx(), token.Versions, operator.Swap(keys.SlowSearchKey, nil, stored))
	require.NoError(t, err)
	require.Regexp(t, `slow_search +1µs\n`, picket(t, "settings", "--dir", c.Dir, "--slow-search", "1us"))
	rig.Eventually(t, "a search is logged", logs(`"fields":["user","text","filter",`))
	require.Regexp(t, `"msg":"slow search".*"stages":\{"prepare":\{"ms":[\d.]+,"times":1,"index_rounds":0\}.*"count":.*"trail":.*"actions":"Begin\*.*"results":1`, c.Log("gateway-0"))
	_, err = s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Sort: "quillfeather"})
	refused(t, err, connect.CodeInvalidArgument, "quillfeather")
	require.NotRegexp(t, `quillfeather|aviation|"ana"`, c.Log("gateway-0"))

	picketFails(t, "audit trail", "settings", "--dir", c.Dir, "--slow-search-text")
	require.Contains(t, picket(t, "purge", "--dir", c.Dir, "a"), "gateways' logs")

	t.Log("a file that was searched for is in no log, and its purge names the import's cache")
	const confession = "Quillon confessed to embezzling the reserves of the mutual."
	loadTexts(t, c, filepath.Join(t.TempDir(), "legal"), map[string]string{"quillon.md": confession})
	s.permit("folder:legal viewer user:ana")
	found := s.search(&pb.SearchRequest{User: "ana", Text: confession})
	require.Equal(t, []string{"legal/quillon.md"}, idsFound(found))
	require.Contains(t, picket(t, "purge", "--dir", c.Dir, "legal/quillon.md"), filepath.Join(c.Dir, "import-cache"))
	for _, node := range c.All() {
		require.NotContains(t, c.Log(node), "embezzling")
	}

	require.Regexp(t, `slow_search +never\n`, picket(t, "settings", "--dir", c.Dir, "--slow-search", "never"))
	req.Context = 1
	require.False(t, logs(`"context"`)())
}

func TestOnlyAnAdministratorProfilesASearch(t *testing.T) {
	c, s := start(t, oneOfEach)
	s.texts("ana", s.share("ana", ofLine("a", "marine", "storm"))...)
	printed := picket(t, "search", "--dir", c.Dir, "--user", "ana", "--profile", "--facet", "line", "--sort", "line:asc", "stomr")
	require.Regexp(t, `(?s)storm.*The gateway took.*\nprepare .*\nqueue .*\nindex +[\d.]+ +1 +1\nfence .*\nrecheck .*\ntext .*\ncount .*\ntypos +[\d.]+ +\d+ +2\ntrail `, printed)
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "search,audit", "clerk"))
	_, err := c.Client(client.Config{Key: key}).Search(s.ctx(), &pb.SearchRequest{User: "ana", Text: "storm", Profile: true})
	refused(t, err, connect.CodePermissionDenied, "admin")
}
