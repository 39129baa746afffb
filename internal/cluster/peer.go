package cluster

import (
	"crypto/tls"

	"larkmoor.example/picket/internal/cluster/transport"
)

// Peer returns a new connection to a node, with certificates that never change.
func (l *Live) Peer(tlsConfig *tls.Config, name string) *transport.Peer {
	return transport.NewPeer(name, l.addrOf(name), tlsConfig)
}

// addrOf follows a node's address, so that each dial goes to where it is then.
func (l *Live) addrOf(name string) func() string {
	return func() string {
		node, ok := l.Config().Node(name)
		if !ok {
			node, _ = l.Config().Process(name) // dialling "" fails, as it should for a node that is gone
		}
		return node.Addr
	}
}
