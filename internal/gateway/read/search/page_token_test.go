package search

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPlainSearchHasTheSubjectThatTheLastReleaseGivesIt(t *testing.T) {
	ours, err := subjectOf(&picketv1.SearchRequest{User: "ana", Text: "flood", Plain: true})
	require.NoError(t, err)
	theirs, err := subjectOf(&picketv1.SearchRequest{User: "ana", Text: "flood"})
	require.NoError(t, err)
	require.Equal(t, theirs, ours)
}

func TestAPageTokenHasRoomForEveryText(t *testing.T) {
	const results = validate.MaxPaged - 1
	tokens, req := token.NewCodec([]byte("a secret for tests")), &request{User: "ana", Text: "flood"}
	p, err := openPage(tokens, req)
	require.NoError(t, err)
	p.Page = &wire.Page{
		Contents: slices.Repeat([]uint64{1}, results), Texts: slices.Repeat([]uint64{2}, results),
		Chunks: slices.Repeat([]uint32{20_000}, results),
	}
	req.PageToken = p.nextToken(tokens, &verdict{}, []*picketv1.Correction{{Typed: "flodo", Words: []string{"flood"}}})
	require.LessOrEqual(t, len(req.PageToken), validate.MaxPageToken)

	next, err := openPage(tokens, req)
	require.NoError(t, err)
	require.Equal(t, results, next.counts[2])
}
