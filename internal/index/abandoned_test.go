package index

import (
	"errors"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
)

// Searches share the error. One that lacked its metadata would get that from the first of them to encode it.
func TestTheErrorOfAbandonedSearchesIsComplete(t *testing.T) {
	shared, ok := errors.AsType[*connect.Error](errAbandoned)
	require.True(t, ok)
	require.Equal(t, connect.CodeCanceled, shared.Code())
	require.Contains(t, shared.Meta(), refusal.Header)
}
