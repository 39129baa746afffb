package cluster

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// probeTimeout is how long this machine has to say that nothing listens at an address.
const probeTimeout = 2 * time.Second

// OldMajority returns the places that the operator must affirm to be off before a node is moved. There are some if,
// with that move, most replicas of a store will have left places, and nothing shows that they can't serve from there.
// Silence shows nothing, and neither does a refused connection, which may be a firewall's.
//
// A majority that runs on, cut off, acknowledges writes that the cluster never has, and can't find that out. One
// that has stopped must hear most of each store and shard before it serves again, and those that know of the moves refuse it.
func (c *Config) OldMajority(ctx context.Context, name string) []Place {
	node, ok := c.Node(name)
	if !ok || node.Role == Gateway {
		return nil
	}
	left := append(slices.Clone(c.Vacated), node.Place())
	if c.OldMajorityMayReturn(name, func() []string { return c.sureToLearn(ctx) }) {
		return left
	}
	replicas := c.ByRole(node.Role)
	if node.Role == Index || most(replicas, c.staysWithout(name)) {
		return nil
	}
	return mayBeRunning(ctx, slices.DeleteFunc(left, func(place Place) bool { return !slices.Contains(Names(replicas), place.Name) }))
}

func most(group []Node, are func(name string) bool) bool {
	return 2*len(slices.DeleteFunc(Names(group), are)) < len(group)
}

// staysWithout returns a test of whether a node has left no place, once the named one has.
func (c *Config) staysWithout(leaving string) func(name string) bool {
	return func(name string) bool { return name != leaving && !c.HasMoved(name) }
}

// OldMajorityMayReturn reports whether, once a node has left its place, most replicas of a store could start in their
// old places and pass a hearing. They can't if most of a store, or of a shard's voters, stay and learn of the moves.
func (c *Config) OldMajorityMayReturn(name string, sureToLearn func() []string) bool {
	node, _ := c.Node(name)
	stays := c.staysWithout(name)
	if node.Role == Gateway || most(c.ByRole(Permissions), stays) && most(c.ByRole(Versions), stays) {
		return false
	}
	groups := [][]Node{c.ByRole(Permissions), c.ByRole(Versions)}
	for _, shard := range c.Shards() {
		groups = append(groups, c.Voters(shard))
	}
	knowing := sureToLearn()
	return !slices.ContainsFunc(groups, func(group []Node) bool {
		return most(group, func(name string) bool { return stays(name) && slices.Contains(knowing, name) })
	})
}

// sureToLearn names the nodes that answer now, or that start from this very directory.
func (c *Config) sureToLearn(ctx context.Context) []string {
	knowing, _ := announce(ctx, c) // a failure leaves no evidence, here and below
	local, _ := c.LocalNodes(ctx)
	for _, node := range local {
		if files, _ := os.ReadDir(node.DataDir); len(files) > 0 {
			knowing = append(knowing, node.Name)
		}
	}
	return knowing
}

// mayBeRunning takes out the places that are known to be empty.
func mayBeRunning(ctx context.Context, left []Place) []Place {
	var probes sync.WaitGroup
	for i, place := range left {
		probes.Go(func() {
			if place.isEmpty(ctx) {
				left[i] = Place{}
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(left, func(place Place) bool { return place == Place{} })
}

// isEmpty reports whether the place is on this machine, leads nowhere, and is free to listen at.
func (p Place) isEmpty(ctx context.Context) bool {
	if own, _ := net.InterfaceAddrs(); !isLocal(ctx, p.Host(), own) {
		return false
	}
	conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", p.Addr)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return false
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", p.Addr)
	return err == nil && listener.Close() == nil
}
