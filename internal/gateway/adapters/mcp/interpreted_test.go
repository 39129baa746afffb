package mcp

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

type interpretingSearch struct {
	picketv1connect.SearchServiceClient
}

func (interpretingSearch) Search(context.Context, *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	return &picketv1.SearchResponse{Interpreted: "as plain words"}, nil
}

func TestSearchSaysHowItsQueryWasRun(t *testing.T) {
	out, err := tools{api: interpretingSearch{}}.search(t.Context(), searchInput{Query: "NOT flood", arguments: json.RawMessage("{}")})
	require.NoError(t, err)
	require.Equal(t, "as plain words", out.Interpreted)
}
