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
// with that move, most replicas of a store will have left places, and a process may still run at one of those.
//
// A majority that runs on, cut off, acknowledges writes that the cluster never has, and can't find that out. One
// that has stopped can: it must hear the witnesses before it serves again.
func (c *Config) OldMajority(ctx context.Context, name string) []Place {
	node, ok := c.Node(name)
	if !ok || node.Role != Permissions && node.Role != Versions {
		return nil
	}
	replicas := Names(c.ByRole(node.Role))
	staying := slices.DeleteFunc(slices.Clone(replicas), func(other string) bool { return other == name || c.HasMoved(other) })
	if 2*len(staying) > len(replicas) {
		return nil
	}
	left := slices.DeleteFunc(append(slices.Clone(c.Vacated), node.Place()), func(place Place) bool {
		return !slices.Contains(replicas, place.Name)
	})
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
