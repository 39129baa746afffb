package transport

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A lingering listener wakes Accept before its Close is over, as a real one does.
type lingering struct {
	net.Listener
	released atomic.Bool
}

func (l *lingering) Close() error {
	defer l.released.Store(true)
	defer time.Sleep(50 * time.Millisecond)
	return l.Listener.Close()
}

func TestThePortIsFreeWhenServeReturns(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, server := &lingering{Listener: inner}, NewServer(&tls.Config{})
	server.Close()
	require.NoError(t, server.Serve(listener))
	require.True(t, listener.released.Load())
}
