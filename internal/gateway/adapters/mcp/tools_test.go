package mcp

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

type searchLog struct {
	picketv1connect.SearchServiceClient
	asked   []*picketv1.SearchRequest
	results []*picketv1.Result
}

func (l *searchLog) Search(_ context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	l.asked = append(l.asked, req)
	return &picketv1.SearchResponse{Results: l.results}, nil
}

func TestSearchRefusesANumberThatWouldBeRounded(t *testing.T) {
	api := &searchLog{}
	near, far := sdk.NewInMemoryTransports()
	_, err := NewServer(api, "ana", "").Connect(t.Context(), far, nil)
	require.NoError(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "assistant"}, nil).Connect(t.Context(), near, nil)
	require.NoError(t, err)
	defer session.Close()
	search := func(number string) *sdk.CallToolResult {
		arguments := json.RawMessage(`{"query": "flood", "where": {"claim": {"eq": ` + number + `}}}`)
		result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: "search", Arguments: arguments})
		require.NoError(t, err)
		return result
	}

	refused := search("1234567890.123456789")
	require.True(t, refused.IsError)
	require.Contains(t, refused.Content[0].(*sdk.TextContent).Text, "put it in quotes")
	require.False(t, search("1200.5").IsError)
	require.Len(t, api.asked, 1)
	require.InDelta(t, 1200.5, api.asked[0].Where["claim"].GetEq().GetNumberValue(), 0)
}

func TestSearchOnlyCitesThePassagesThatItHasNoRoomFor(t *testing.T) {
	long := strings.Repeat("x", mostTextBytes/8)
	for _, result := range []*picketv1.Result{
		{DocumentId: "d", Text: long}, {DocumentId: "d", Text: "short", Metadata: map[string]string{"summary": long}},
	} {
		api := &searchLog{results: slices.Repeat([]*picketv1.Result{result}, mostResults)}
		out, err := tools{api: api}.search(t.Context(), searchInput{Query: "x", arguments: json.RawMessage("{}")})
		require.NoError(t, err)
		require.Len(t, out.Results, mostResults)
		require.Equal(t, result.Text, out.Results[7].Text)
		for _, p := range out.Results[8:] {
			require.Equal(t, passage{citation: citation{DocumentID: "d"}, Omitted: true}, p)
		}
	}
}

// A host may follow or render a link that comes as a resource, and whoever writes a document chooses its url.
func TestAFilesLinkIsOnlyText(t *testing.T) {
	const link = "javascript:alert(1)"
	api := &searchLog{results: []*picketv1.Result{{DocumentId: "d", Text: "Flood", Metadata: map[string]string{"url": link}}}}
	near, far := sdk.NewInMemoryTransports()
	_, err := NewServer(api, "ana", "").Connect(t.Context(), far, nil)
	require.NoError(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "assistant"}, nil).Connect(t.Context(), near, nil)
	require.NoError(t, err)
	defer session.Close()
	result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: "search", Arguments: map[string]any{"query": "flood"}})
	require.NoError(t, err)
	require.Len(t, result.Content, 1)
	require.IsType(t, &sdk.TextContent{}, result.Content[0])
	var out struct{ Results []passage }
	require.NoError(t, json.Unmarshal([]byte(result.Content[0].(*sdk.TextContent).Text), &out))
	require.Equal(t, link, out.Results[0].Metadata["url"])
}
