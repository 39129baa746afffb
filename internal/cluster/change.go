package cluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
)

// Move gives a node new ports on a host, saves the configuration, and returns
// the node. Its name, and so its place in its store or shard, stays. A gateway
// that speaks TLS gets a certificate for the host, which needs the CA's key.
func (c *Config) Move(name, host string) (Node, error) {
	at := slices.IndexFunc(c.Nodes, func(node Node) bool { return node.Name == name })
	if at < 0 {
		return Node{}, fmt.Errorf("the cluster has no node %q", name)
	}
	old := c.Nodes[at]
	if isLoopback(host) != isLoopback(old.Host()) {
		return Node{}, errors.New("a node can't move between loopback and the network, since the others couldn't reach it")
	}
	// The old ports aren't given out again, since the old process may still hold them.
	ports := newPortCounter(c.basePort(), c.Nodes)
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
	if err := ports.check(); err != nil {
		return Node{}, err
	}
	if moved.SpeaksTLS() {
		ca, err := c.loadAuthority()
		if err == nil {
			err = ca.issueAPI(c.keyPath(name, apiPair), host)
		}
		if err != nil {
			return Node{}, err
		}
	}
	c.Nodes[at] = moved
	return moved, c.Save()
}

// RemoveShard takes a shard's nodes out of the configuration, saves it, and
// deletes their keys. Their data stays.
func (c *Config) RemoveShard(shard int) error {
	removed := c.Shard(shard)
	c.Nodes = c.where(func(node Node) bool { return !slices.Contains(removed, node) })
	if err := c.Save(); err != nil {
		return err
	}
	for _, node := range removed {
		if err := os.RemoveAll(c.keyPath(node.Name)); err != nil {
			return err
		}
	}
	return nil
}

// Add gives ports, a data directory and keys to index nodes or gateways from
// NewNode, saves the configuration, and returns them. It needs the CA's key.
// The stores' membership is fixed at Init.
func (c *Config) Add(nodes ...Node) ([]Node, error) {
	if slices.ContainsFunc(nodes, func(node Node) bool { return node.Role != Index && node.Role != Gateway }) {
		return nil, errors.New("only index nodes and gateways can be added")
	}
	grown := c.Clone()
	if err := grown.place(nodes, c.basePort(), c.CAFile() != ""); err != nil {
		return nil, err
	}
	added := grown.Nodes[len(c.Nodes):]
	ca, err := c.loadAuthority()
	if err != nil {
		return nil, err
	}
	if err := c.makeNodeKeys(ca, added); err != nil {
		return nil, err
	}
	if err := grown.Save(); err != nil {
		return nil, err
	}
	c.Nodes = grown.Nodes
	return slices.Clone(added), nil
}
