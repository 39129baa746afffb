package store

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/store/replica"
	"larkmoor.example/picket/internal/wire"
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
func (w remoteWitnesses) Ask(name string, done func(*wire.Testimony)) {
	peer := w.incarnation.server.witnesses.To(name)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), testimonyTimeout)
		defer cancel()
		testimony := new(wire.Testimony)
		if peer.Call(ctx, wire.MethodTestify, &wire.Empty{}, testimony) == nil {
			w.incarnation.post(func() { done(testimony) })
		}
	}()
}

// Testify is Witness.Testify.
func (c *Client) Testify() *wire.Point { return c.witness.Testify() }
