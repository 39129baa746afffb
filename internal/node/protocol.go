package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// askProtocolEvery is how often a node asks one replica of each store for its protocol, and how long it waits for it.
const askProtocolEvery = time.Second

// firstAskEvery is the pause until both stores have answered once, so that a new cluster uses its protocol at once.
const firstAskEvery = 50 * time.Millisecond

// serveProtocols answers picket upgrade.
func (p *process) serveProtocols(record *protocol.Record) {
	p.server.Handle(wire.MethodProtocols, transport.Handler(func(context.Context, *wire.Empty) (*wire.Protocols, error) {
		return record.Describe(), nil
	}))
	p.server.Handle(wire.MethodPromiseProtocol, transport.Handler(func(_ context.Context, req *wire.Protocols) (*wire.Empty, error) {
		return &wire.Empty{}, record.Promise(req.Promised)
	}))
}

// followProtocol adopts each protocol that both stores have reached. If either has one that is too new for this binary,
// it cuts the node off from the others and returns an error.
func (p *process) followProtocol(ctx context.Context, record *protocol.Record) error {
	var reached [len(storeRoles)]uint32
	p.learn(nil) // an earlier release may have written these two files
	p.live.SaveAgain()
	for warned := false; ; {
		for i, role := range storeRoles {
			reached[i] = max(reached[i], p.askProtocol(ctx, p.voters(role)))
			if reached[i] > protocol.Own.Newest {
				p.server.Close()
				return protocol.Own.Check(reached[i])
			}
		}
		err := record.Adopt(min(reached[0], reached[1]))
		if err != nil && !errors.Is(err, protocol.ErrUnspoken) && !warned { // a gateway will raise one that is too old
			p.log.Warn("can't record the cluster's protocol, so keeping to the last", "error", err)
			warned = true
		}
		pause := askProtocolEvery
		if min(reached[0], reached[1]) == 0 {
			pause = firstAskEvery
		}
		if !clock.Sleep(ctx, pause) {
			return nil
		}
	}
}

// askProtocol returns 0 if the replica that it has picked doesn't say.
func (p *process) askProtocol(ctx context.Context, replicas []string) uint32 {
	ctx, cancel := context.WithTimeout(ctx, askProtocolEvery)
	defer cancel()
	var told wire.Protocols
	_ = p.partners.To(replicas[rand.IntN(len(replicas))]).Call(ctx, wire.MethodStoreProtocol, &wire.Empty{}, &told) // it asks again
	return told.InForce
}
