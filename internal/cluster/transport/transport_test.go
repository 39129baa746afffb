package transport_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

const echo, silent, forbidden transport.Method = 1, 2, 3

func keys(t *testing.T) *cluster.Config {
	config, err := cluster.Init(t.TempDir(), cluster.Options{})
	require.NoError(t, err)
	return config
}

func serve(t *testing.T, config *cluster.Config, addr string) (*transport.Server, string) {
	tlsConfig, err := config.NodeTLS("versions-0")
	require.NoError(t, err)
	server := transport.NewServer(tlsConfig)
	server.Allow = func(caller transport.Identity, m transport.Method) bool {
		return m != forbidden && caller.Role == "gateway"
	}
	server.Handle(echo, transport.Handler(func(_ context.Context, op *wire.Op) (*wire.Op, error) { return op, nil }))
	server.HandleInline(silent, func(context.Context, []byte, transport.Reply) {})
	return server, listen(t, server, addr)
}

func listen(t *testing.T, server *transport.Server, addr string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", addr)
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Close)
	return listener.Addr().String()
}

func dial(t *testing.T, config *cluster.Config, name string, addr *string) *transport.Peer {
	tlsConfig, err := config.NodeTLS("gateway-0")
	require.NoError(t, err)
	peer := transport.NewPeer(name, func() string { return *addr }, tlsConfig)
	t.Cleanup(peer.Close)
	return peer
}

func TestCallsGetTheirOwnReplies(t *testing.T) {
	config := keys(t)
	_, addr := serve(t, config, "127.0.0.1:0")
	peer := dial(t, config, "versions-0", &addr)
	var calls sync.WaitGroup
	for i := range 200 {
		calls.Go(func() {
			req, resp := &wire.Op{Value: bytes.Repeat([]byte{byte(i)}, 1+i*i*5)}, &wire.Op{}
			assert.NoError(t, peer.Call(t.Context(), echo, req, resp))
			assert.Equal(t, req.Value, resp.Value)
		})
	}
	calls.Wait()
	err := peer.Call(t.Context(), forbidden, &wire.Op{}, &wire.Op{})
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
	require.Equal(t, refusal.NoRight, refusal.ReasonOf(err))
}

func TestBothEndsMustProveWhoTheyAre(t *testing.T) {
	config := keys(t)
	_, addr := serve(t, config, "127.0.0.1:0")
	for _, peer := range []*transport.Peer{dial(t, config, "versions-1", &addr), dial(t, keys(t), "versions-0", &addr)} {
		require.Equal(t, refusal.Unreachable, refusal.ReasonOf(peer.Call(t.Context(), echo, &wire.Op{}, &wire.Op{})))
	}
}

func TestACallEndsWithItsTimeoutOrConnection(t *testing.T) {
	config := keys(t)
	server, addr := serve(t, config, "127.0.0.1:0")
	peer := dial(t, config, "versions-0", &addr)
	failed := make(chan error)
	peer.Go(silent, nil, time.Millisecond, func(_ []byte, err error) { failed <- err })
	require.ErrorContains(t, <-failed, "did not answer")
	peer.Go(silent, nil, 0, func(_ []byte, err error) { failed <- err })
	require.NoError(t, peer.Call(t.Context(), echo, &wire.Op{}, &wire.Op{}))
	server.Close()
	require.Equal(t, refusal.Unreachable, refusal.ReasonOf(<-failed))

	_, addr = serve(t, config, "127.0.0.1:0")
	require.NoError(t, peer.Call(t.Context(), echo, &wire.Op{}, &wire.Op{}))
}

func TestAPeerThatStopsReadingBlocksNoSender(t *testing.T) {
	config := keys(t)
	server, addr := serve(t, config, "127.0.0.1:0")
	const messages = 20_000 // 20 MB, far past the kernel's buffers
	resume, got := make(chan struct{}), make(chan []byte, messages)
	server.HandleInline(silent, func(_ context.Context, req []byte, _ transport.Reply) {
		<-resume
		got <- req
	})
	peer := dial(t, config, "versions-0", &addr)
	require.NoError(t, peer.Call(t.Context(), echo, &wire.Op{}, &wire.Op{}))
	message := func(i int) []byte { return bytes.Repeat([]byte{byte(i), byte(i >> 8)}, 500) }
	for i := range messages {
		require.True(t, peer.Send(silent, message(i)))
	}
	close(resume)
	for i := range messages {
		require.True(t, bytes.Equal(message(i), <-got), "message %d", i)
	}
}

func TestQueuedCallsAllLeave(t *testing.T) {
	config := keys(t)
	_, addr := serve(t, config, "127.0.0.1:0")
	peer := dial(t, config, "versions-0", &addr)
	var calls sync.WaitGroup
	for range 8 {
		calls.Go(func() {
			for failed, n := make(chan error, 2), 0; n < 50; n++ {
				done := func(_ []byte, err error) { failed <- err }
				peer.Queue(echo, nil, 0, done)
				peer.Queue(echo, nil, 0, done).Flush()
				assert.NoError(t, errors.Join(<-failed, <-failed))
			}
		})
	}
	calls.Wait()
}

func TestCancellingEndsTheContextOfOneCall(t *testing.T) {
	config := keys(t)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	serverKeys, err := cluster.OpenKeyring(cluster.Fixed(config), "versions-0")
	require.NoError(t, err)
	server, contexts := transport.NewServerWith(serverKeys), make(chan context.Context, 2)
	defer server.Close()
	server.Cancellable = silent
	server.HandleInline(silent, func(ctx context.Context, _ []byte, reply transport.Reply) {
		contexts <- ctx
		context.AfterFunc(ctx, func() { reply([]byte("gave up"), nil) })
	})
	go func() { _ = server.Serve(listener) }()
	peer := dial(t, config, "versions-0", new(listener.Addr().String()))

	answers := make(chan string, 2)
	done := func(resp []byte, _ error) { answers <- string(resp) }
	peer.Queue(silent, nil, 0, done)
	peer.Queue(silent, nil, 0, done).Cancel()
	require.Equal(t, "gave up", <-answers)
	require.NoError(t, (<-contexts).Err())
	require.Error(t, (<-contexts).Err())
}
