package write

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestNoCommandGoesToAStoreThatWouldIgnoreItsFields(t *testing.T) {
	ask := func(inForce uint32, err error) error {
		return requireProtocol(t.Context(), func(context.Context, *wire.GetRequest) (*wire.GetResponse, error) {
			return &wire.GetResponse{Position: &wire.Position{Protocol: inForce}}, err
		})
	}
	require.ErrorContains(t, ask(0, nil), "picket upgrade finalize")
	require.ErrorContains(t, ask(wire.OldestProtocol-1, nil), "picket upgrade finalize")
	require.EqualError(t, ask(wire.Protocol, errors.New("away")), "away")
	require.NoError(t, ask(wire.OldestProtocol, nil))
}
