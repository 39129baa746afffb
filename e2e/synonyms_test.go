package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/text/encoding/unicode"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func synonyms(words ...string) *pb.WriteSynonymsRequest {
	return &pb.WriteSynonymsRequest{Add: []*pb.SynonymRule{{Words: words}}}
}

// askAssistant returns the body of MCP's answer to a search of Ana's.
func askAssistant(t *testing.T, c *rig.Cluster, query string) string {
	key := strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "search", "--user", "ana", "assistant"))
	return callTool(t, c, key, "search", fmt.Sprintf(`{"query": %q}`, query))
}

// callTool returns the body of a gateway's answer over MCP.
func callTool(t *testing.T, c *rig.Cluster, key, tool, arguments string) string {
	body := fmt.Sprintf(`{"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": %q, "arguments": %s}}`, tool, arguments)
	req, err := http.NewRequestWithContext(within(t, rig.Patience), http.MethodPost, c.URL(0)+"/mcp", strings.NewReader(body))
	require.NoError(t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + key}, "Content-Type": {"application/json"}, "Accept": {"application/json, text/event-stream"}}
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	return string(answer)
}

func TestSynonyms(t *testing.T) {
	c, s := start(t, rig.Options{Options: cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 2}})
	s.put(ofLine("hidden", "aviation", "A secret vehicle"))
	s.texts("ana", s.share("ana", ofLine("a", "motor", "Vehicles, vehicles"), ofLine("b", "home", "A wall was hit by one of the neighbour's cars"),
		ofLine("c", "motor", "A third-party claim"), ofLine("d", "home", "The third of the party walls"), doc("e", "A licence"), doc("f", "Licenze"))...)
	run := func(args ...string) (string, error) {
		return rig.Run(t, append([]string{"synonyms", args[0], "--dir", c.Dir}, args[1:]...)...)
	}
	says := func(want string, args ...string) {
		t.Helper()
		out, err := run(args...)
		require.Contains(t, fmt.Sprint(out, err), want)
	}
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "synonyms.txt")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	fromExcel, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("Term\tSynonym\r\ncar\tvehicle\r\nTP\tthird party\r\n")
	require.NoError(t, err)
	says("Rules added: 2; removed: 0; in force: 2.", "load", file(fromExcel))
	says("in force: 3.", "add", "license", "=>", "licence")
	const listed = "car, vehicle\nlicense => licence\nTP, third party\n"
	says(listed, "list")

	t.Log("the word as typed comes first, plain or not, and a word with synonyms is no typo")
	for text, want := range map[string][]string{"car": {"b", "a"}, "vehicle": {"a", "b"}, "tp": {"c"}, "license": {"e"}, `"cars"`: {"b"}} {
		for _, plain := range []bool{false, true} {
			require.Equal(t, want, idsFound(s.search(&pb.SearchRequest{User: "ana", Text: text, Plain: plain})), text)
		}
	}
	require.Equal(t, []string{"b"}, idsFound(s.search(&pb.SearchRequest{User: "ana", Text: "vehicle AND wall"})))
	require.Equal(t, "Nothing matches vheicles, so it was searched as vehicles. Also searched for car, in place of vehicles.",
		s.search(&pb.SearchRequest{User: "ana", Text: "vheicles"}).Interpreted)
	require.Empty(t, s.search(&pb.SearchRequest{User: "ana", Text: "vehicel"}).Results, "only the hidden document has the form that is one slip away")

	require.Regexp(t, "Vehicles, vehicles.*Also searched for vehicle", askAssistant(t, c, "car"))

	t.Log("counts and pages agree with the results")
	for sort, want := range map[string][]string{"": {"b", "c", "a"}, "line:desc": {"a", "c", "b"}} {
		var ids []string
		for page, err := range s.Pages(s.ctx(), &pb.SearchRequest{User: "ana", Text: "car tp", Sort: sort, Facets: []string{"line"}, Limit: 1}) {
			require.NoError(t, err)
			require.EqualValues(t, []uint32{3, 2, 1}, []uint32{page.GetTotal(), page.Facets[0].Values[0].Count, page.Facets[0].Values[1].Count})
			ids = append(ids, idsFound(page)...)
		}
		require.Equal(t, want, ids)
	}

	t.Log("bad input changes nothing")
	says("synonyms.txt:2: a rule needs two", "load", "--replace", file("van, lorry\nboat ship\n"))
	says("has no rules", "load", "--replace", file("# cut short"))
	says("save the file as UTF-8", "load", "--replace", file("caf\xe9, bistro"))
	says(`no rule has "van"`, "remove", "van")
	auditor := c.Client(client.Config{Key: picket(t, "key", "create", "--dir", c.Dir, "--scope", "audit,search,documents,permissions", "clerk")})
	refused(t, errorOf(auditor.WriteSynonyms(s.ctx(), synonyms("a", "b"))), connect.CodePermissionDenied, "admin")
	refused(t, errorOf(s.WriteSynonyms(s.ctx(), synonyms("car"))), connect.CodeInvalidArgument, "add[0]")
	says("Rules added: 0; removed: 0; in force: 3.", "load", "--replace", file(listed))

	t.Log("a backup has them")
	backup := filepath.Join(t.TempDir(), "backup")
	picket(t, "backup", "--dir", c.Dir, backup)
	restored := rig.Start(t, oneOfEach)
	picket(t, "restore", "--dir", restored.Dir, backup)
	require.Equal(t, listed, picket(t, "synonyms", "list", "--dir", restored.Dir))

	t.Log("each change is audited, and holds at once at the other gateway")
	says("Removed: TP, third party\n", "remove", "Third Party")
	require.Regexp(t, `(?s)admin +rule added +search:synonyms +car, vehicle.*admin +rule removed +search:synonyms +TP, third party`,
		picket(t, "audit", "changes", "--dir", c.Dir))
	writer, reader := open(t, c, 0), open(t, c, 1)
	for _, word := range each(20, "w%d") {
		require.NoError(t, errorOf(writer.WriteSynonyms(s.ctx(), synonyms(word, "licence"))))
		require.Equal(t, []string{"e"}, idsFound(reader.search(&pb.SearchRequest{User: "ana", Text: word})))
	}
	says("in force: 0.", "remove", "--all")
	require.Equal(t, []string{"b"}, idsFound(s.search(&pb.SearchRequest{User: "ana", Text: "car"})))

	t.Log("writers at once lose no rule")
	var writers errgroup.Group
	for _, word := range each(8, "w%d") {
		writers.Go(func() error { return errorOf(s.WriteSynonyms(s.ctx(), synonyms(word, "x"))) })
	}
	require.NoError(t, writers.Wait())
	require.Equal(t, 8, strings.Count(picket(t, "synonyms", "list", "--dir", c.Dir), "\n"))
}

func TestSynonymsInTheConsole(t *testing.T) {
	browser := findBrowser(t)
	c, s := start(t, oneOfEach)
	s.texts("ana", s.share("ana", doc("a", "A vehicle"))...)
	b := openTab(t, browser)
	b.visit(consoleLink(t, c) + "&user=ana&q=car")
	b.click("#tab-synonyms")
	b.enter("#synonym-words", "car")
	b.click("#add-synonyms")
	b.mentions("#synonym-outcome .bad", "two different entries")
	b.enter("#synonym-words", "car, vehicle, <b>van</b>,")
	b.click("#add-synonyms")
	b.shows("#synonyms li", "car, vehicle, <b>van</b>")
	b.screenshot()
	b.click("#tab-search")
	b.click("#search")
	b.shows(".result mark", "vehicle")
	b.mentions("#searching .notice", "Also searched for vehicle or <b>van</b>, in place of car.")

	auditor := signInWith(t, browser, c, "audit")
	auditor.click("#tab-synonyms")
	auditor.mentions("#synonyms li", "car, vehicle")
	auditor.shows("#synonym-form, #unwanted-form")

	b.click("#tab-synonyms")
	b.enter("#unwanted", "Vehicle")
	b.click("#remove-synonyms")
	b.mentions("#synonym-outcome .good", "Removed: car, vehicle")
	b.shows("#synonyms li")
}

func TestAWriteOfSynonymsThatChangesNothingIsRecorded(t *testing.T) {
	_, s := start(t, oneOfEach)
	write := func() (revision uint64) {
		require.NoError(t, errorOf(s.WriteSynonyms(s.ctx(), synonyms("car", "vehicle"))))
		return s.decode(s.search(everything("ana")).GetSnapshot()).GetPermissionRevision()
	}
	require.Less(t, write(), write())
}
