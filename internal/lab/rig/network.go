package rig

import (
	"path/filepath"
	"slices"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/proxy"
)

// network stands between nodes: each reaches each other through its own proxy.
type network struct {
	*proxy.Network
	// routes is keyed by sender and the receiver's address.
	routes map[[2]string]string
	lifts  []func()
}

func (c *Cluster) startNetwork() {
	c.network = &network{Network: proxy.New(), routes: map[[2]string]string{}}
	c.t.Cleanup(c.network.Close)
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
		} else if c.processes[from.Name] == nil { // it may have been moved, and so have new keys
			require.NoError(c.t, c.CopyKeys(view.Dir, []cluster.Node{from}, false))
		}
		for i, to := range view.Nodes {
			if to.Name != from.Name {
				view.Nodes[i].Addr = c.route(from.Name, to)
			}
		}
		require.NoError(c.t, view.Save())
		c.dirs[from.Name] = view.Dir
	}
}

// route returns the address at which one node reaches another.
func (c *Cluster) route(from string, to cluster.Node) string {
	link := [2]string{from, to.Addr}
	if c.network.routes[link] == "" {
		addr, err := c.network.Route(from, to.Name, to.Addr)
		require.NoError(c.t, err)
		c.network.routes[link] = addr
	}
	return c.network.routes[link]
}

// Cut loses all traffic between two sets of nodes, silently, until Heal.
func (c *Cluster) Cut(some, others []string) { c.cut(some, others, true) }

// Hold delays all traffic between two sets of nodes until Heal, which delivers it.
func (c *Cluster) Hold(some, others []string) { c.cut(some, others, false) }

func (c *Cluster) cut(some, others []string, lose bool) {
	require.NotNil(c.t, c.network, "start the cluster with Options.Links")
	c.disturbed.Store(true)
	cut := proxy.Condition{From: slices.Clone(some), To: slices.Clone(others), Cut: true, Lose: lose}
	c.network.lifts = append(c.network.lifts, c.network.Impose(false, proxy.BothWays(cut)...))
}

// Heal ends every Cut and Hold.
func (c *Cluster) Heal() {
	for _, lift := range c.network.lifts {
		lift()
	}
	c.network.lifts = nil
}
