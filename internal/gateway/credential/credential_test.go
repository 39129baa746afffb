package credential

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// cutOff is a store that can't be reached.
type cutOff struct{ signIn }

func (cutOff) Refresh(context.Context) error {
	return refusal.Unavailable(refusal.NoMajority, "cut off")
}

func TestAGatewayThatCannotRefreshDeniesNoScope(t *testing.T) {
	err := NewAuthenticator(nil, cutOff{}).Allow(t.Context(), &Caller{Name: "key:legal", record: keyRecord("legal")}, Right{Scopes: []string{"documents"}})
	require.Equal(t, refusal.NoMajority, refusal.ReasonOf(err))
}

// Release 0.3.1 knows nothing of searched_folders, and compares a record's hash with its secret's.
func TestAKeyIsUnknownWithoutItsFolders(t *testing.T) {
	secretHash, folders := cluster.HashKey("picket.app.secret"), []string{"a", "b"}
	judge := func(recorded []string) (*Caller, error) {
		value, err := (&wire.KeyRecord{Hash: hashFor(secretHash, folders), SearchedFolders: recorded}).MarshalVT()
		require.NoError(t, err)
		c := &Caller{hash: secretHash}
		return c, c.judgeKey(value)
	}
	c, err := judge(folders)
	require.NoError(t, err)
	require.Equal(t, folders, c.Folders)
	require.NotEqual(t, secretHash, hashFor(secretHash, folders))
	for _, others := range [][]string{nil, {"a"}, {"ab"}, {"a b"}} {
		_, err := judge(others)
		require.ErrorContains(t, err, "unknown key")
	}
}
