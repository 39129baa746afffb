package fence

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/consistency/token"
)

func TestAStoreThatAwaitsWitnessesIsNotSaidToLackAMajority(t *testing.T) {
	awaiting, down := refusal.Unavailable(quorum.AwaitingWitnesses, "waiting to hear from gateway-1"), errors.New("down")
	for _, replies := range [][]error{{awaiting, down}, {down, awaiting}} {
		s := newScript()
		q := s.query()
		for i, err := range replies {
			s.polls[token.Versions][i](nil, err)
		}
		require.Equal(t, quorum.AwaitingWitnesses, refusal.ReasonOf(q.err))
		require.ErrorContains(t, q.err, "the version store has restarted")
		require.ErrorContains(t, q.err, "gateway-1")
	}
}
