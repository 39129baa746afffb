package transport_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestACallerThatMayYetGetARoleIsToldToTryAgain(t *testing.T) {
	config := keys(t)
	tlsConfig, err := config.NodeTLS("versions-0")
	require.NoError(t, err)
	server := transport.NewServer(tlsConfig)
	server.Allow = func(transport.Identity, transport.Method) bool { return false }
	server.MayAllowLater = func(transport.Identity) bool { return true }
	addr := listen(t, server, "127.0.0.1:0")
	err = dial(t, config, "versions-0", &addr).Call(t.Context(), wire.MethodWrite, &wire.Empty{}, &wire.Empty{})
	require.Equal(t, refusal.CatchingUp, refusal.ReasonOf(err))
}

func TestThePollOfANodeThatIsUnheardOfIsReadAndNotAnswered(t *testing.T) {
	config := keys(t)
	older, err := cluster.OpenKeyring(cluster.Fixed(config.Clone()), "versions-0")
	require.NoError(t, err)
	added, err := config.Add(config.NewGateway("127.0.0.1"))
	require.NoError(t, err)
	tlsConfig, err := config.NodeTLS(added[0].Name)
	require.NoError(t, err)

	server, handled := transport.NewServerWith(older), make(chan transport.Method, 2)
	addr := listen(t, server, "127.0.0.1:0")
	peer := transport.NewPeer("versions-0", func() string { return addr }, tlsConfig)
	defer peer.Close()
	for _, m := range []transport.Method{wire.MethodWrite, wire.MethodPoll} {
		server.HandleInline(m, func(_ context.Context, _ []byte, reply transport.Reply) {
			handled <- m
			reply(nil, nil)
		})
		require.ErrorContains(t, peer.Call(t.Context(), m, &wire.Empty{}, &wire.Empty{}), "has not heard of")
	}
	require.Len(t, handled, 1)
	require.Equal(t, wire.MethodPoll, <-handled)
}
