package transport_test

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// The server never asks for a redial here. That happens to a connection that is still on its way when a
// rotation asks for one, and to those of a server that the rotation skips.
func TestACallerShowsItsNewCertificateUnasked(t *testing.T) {
	config := keys(t)
	open := func(name string) *cluster.Keyring {
		keyring, err := cluster.OpenKeyring(cluster.Fixed(config), name)
		require.NoError(t, err)
		return keyring
	}
	callerKeys, serverKeys := open("gateway-0"), open("versions-0")
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServerWith(serverKeys)
	defer server.Close()
	held := make(chan transport.Reply, 1)
	server.HandleInline(silent, func(_ context.Context, _ []byte, reply transport.Reply) { held <- reply })
	server.Handle(echo, func(context.Context, []byte) ([]byte, error) { return nil, nil })
	go func() { _ = server.Serve(listener) }()
	peer := transport.NewPeerWith("versions-0", listener.Addr().String, callerKeys)
	defer peer.Close()
	call := func() error { return peer.Call(t.Context(), echo, &wire.Empty{}, &wire.Empty{}) }

	underWay := make(chan error, 1)
	peer.Go(silent, nil, 0, func(_ []byte, err error) { underWay <- err })
	reply := <-held
	self, _ := config.Node("gateway-0")
	ca, err := config.Authority()
	require.NoError(t, err)
	generation := config.NextGeneration()
	issued, err := config.Issue(ca, self, generation)
	require.NoError(t, err)
	require.NoError(t, callerKeys.Install(self, issued))
	require.NoError(t, call())
	reply(nil, nil)
	require.NoError(t, <-underWay, "a call finishes on the connection that it began on")

	require.NoError(t, config.Revoke(ca, generation, self.Name))
	require.NoError(t, serverKeys.Learn(config.Revocations()))
	require.NoError(t, call())
}
