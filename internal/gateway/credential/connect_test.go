package credential

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestOnlyAnEarlierConnectorsKeyHasTheScopeConnectUnasked(t *testing.T) {
	three := []string{Documents, Lift, Permissions}
	require.Contains(t, scopesOf(&wire.KeyRecord{Scopes: three}), Connect)
	for _, key := range []*wire.KeyRecord{{Scopes: three, KnowsConnect: true}, {Scopes: three[1:]}, {Scopes: three, Source: "marine"}} {
		require.False(t, slices.Contains(scopesOf(key), Connect), key)
	}

	// It doesn't come back with a backup from before the key's scopes were set.
	ours, _ := (&wire.KeyRecord{Scopes: three}).MarshalVT()
	later, _ := (&wire.KeyRecord{Scopes: three, KnowsConnect: true}).MarshalVT()
	narrowed, err := Narrow(keyRecord("feed"), ours, later)
	require.NoError(t, err)
	require.Equal(t, later, narrowed)
}
