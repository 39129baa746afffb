package store

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/replica"
)

// testimonyTimeout leaves a busy witness time to answer. It is asked again meanwhile.
const testimonyTimeout = 5 * time.Second

// A WitnessList names a store's witnesses.
type WitnessList = replica.WitnessList

// Witnesses says whom a store asks when it may have gone back. Any goroutine may call it.
type Witnesses interface {
	// List returns them as the configuration has them now.
	List() WitnessList
	// Retired reports whether the operator has given up a node for good.
	Retired(name string) bool
}

// remoteWitnesses lets an incarnation's replica call the witnesses.
type remoteWitnesses struct {
	Witnesses
	incarnation *incarnation
}

// Ask implements replica.Witnesses.
func (w remoteWitnesses) Ask(name string, summons *wire.Summons, done func(*wire.Testimony)) {
	peer := w.incarnation.server.witnesses.To(name)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), testimonyTimeout)
		defer cancel()
		testimony := new(wire.Testimony)
		if peer.Call(ctx, wire.MethodTestify, summons, testimony) != nil {
			return
		}
		if slices.Contains(w.List().OtherStore, name) && len(w.incarnation.ofThisCluster(testimony.Seen)) == 0 {
			testimony.Seen = nil
		}
		w.incarnation.post(func() { done(testimony) })
	}()
}

func isReplica(caller transport.Identity) bool {
	return caller.Role == string(cluster.Permissions) || caller.Role == string(cluster.Versions)
}

// ofThisCluster filters what the other store's replicas have seen. One that was given another cluster's
// disk is refused by its peers, and must not put this store on hold. If this store has lost every disk,
// and so has a new origin, the other's stamps show it.
func (l *incarnation) ofThisCluster(points ...*wire.Point) []*wire.Point {
	history := l.status.Load().History
	return slices.DeleteFunc(points, func(point *wire.Point) bool { return !token.SameOrigin(point.GetHistory(), history) })
}

// Testify answers the client's store, which may have gone back.
func (c *Client) Testify(summons *wire.Summons) *wire.Testimony {
	c.witness.Advance(summons)
	seen := c.witness.Testify()
	return &wire.Testimony{Seen: seen, Synced: summons.Next != nil && c.witness.awaitSync()}
}
