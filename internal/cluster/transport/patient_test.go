package transport_test

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAPatientCallEndsAtItsTimeoutOnlyIfNothingIsArriving(t *testing.T) {
	t.Parallel()
	config := keys(t)
	_, addr := serve(t, config, "127.0.0.1:0")
	proxy, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer proxy.Close()
	peer := dial(t, config, "versions-0", new(proxy.Addr().String()))
	large, _ := (&wire.Op{Value: make([]byte, 1<<20)}).MarshalVT()
	peer.Go(echo, large, 0, func([]byte, error) {})
	caller, err := proxy.Accept()
	require.NoError(t, err)
	defer caller.Close()
	server, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
	require.NoError(t, err)
	defer server.Close()
	go func() { _, _ = io.Copy(server, caller) }()
	_, err = io.CopyN(caller, server, 100<<10)
	require.NoError(t, err)
	require.Eventually(t, peer.Receiving, time.Minute, time.Millisecond)

	patient, plain := make(chan error, 1), make(chan error, 1)
	peer.QueuePatiently(echo, nil, time.Second, func(_ []byte, err error) { patient <- err }).Flush()
	peer.Go(echo, nil, time.Second, func(_ []byte, err error) { plain <- err })
	require.ErrorContains(t, <-plain, "did not answer")
	go func() { _, _ = io.Copy(caller, server) }()
	require.NoError(t, <-patient)

	peer.QueuePatiently(silent, nil, time.Millisecond, func(_ []byte, err error) { patient <- err }).Flush()
	require.ErrorContains(t, <-patient, "did not answer")
}
