package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// The methods in this file need the CA's key, and save the configuration. Call them within Edit.

// Move gives a node new ports on a host and new certificates, revokes its old ones,
// and returns it. Its name, and so its place in its store or shard, stays. The host is as Introduce takes it.
func (c *Config) Move(name, host string) (Node, error) {
	planned, err := c.Moved(name, host)
	if err != nil {
		return Node{}, err
	}
	old, _ := c.Node(name)
	*c = *planned
	c.vacate(old)
	moved, _ := c.Node(name)
	return moved, c.saveWithNewKeys(moved)
}

// Moved returns the layout that Move would make, and changes nothing.
func (c *Config) Moved(name, host string) (*Config, error) {
	at := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if at < 0 {
		return nil, fmt.Errorf("the cluster has no node %q", name)
	}
	planned := c.Clone()
	bare, err := planned.Introduce(host)
	if err != nil {
		return nil, err
	}
	if planned.Nodes[at], err = c.readdress(c.Nodes[at], bare[0]); err != nil {
		return nil, err
	}
	return planned, planned.checkRisks(c)
}

// readdress returns a node with unused ports on a host.
func (c *Config) readdress(old Node, host string) (Node, error) {
	if isLoopback(host) != isLoopback(old.Host()) {
		return Node{}, errors.New("a node can't move between loopback and the network, " +
			"since the others couldn't reach it")
	}
	ports := c.portCounter(c.basePort())
	moved := old
	if err := checkHost(host); err != nil {
		return Node{}, err
	}
	if old.Role == Gateway {
		if moved.URL = "http://" + ports.take(host); old.SpeaksTLS() {
			moved.URL = "https" + moved.URL[len("http"):]
		}
	}
	moved.Addr, moved.MetricsAddr = ports.take(host), ports.take(host)
	return moved, ports.check()
}

// saveWithNewKeys also revokes whatever certificates the nodes' names have had.
// The keys come first: whoever finds the new cluster.json finds them too.
func (c *Config) saveWithNewKeys(nodes ...Node) error {
	ca, err := c.Authority()
	if err != nil {
		return err
	}
	c.Generation = c.NextGeneration()
	if err := c.makeNodeKeys(ca, nodes, c.Generation); err != nil {
		return err
	}
	if err := c.Revoke(ca, c.Generation, Names(nodes)...); err != nil {
		return err
	}
	return c.Save()
}

// Retire takes nodes out of the configuration, revokes their names for good, and
// deletes their keys. Their data stays.
func (c *Config) Retire(nodes ...Node) error {
	ca, err := c.Authority()
	if err != nil {
		return err
	}
	c.Generation = c.NextGeneration()
	c.Nodes = c.where(func(node Node) bool { return !slices.Contains(nodes, node) })
	c.vacate(nodes...)
	c.forgetUnused()
	if err := c.Revoke(ca, forEver, Names(nodes)...); err != nil {
		return err
	}
	if err := c.Save(); err != nil {
		return err
	}
	for _, node := range nodes {
		if err := os.RemoveAll(c.keyPath(node.Name)); err != nil {
			return err
		}
	}
	return nil
}

// NextShard returns a number above that of every shard that the cluster has had. The
// first release recorded no retirements, so data directories and logs count too.
func (c *Config) NextShard() int {
	names := Names(c.Nodes)
	for _, revocation := range c.Revoked {
		names = append(names, revocation.Name)
	}
	for _, dir := range []string{filepath.Join(c.Dir, dataDir), filepath.Dir(LogFile(c.Dir, ""))} {
		entries, _ := os.ReadDir(dir) // neither need exist
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	}
	next := 0
	for _, name := range names {
		var shard int
		if _, err := fmt.Sscanf(name, string(Index)+"-%d-", &shard); err == nil {
			next = max(next, shard+1)
		}
	}
	return next
}

// Add gives ports, a data directory and keys to index nodes or gateways from
// NewNode, and returns them. The stores' membership is fixed at Init.
func (c *Config) Add(nodes ...Node) ([]Node, error) {
	if slices.ContainsFunc(nodes, func(node Node) bool { return node.Role != Index && node.Role != Gateway }) {
		return nil, errors.New("only index nodes and gateways can be added")
	}
	grown := c.Clone()
	if err := grown.place(nodes, c.basePort(), c.CAFile() != ""); err != nil {
		return nil, err
	}
	if err := grown.checkRisks(c); err != nil {
		return nil, err
	}
	added := slices.Clone(grown.Nodes[len(c.Nodes):])
	if err := grown.saveWithNewKeys(added...); err != nil {
		return nil, err
	}
	*c = *grown
	return added, nil
}
