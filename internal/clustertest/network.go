package clustertest

import (
	"net"
	"path/filepath"
	"sync"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

type linkState int

const (
	open linkState = iota
	held
	cut
)

// network stands between nodes: each reaches each other through its own proxy.
type network struct {
	mu      sync.Mutex
	changed *sync.Cond
	// states is keyed by sender and receiver.
	states map[[2]string]linkState
	// proxies is keyed by sender and the receiver's address. Only the test's goroutine uses it.
	proxies map[[2]string]string
}

func (c *Cluster) startNetwork() {
	c.network = &network{states: map[[2]string]linkState{}, proxies: map[[2]string]string{}}
	c.network.changed = sync.NewCond(&c.network.mu)
	c.t.Cleanup(c.Heal)
}

// routeThroughProxies gives each node a bundle in which the others' addresses
// are proxies, or brings its bundle's cluster.json up to date.
func (c *Cluster) routeThroughProxies() {
	for _, from := range c.Nodes {
		view := c.Clone()
		view.Dir = filepath.Join(c.Dir, "views", from.Name)
		if c.dirs[from.Name] == "" {
			require.NoError(c.t, c.Bundle(view.Dir, []cluster.Node{from}, false))
		}
		for i, to := range view.Nodes {
			if to.Name != from.Name {
				view.Nodes[i].Addr = c.proxy(from.Name, to)
			}
		}
		require.NoError(c.t, view.Save())
		c.dirs[from.Name] = view.Dir
	}
}

// proxy returns the address at which one node reaches another.
func (c *Cluster) proxy(from string, to cluster.Node) string {
	link := [2]string{from, to.Addr}
	if c.network.proxies[link] == "" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = listener.Close() })
		go c.network.serve(listener, from, to)
		c.network.proxies[link] = listener.Addr().String()
	}
	return c.network.proxies[link]
}

// Cut loses all traffic between two sets of nodes, silently, until Heal.
func (c *Cluster) Cut(some, others []string) { c.setLinks(some, others, cut) }

// Hold delays all traffic between two sets of nodes until Heal, which delivers it.
func (c *Cluster) Hold(some, others []string) { c.setLinks(some, others, held) }

func (c *Cluster) setLinks(some, others []string, state linkState) {
	require.NotNil(c.t, c.network, "start the cluster with Options.Links")
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	for _, a := range some {
		for _, b := range others {
			c.network.states[[2]string{a, b}], c.network.states[[2]string{b, a}] = state, state
		}
	}
}

// Heal ends every Cut and Hold.
func (c *Cluster) Heal() {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	clear(c.network.states)
	c.network.changed.Broadcast()
}

func (n *network) serve(listener net.Listener, from string, to cluster.Node) {
	for {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer near.Close()
			far, err := net.Dial("tcp", to.Addr)
			if err != nil {
				return
			}
			go n.forward(far, near, [2]string{from, to.Name})
			n.forward(near, far, [2]string{to.Name, from})
		}()
	}
}

// forward copies until either end closes. A stream that lost bytes to a cut
// can't go on, so it is closed once the link is back.
func (n *network) forward(dst, src net.Conn, link [2]string) {
	defer dst.Close()
	buffer := make([]byte, 32<<10)
	for {
		length, err := src.Read(buffer)
		if lost := n.awaitOpen(link); lost || err != nil {
			return
		}
		if _, err := dst.Write(buffer[:length]); err != nil {
			return
		}
	}
}

func (n *network) awaitOpen(link [2]string) (wasCut bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for n.states[link] != open {
		wasCut = wasCut || n.states[link] == cut
		n.changed.Wait()
	}
	return wasCut
}
