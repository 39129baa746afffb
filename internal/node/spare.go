package node

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

const takeOverRetry = 200 * time.Millisecond

// errPlaced ends a spare's wait, and the process starts again as the node.
var errPlaced = errors.New("the spare has been given a place")

// waitAsSpare returns when ctx ends, which watchSelf sees to once the spare has a place.
func (p *process) waitAsSpare(ctx context.Context) {
	// A spare may be asked under a node's name before it knows of that itself, so its status is never ready.
	p.reportProblem("a spare, which has yet to hear of a place")
	p.probes.setCheck(func(context.Context) bool { return true })
	go p.watchDisk(ctx, p.touchDisk)
	<-ctx.Done()
}

// reportProblem is the status of a process that doesn't serve. It may be the only one to know of a rotation of the admin key.
func (p *process) reportProblem(problem string) {
	adminKeys := credential.RememberedAdminKeys(p.self.DataDir)
	p.server.Handle(wire.MethodStatus, transport.Handler(func(context.Context, *wire.Empty) (*wire.NodeStatus, error) {
		return &wire.NodeStatus{Problem: problem, AdminKeyRecord: adminKeys}, nil
	}))
}

// becomeGateway does what a spare must before it runs as a gateway. Any gateway then helps the next spare.
func (p *process) becomeGateway(ctx context.Context) error {
	for p.self.Holder != "" {
		err := errors.Join(p.succeedWitness(ctx), p.fetchGatewayKeys(ctx))
		if err == nil {
			break
		}
		if p.reportProblem("taking over from its predecessor: " + refusal.Message(err)); !clock.Sleep(ctx, takeOverRetry) {
			return ctx.Err()
		}
	}
	p.serveGatewayKeys()
	return nil
}

// succeedWitness fences both stores, and syncs what they show. Until then this gateway gives no testimony, so a store
// that may have gone back waits for it as it would have for its predecessor.
//
// A replica answers a spare's poll only if it knows of the replacement, and from then on it refuses the predecessor.
// An acknowledgment needs one replica of the fence's majority, so the fence covers every one that the predecessor gave.
//
// The membership records that this is done. A spare that later loses its disk is then like any gateway that does, and
// doesn't wait for stores that wait for it.
func (p *process) succeedWitness(ctx context.Context) error {
	if p.live.Config().HasTakenOver(p.self) || planted.On(planted.EarlyTestimony) {
		return nil
	}
	for _, role := range storeRoles {
		if err := p.witnessFence(ctx, role); err != nil {
			return err
		}
	}
	if err := p.live.RecordTakeover(p.self); err != nil {
		return err
	}
	p.live.Publish(ctx, p.partners) // a node that misses this asks for it within seconds
	return nil
}

func (p *process) witnessFence(ctx context.Context, of cluster.Role) error {
	client := store.NewClient(p.voters(of), p.dial)
	defer client.Close()
	keep, err := client.RecallWitness(filepath.Join(p.self.DataDir, store.WitnessPrefix+string(of)), gatewaySyncInterval, p.log)
	if err != nil {
		return err
	}
	defer startKeepers(ctx, []func(context.Context){keep})()
	if _, err := client.Fence(ctx); err != nil {
		return fmt.Errorf("it has yet to see the %s store serve. If that store waits to hear from this gateway, "+
			"stop it and run picket gateway remove --lost, or picket move", of)
	}
	return nil
}
