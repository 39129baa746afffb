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
	err = c.saveWithNewKeys(name)
	moved, _ := c.Node(name)
	return moved, err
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
	moved.Holder, moved.Crowds = "", false
	if old.Holder != "" {
		moved.DataDir = filepath.Join(c.Dir, dataDir, old.Name)
	}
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
func (c *Config) saveWithNewKeys(names ...string) error {
	ca, err := c.Authority()
	if err != nil {
		return err
	}
	c.Generation = c.NextGeneration()
	for _, nodes := range [][]Node{c.Nodes, c.Spares} {
		for i, node := range nodes {
			if slices.Contains(names, node.Name) {
				nodes[i].Generation = c.Generation
			}
		}
	}
	if err := c.makeNodeKeys(ca, c.named(names), c.Generation); err != nil {
		return err
	}
	if err := errors.Join(c.Revoke(ca, c.Generation, names...), c.Revoke(ca, forEver, c.FormerHolders()...)); err != nil {
		return err
	}
	return c.Save()
}

func (c *Config) named(names []string) []Node {
	return slices.DeleteFunc(c.Processes(), func(node Node) bool { return !slices.Contains(names, node.Name) })
}

// FormerHolders names the spares that have had a place and lost it. The membership refuses them already, but a
// revocation also travels with every reply.
func (c *Config) FormerHolders() []string {
	return slices.DeleteFunc(slices.Clone(c.Spent), func(name string) bool {
		_, holds := c.Process(name)
		return holds
	})
}

var errMayHavePlace = errors.New("most of the version store's replicas must answer before a spare is removed, " +
	"since it may have taken a node's place")

// Retire takes nodes or spares out of the configuration, revokes their names for good, and
// deletes their keys. Their data stays.
func (c *Config) Retire(nodes ...Node) error {
	ca, err := c.Authority()
	if err != nil {
		return err
	}
	if c.mayBeStale && slices.ContainsFunc(nodes, func(node Node) bool { return node.Role == Spare }) {
		return errMayHavePlace
	}
	c.Generation = c.NextGeneration()
	leaving := c.named(Names(nodes)) // a spare may have taken one's place since the caller looked
	leaves := func(node Node) bool { return slices.Contains(leaving, node) }
	c.Nodes, c.Spares = slices.DeleteFunc(slices.Clone(c.Nodes), leaves), slices.DeleteFunc(slices.Clone(c.Spares), leaves)
	c.vacate(leaving...)
	c.forgetUnused()
	if err := c.Revoke(ca, forEver, append(Names(nodes), c.FormerHolders()...)...); err != nil {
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

// ErrMayBeStale refuses a new name, which the cluster may have given out already. Its new certificate would end that node's.
var ErrMayBeStale = errors.New("most of the version store's replicas must answer before a name is given out")

// Add gives ports, a data directory and keys to index nodes, gateways or spares from
// NewNode, and returns them. The stores' sizes are fixed at Init.
func (c *Config) Add(nodes ...Node) ([]Node, error) {
	if slices.ContainsFunc(nodes, func(node Node) bool { return node.Role == Permissions || node.Role == Versions }) {
		return nil, errors.New("only index nodes, gateways and spares can be added")
	}
	if c.mayBeStale {
		return nil, ErrMayBeStale
	}
	grown := c.Clone()
	if err := grown.place(nodes, c.basePort(), c.CAFile() != ""); err != nil {
		return nil, err
	}
	if err := grown.checkRisks(c); err != nil {
		return nil, err
	}
	if err := grown.saveWithNewKeys(Names(nodes)...); err != nil {
		return nil, err
	}
	*c = *grown
	return c.named(Names(nodes)), nil
}
