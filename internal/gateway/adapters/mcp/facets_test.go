package mcp

import (
	"context"
	"encoding/json"
	"testing"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

type countingSearch struct {
	picketv1connect.SearchServiceClient
	asked *picketv1.SearchRequest
}

func (s *countingSearch) Search(_ context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	s.asked = req
	line := &picketv1.Facet{Key: req.Facets[0], Values: []*picketv1.FacetValue{{Value: "marine", Count: 2}}}
	return &picketv1.SearchResponse{Total: new(uint32(2)), Facets: []*picketv1.Facet{line}}, nil
}

func TestSearchBrowsesSortsAndCounts(t *testing.T) {
	api := &countingSearch{}
	near, far := sdk.NewInMemoryTransports()
	_, err := NewServer(api, "ana", "test").Connect(t.Context(), far, nil)
	require.NoError(t, err)
	session, err := sdk.NewClient(&sdk.Implementation{Name: "test"}, nil).Connect(t.Context(), near, nil)
	require.NoError(t, err)
	defer session.Close()

	arguments := json.RawMessage(`{"sort": "opened:desc", "count": true, "facets": ["line"]}`)
	result, err := session.CallTool(t.Context(), &sdk.CallToolParams{Name: "search", Arguments: arguments})
	require.NoError(t, err)
	require.JSONEq(t, `{"results": [], "total": 2, "facets": [{"key": "line", "values": [{"value": "marine", "count": 2}]}]}`,
		result.Content[0].(*sdk.TextContent).Text)
	require.True(t, api.asked.Plain && api.asked.Count && api.asked.Sort == "opened:desc")
}
