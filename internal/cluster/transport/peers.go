package transport

import "sync"

// Peers keeps one connection to each node that has been asked for. It is safe for concurrent use.
type Peers struct {
	dial func(name string) *Peer

	mu     sync.Mutex
	byName map[string]*Peer
}

// NewPeers returns Peers that call dial once for each name.
func NewPeers(dial func(name string) *Peer) *Peers {
	return &Peers{dial: dial, byName: map[string]*Peer{}}
}

// To returns the connection to a node.
func (p *Peers) To(name string) *Peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.byName[name] == nil {
		p.byName[name] = p.dial(name)
	}
	return p.byName[name]
}

// Close closes the connections that have been made.
func (p *Peers) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, peer := range p.byName {
		peer.Close()
	}
}
