package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"connectrpc.com/connect"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/embedtest"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

// assistantOf returns a function that calls the search tool of picket mcp, and gives the answer's text.
func assistantOf(t *testing.T, c *rig.Cluster, key string) func(arguments string) string {
	server := exec.CommandContext(t.Context(), rig.Binary(t), "mcp", "--url", c.URL(0))
	server.Env = append(os.Environ(), "PICKET_KEY="+key)
	assistant, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), &sdk.CommandTransport{Command: server}, nil)
	require.NoError(t, err)
	t.Cleanup(func() { _ = assistant.Close() }) // the test's context has ended it
	return func(arguments string) string {
		result, err := assistant.CallTool(within(t, rig.Patience), &sdk.CallToolParams{Name: "search", Arguments: json.RawMessage(arguments)})
		require.NoError(t, err)
		return result.Content[0].(*sdk.TextContent).Text
	}
}

// A platform team connects a model that wants prefixes, tunes how near a match must be, and then loses the model's service.
func TestSearchByMeaningFromEveryClient(t *testing.T) {
	service := embedtest.Start(t)
	c, s := start(t, smallClusterWith(cluster.Embedding{
		Space:  embed.Space{Dimensions: 256, Model: embedtest.Model, QueryPrefix: "query: ", PassagePrefix: "passage: "},
		Config: endpoint.Config{URL: service.URL, KeyFile: inputFile(t, "key", embedtest.Key)},
	}))
	claim := func(id, line string, texts ...string) *pb.Document {
		return with(doc(id, texts...), func(d *pb.Document) { d.Metadata = map[string]string{"line": line} })
	}
	// With the prefixes, "inundation" has a similarity of about 0.5 to "flood".
	tokens := s.share("ana", claim("near", "home", "flood"), claim("both", "marine", "inundation", "flood"), claim("far", "motor", "hail"))
	require.ElementsMatch(t, []string{"passage: flood", "passage: inundation", "passage: hail"}, inputsOf(service.TakeCalls()))
	require.Equal(t, "flood", s.get("ana", "near").Document.Chunks[0].Text)
	asked := func() *pb.SearchRequest { return &pb.SearchRequest{User: "ana", Text: "inundation"} }
	all, byWords := []string{"flood", "flood", "inundation"}, []string{"inundation"}
	require.Equal(t, all, textsOf(s.search(asked(), tokens...)))
	require.Equal(t, []string{"query: inundation"}, inputsOf(service.TakeCalls()))
	described, err := s.GetEmbedding(s.ctx(), &pb.GetEmbeddingRequest{})
	require.NoError(t, err)
	require.Equal(t, "query: passage: ", described.QueryPrefix+described.PassagePrefix)
	assistant := assistantOf(t, c, strings.TrimSpace(picket(t, "key", "create", "--dir", c.Dir, "--scope", "search", "--user", "ana", "anas")))
	command := func(flags ...string) string {
		return picket(t, append([]string{"search", "--dir", c.Dir, "--user", "ana", "inundation"}, flags...)...)
	}

	t.Log("with facets the results stay hybrid, and only matches by words are counted")
	faceted := asked()
	faceted.Facets = []string{"line"}
	found := s.searchOnce(faceted)
	require.Equal(t, all, textsOf(found))
	require.Equal(t, pb.SearchMode_SEARCH_MODE_HYBRID, found.Mode)
	require.EqualValues(t, 1, found.GetTotal())
	require.Len(t, found.Facets[0].Values, 1)
	require.Equal(t, "marine", found.Facets[0].Values[0].Value)
	require.True(t, found.TotalIsByWords)
	require.Contains(t, found.Interpreted, "match by words")
	require.Regexp(t, `"near".*match by words.*"total":1`, assistant(`{"query": "inundation", "count": true, "folders": null}`))
	require.Regexp(t, `(?s)match by words.*near`, command("--count"))
	faceted.Mode = pb.SearchMode_SEARCH_MODE_VECTOR
	refused(t, errorOf(s.Search(s.ctx(), faceted)), connect.CodeInvalidArgument, "only for words")

	t.Log("the cluster's min_similarity holds at once, and a search can override it")
	require.Contains(t, picket(t, "settings", "--dir", c.Dir, "--min-similarity", "0.9"), "min_similarity   0.9")
	require.Equal(t, byWords, textsOf(s.searchOnce(asked())))
	require.NotContains(t, assistant(`{"query": "inundation"}`)+command(), "flood")
	lenient := asked()
	lenient.MinSimilarity = 0.35
	require.Equal(t, all, textsOf(s.searchOnce(lenient)))
	require.Contains(t, assistant(`{"query": "inundation", "min_similarity": 0.35}`), "flood")
	require.Contains(t, command("--min-similarity", "0.35"), "flood")
	t.Run("in the console", func(t *testing.T) {
		b := openTab(t, findBrowser(t))
		b.visit(consoleLink(t, c) + "&user=ana&q=inundation")
		b.shows(".result .text", "inundation")
		b.click("#arranging summary")
		b.enter("#similarity", "0.35")
		b.click("#set-similarity")
		b.shows(".result .text", "inundation", "flood", "flood")
	})
	picketFails(t, "above 0", "settings", "--dir", c.Dir, "--min-similarity", "NaN")
	require.Contains(t, picket(t, "settings", "--dir", c.Dir, "--min-similarity", "default"), "default (0.35)")
	require.Equal(t, all, textsOf(s.searchOnce(asked())))

	t.Log("whatever is wrong with the service's answer, a default search says that it is partial, on every page")
	answerWith := func(vector func(text string) []float32) func(http.ResponseWriter, embedtest.Request) {
		return func(w http.ResponseWriter, asked embedtest.Request) {
			var data []map[string]any
			for i, text := range asked.Input {
				data = append(data, map[string]any{"index": i, "embedding": vector(text)})
			}
			_ = json.NewEncoder(w).Encode(map[string]any{"data": data})
		}
	}
	for name, answer := range map[string]func(http.ResponseWriter, embedtest.Request){
		"a refused key": func(w http.ResponseWriter, _ embedtest.Request) { w.WriteHeader(http.StatusUnauthorized) },
		"a web page":    func(w http.ResponseWriter, _ embedtest.Request) { _, _ = w.Write([]byte("<html>")) },
		"another model": answerWith(func(text string) []float32 { return embedtest.Vector("x"+strings.ReplaceAll(text, " ", " x"), 256) }),
		"short vectors": answerWith(func(text string) []float32 { return embedtest.Vector(text, 64) }),
		"zeros for this text": answerWith(func(text string) []float32 {
			if text == endpoint.Probe {
				return embedtest.Vector(text, 256)
			}
			return make([]float32, 256)
		}),
	} {
		service.SetFault(func(w http.ResponseWriter, _ *http.Request, asked embedtest.Request) bool {
			answer(w, asked)
			return true
		})
		pages := 0
		for page, err := range s.Pages(s.ctx(), &pb.SearchRequest{User: "ana", Text: "inundation", Count: true}) {
			require.NoError(t, err, name)
			require.True(t, page.Partial, name)
			require.Contains(t, page.Interpreted, "by words alone", name)
			require.EqualValues(t, 1, page.GetTotal(), name)
			pages++
		}
		require.Equal(t, 2, pages, name)
	}

	t.Log("without the service a default search is answered by words, typos and all, and any other is refused")
	service.SetFault(func(w http.ResponseWriter, _ *http.Request, _ embedtest.Request) bool {
		w.Header().Set("Retry-After", "6") // longer than any search waits
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	found, err = s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Text: "inundaton"})
	require.NoError(t, err)
	require.Equal(t, byWords, textsOf(found))
	require.True(t, found.Partial)
	require.Equal(t, pb.SearchMode_SEARCH_MODE_KEYWORD, found.Mode)
	require.Regexp(t, `searched as inundation.*by words alone, since the embedding endpoint`, found.Interpreted)
	require.Regexp(t, `"both".*"partial":true.*by words alone`, assistant(`{"query": "inundation"}`))
	require.NotContains(t, assistant(`{"query": "inundation", "mode": "keyword"}`), "partial")
	require.Regexp(t, `(?s)Partial.*by words alone.*both`, command())
	for _, strict := range []*pb.SearchRequest{{RequireComplete: true}, {Mode: pb.SearchMode_SEARCH_MODE_HYBRID}} {
		strict.User, strict.Text = "ana", "inundation"
		require.ErrorContains(t, errorOf(once(c, 0).Search(s.ctx(), strict)), "embedding endpoint")
	}

	service.SetFault(nil)
	rig.Eventually(t, "searches are hybrid again", func() bool {
		found, err = s.Search(s.ctx(), asked())
		return err == nil && !found.Partial
	})
	require.Equal(t, all, textsOf(found))
	picket(t, "audit", "verify", "--dir", c.Dir)
}
