package client

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

// An olderGateway ignores the fields that it doesn't know.
type olderGateway struct {
	picketv1connect.SearchServiceClient
}

func (olderGateway) Search(context.Context, *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	return &picketv1.SearchResponse{}, nil
}

func TestAnIgnoredSortOrCountIsAnError(t *testing.T) {
	c := &Client{search: olderGateway{}}
	for _, req := range []*picketv1.SearchRequest{{Sort: "opened:asc"}, {Count: true}, {Facets: []string{"line"}}} {
		_, err := c.Search(t.Context(), req)
		require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	}
	_, err := c.Search(t.Context(), &picketv1.SearchRequest{Text: "flood"})
	require.NoError(t, err)
}
