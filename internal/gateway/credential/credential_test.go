package credential

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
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
