package transport_test

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestACallerOfAnotherProtocolIsRefusedInWords(t *testing.T) {
	config := keys(t)
	_, addr := serve(t, config, "127.0.0.1:0")
	for _, other := range []string{"picket/1", "picket/2", "picket/999"} {
		tlsConfig, err := config.NodeTLS("gateway-0")
		require.NoError(t, err)
		tlsConfig.ServerName, tlsConfig.NextProtos = "versions-0", []string{other}
		conn, err := tls.Dial("tcp", addr, tlsConfig)
		require.NoError(t, err)
		defer conn.Close()
		const call, failure, heartbeat = 1, 4, 5
		header := []byte{0, 0, 0, 0, call, byte(echo), 1, 0, 0, 0, 0, 0, 0, 0}
		_, err = conn.Write(header)
		for header[4] = heartbeat; err == nil && header[4] == heartbeat; {
			_, err = io.ReadFull(conn, header)
		}
		require.NoError(t, err)
		require.EqualValues(t, failure, header[4])
		body := make([]byte, header[0])
		_, err = io.ReadFull(conn, body)
		require.NoError(t, err)
		require.Contains(t, string(body), other)
		require.Contains(t, string(body), transport.UpgradeAdvice)
	}
}

func TestStatusNamesANodeOfTheFirstProtocol(t *testing.T) {
	config := keys(t)
	tlsConfig, err := config.NodeTLS("versions-0")
	require.NoError(t, err)
	tlsConfig.NextProtos = []string{"picket/1"}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", tlsConfig)
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_ = conn.(*tls.Conn).Handshake() // the caller sees it fail
			_ = conn.Close()
		}
	}()
	err = dial(t, config, "versions-0", new(listener.Addr().String())).Call(t.Context(), echo, &wire.Op{}, &wire.Op{})
	node, _ := config.Node("versions-0")
	report := status.Judge([]status.Answer{{Node: node, Err: err}}, status.Revisions{})
	require.Contains(t, report.Nodes[0].Problem, transport.UpgradeAdvice)
}
