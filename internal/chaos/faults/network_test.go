package faults

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// connected returns both ends of a connection that a dialled to b through the network.
func connected(t *testing.T) (n *network, a, b net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	n = newNetwork()
	t.Cleanup(n.close)
	addr, err := n.route("a", "b", listener.Addr().String())
	require.NoError(t, err)
	a, err = net.Dial("tcp", addr)
	require.NoError(t, err)
	b, err = listener.Accept()
	require.NoError(t, err)
	require.NoError(t, send(t, a, b, time.Minute))
	return n, a, b
}

func send(t *testing.T, from, to net.Conn, patience time.Duration) error {
	_, err := from.Write([]byte{1})
	require.NoError(t, err)
	return receive(t, to, patience)
}

func receive(t *testing.T, conn net.Conn, patience time.Duration) error {
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(patience)))
	_, err := conn.Read(make([]byte, 1))
	return err
}

func TestAOneWayCutHoldsBytesBackUntilItIsLifted(t *testing.T) {
	n, a, b := connected(t)
	lift := n.impose(false, &condition{from: []string{"b"}, to: []string{"a"}, cut: true})
	require.NoError(t, send(t, a, b, time.Minute))
	require.ErrorIs(t, send(t, b, a, 200*time.Millisecond), os.ErrDeadlineExceeded)
	lift()
	require.NoError(t, receive(t, a, time.Minute))
}

func TestAResetLosesWhatWasHeldBack(t *testing.T) {
	n, a, b := connected(t)
	lift := n.impose(true, bothWays(condition{from: []string{"a"}, to: []string{"b"}, cut: true})...)
	require.ErrorIs(t, send(t, a, b, 200*time.Millisecond), os.ErrDeadlineExceeded)
	lift()
	require.ErrorIs(t, receive(t, b, time.Minute), io.EOF)
}
