package credential

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestOwnSignInLosesOnlyWhatAnotherClustersHasLost(t *testing.T) {
	settings := func(issuer string, clients ...string) []byte {
		value, err := (&picketv1.SignIn{Issuer: issuer, Audience: clients[0], Applications: clients[1:]}).MarshalVT()
		require.NoError(t, err)
		return value
	}
	ours, before := settings("idp", "console", "chat", "ours"), settings("idp", "console", "chat")
	for name, c := range map[string]struct{ before, later, want []byte }{
		"off":             {before, nil, nil},
		"never on":        {nil, nil, ours},
		"first set up":    {nil, settings("other", "theirs"), ours},
		"one more":        {before, settings("idp", "console", "chat", "mail"), ours},
		"one less":        {before, settings("idp", "console"), settings("idp", "console", "ours")},
		"another console": {before, settings("idp", "new", "chat"), nil},
		"another issuer":  {before, settings("other", "console", "chat"), nil},
	} {
		narrowed, err := NarrowSignIn(ours, c.before, c.later)
		require.NoError(t, err)
		require.Equal(t, c.want, narrowed, name)
	}
}
