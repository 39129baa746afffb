package connlimit

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFullListenerClosesAConnectionOfWhoeverHasMost(t *testing.T) {
	const limit = 10
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := Wrap(tcp, limit, 1)
	defer listener.Close()
	connect := func() *Conn {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
		require.NoError(t, err)
		conn, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = conn.Close(), client.Close() })
		return conn.(*Conn)
	}
	open := func(c *Conn) bool { return c.SetDeadline(time.Time{}) == nil }

	node, quiet, busy := connect(), connect(), connect()
	node.Exempt()
	quiet.Begin("quiet")
	quiet.End()
	busy.Begin("flood")
	for name, use := range map[string]func(*Conn){
		"no credential": func(*Conn) {},
		"idle": func(c *Conn) {
			c.Begin("flood")
			c.End()
		},
	} {
		first := connect()
		use(first)
		for range 3 * limit {
			use(connect())
		}
		require.False(t, open(first), name)
		require.True(t, open(node) && open(quiet) && open(busy), name)
		require.Equal(t, limit, listener.count, name)
	}
	for range 3 * limit {
		connect().Begin("flood")
	}
	require.False(t, open(busy), "unfinished requests don't keep an owner's connections either")
	require.True(t, open(node) && open(quiet))
}
