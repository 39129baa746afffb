package cluster

import (
	"crypto/tls"

	"larkmoor.example/picket/internal/transport"
)

// Peer returns a new connection to a node, at whatever address the
// configuration gives it when the connection is dialled.
func (l *Live) Peer(tlsConfig *tls.Config, name string) *transport.Peer {
	return transport.NewPeer(name, func() string {
		node, _ := l.Config().Node(name) // dialling "" fails, as it should for a node that is gone
		return node.Addr
	}, tlsConfig)
}
