package store_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

// A gateway with no room for a write must not say that nothing was done, if an earlier copy was saved.
func TestAnUnwantedWriteIsRefusedUnlessItRepeatsASavedOne(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	first, other := command(set("a", "1")), command(set("b", "1"))
	first.RequestId, other.RequestId = "saved", "new"
	saved, err := g.client.Write(t.Context(), first)
	require.NoError(t, err)
	g.write(set("c", "1")) // the job that applied the first has then ended

	repeated, err := g.client.Refuse(t.Context(), first)
	require.NoError(t, err)
	require.Equal(t, saved.Point.Revision, repeated.Point.Revision)
	_, err = g.client.Refuse(t.Context(), other)
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
	later, err := g.client.Write(t.Context(), other)
	require.NoError(t, err)
	require.Equal(t, saved.Point.Revision+2, later.Point.Revision, "neither made an entry")
}
