package node

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
)

// Only the membership's present gateways may call these methods: see allow.

func (p *process) serveGatewayKeys() {
	p.server.Handle(wire.MethodGatewayKeys, transport.Handler(func(context.Context, *wire.Empty) (*wire.GatewayKeys, error) {
		config := p.live.Config()
		keys, err := config.GatewayKeys()
		if !protocol.InForce(wire.RulesProtocol) {
			keys.AdminKey, _ = config.AdminKey() // a new bundle has none
		}
		return keys, err
	}))
}

// serveDeposit needs no store that serves, since a store that starts may be waiting for the gateway that asks.
func (p *process) serveDeposit() {
	deposit := cluster.Deposit{DataDir: p.self.DataDir}
	var keeping sync.Mutex
	p.server.Handle(wire.MethodDepositKeys, transport.Handler(func(_ context.Context, keys *wire.GatewayKeys) (*wire.Empty, error) {
		keeping.Lock()
		defer keeping.Unlock()
		return &wire.Empty{}, deposit.Keep(keys)
	}))
	p.server.Handle(wire.MethodGatewayKeys, transport.Handler(func(context.Context, *wire.Empty) (*wire.GatewayKeys, error) {
		return deposit.Read()
	}))
}

// fetchGatewayKeys asks everybody, and takes the answer with the most secrets, since any of them may have missed a rotation.
func (p *process) fetchGatewayKeys(ctx context.Context) error {
	config := p.live.Config()
	best, err := config.GatewayKeys()
	if err == nil {
		return config.TakeGatewayKeys(p.self, best)
	}
	ctx, cancel := context.WithTimeout(ctx, exchangeEvery)
	defer cancel()
	holders := slices.Concat(p.voters(cluster.Gateway), p.voters(cluster.Permissions))
	holders = slices.DeleteFunc(holders, func(name string) bool { return name == p.self.Name })
	answers, errs := make([]wire.GatewayKeys, len(holders)), make([]error, len(holders))
	var calls sync.WaitGroup
	for i, name := range holders {
		calls.Go(func() { errs[i] = p.partners.To(name).Call(ctx, wire.MethodGatewayKeys, &wire.Empty{}, &answers[i]) })
	}
	calls.Wait()
	best = nil
	for i := range answers {
		if errs[i] != nil {
			err = errs[i]
		} else if len(answers[i].Secrets) > len(best.GetSecrets()) {
			best = &answers[i]
		}
	}
	if best == nil {
		return fmt.Errorf("no other gateway and no replica of the permission store has given it the gateways' keys (%s): "+
			"if none that has them is left, run picket move for a gateway, and give it the new bundle", refusal.Message(err))
	}
	return config.TakeGatewayKeys(p.self, best)
}
