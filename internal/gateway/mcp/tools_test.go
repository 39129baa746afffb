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

type searchLog struct {
	picketv1connect.SearchServiceClient
	asked []*picketv1.SearchRequest
}

func (l *searchLog) Search(_ context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	l.asked = append(l.asked, req)
	return &picketv1.SearchResponse{}, nil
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
