package search

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAPlainSearchSharesItsPagesWithAGatewayThatIgnoresPlain(t *testing.T) {
	ours, err := subjectOf(&picketv1.SearchRequest{User: "ana", Text: "flood", Plain: true})
	require.NoError(t, err)
	theirs, err := subjectOf(&picketv1.SearchRequest{User: "ana", Text: "flood"})
	require.NoError(t, err)
	require.Equal(t, theirs, ours)
}
