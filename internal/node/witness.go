package node

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// storeRoles has the stores in the order of token.Stores.
var storeRoles = [2]cluster.Role{cluster.Permissions, cluster.Versions}

// The least time between two syncs of a witness's file, which is about what a power loss makes it forget.
// Gateways acknowledge the writes, so theirs count most.
const gatewaySyncInterval, otherSyncInterval = 100 * time.Millisecond, time.Second

// lastSyncTimeout keeps a disk that hangs from holding up the node's stop.
const lastSyncTimeout = 2 * time.Second

// witnessStores returns a client of each store that the node is no replica of. Each remembers what its store
// has shown, across restarts too, and tells that store when it asks. They go on after ctx has ended, since
// a gateway then still acknowledges its last writes, until stop is called.
func (p *process) witnessStores(ctx context.Context) (clients [2]*store.Client, stop func(), _ error) {
	// Only a gateway's fences need a connection apart from large replies. Each other node has one to a replica.
	interval, dial := otherSyncInterval, transport.NewPeers(p.dial).To
	if p.self.Role == cluster.Gateway {
		interval, dial = gatewaySyncInterval, p.dial
	}
	var keepers []func(context.Context)
	for i, role := range storeRoles {
		if role == p.self.Role {
			continue
		}
		clients[i] = store.NewClient(p.voters(role), dial)
		keep, err := clients[i].RecallWitness(filepath.Join(p.self.DataDir, store.WitnessPrefix+string(role)), interval, p.log)
		if err != nil {
			return clients, nil, err
		}
		keepers = append(keepers, keep)
	}
	p.server.Handle(wire.MethodTestify, transport.Handler(func(call context.Context, summons *wire.Summons) (*wire.Testimony, error) {
		of := slices.Index(storeRoles[:], cluster.Role(transport.Caller(call).Role))
		if of < 0 || clients[of] == nil {
			return nil, refusal.Invalid("%s is no witness of its caller", p.self.Name)
		}
		testimony := clients[of].Testify(summons)
		testimony.Gateways = p.voters(cluster.Gateway)
		if known, _ := p.live.Membership(); known != nil {
			testimony.Places = known.Generations()
		}
		return testimony, nil
	}))
	return clients, startKeepers(ctx, keepers), nil
}

// startKeepers runs each until stop is called, which waits for their last syncs.
func startKeepers(ctx context.Context, keepers []func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	ended := make(chan struct{}, len(keepers))
	for _, keep := range keepers {
		go func() {
			keep(ctx)
			ended <- struct{}{}
		}()
	}
	return func() {
		cancel()
		for range keepers {
			select {
			case <-ended:
			case <-time.After(lastSyncTimeout):
			}
		}
	}
}

// witnesses implements store.Witnesses for a store's replica.
type witnesses struct{ *process }

func (w witnesses) List() store.WitnessList {
	config, other := w.live.Config(), cluster.Permissions
	if w.self.Role == other {
		other = cluster.Versions
	}
	list := store.WitnessList{Gateways: w.voters(cluster.Gateway), OtherStore: w.voters(other), Places: config.Generations()}
	for _, shard := range config.Shards() {
		list.Shards = append(list.Shards, cluster.Names(config.Voters(shard)))
	}
	return list
}

// Retired also counts what other nodes have said, so it needs no new cluster.json on this host.
func (w witnesses) Retired(name string) bool { return w.keys.IsRetired(name) }
