package cluster

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// probeTimeout is how long a host has to say that nothing listens at an address.
const probeTimeout = 2 * time.Second

// OldMajority returns the places that the operator must affirm to be off before a node is moved. There are some if,
// with that move, most replicas of a store will have left places, and could serve from there.
//
// A majority that runs on, cut off, acknowledges writes that the cluster never has, and can't find that out. One
// that has stopped must hear the witnesses before it serves again, which holds it back until those have left places too.
func (c *Config) OldMajority(ctx context.Context, name string) []Place {
	node, ok := c.Node(name)
	if !ok || node.Role == Gateway {
		return nil
	}
	mostStay := func(group []Node) bool {
		staying := slices.DeleteFunc(Names(group), func(other string) bool { return other == name || c.HasMoved(other) })
		return 2*len(staying) > len(group)
	}
	left := append(slices.Clone(c.Vacated), node.Place())
	groups := [][]Node{c.ByRole(Permissions), c.ByRole(Versions)}
	for _, shard := range c.Shards() {
		groups = append(groups, c.Voters(shard))
	}
	if !slices.ContainsFunc(groups, mostStay) {
		return left
	}
	replicas := c.ByRole(node.Role)
	if node.Role == Index || mostStay(replicas) {
		return nil
	}
	return mayBeRunning(ctx, slices.DeleteFunc(left, func(place Place) bool { return !slices.Contains(Names(replicas), place.Name) }))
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

// isEmpty reports whether the place's host says that nothing listens there. Silence proves nothing.
func (p Place) isEmpty(ctx context.Context) bool {
	conn, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", p.Addr)
	if err == nil {
		_ = conn.Close() // nothing was sent
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
