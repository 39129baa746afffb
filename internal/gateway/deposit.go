package gateway

import (
	"context"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/keyring"
	"larkmoor.example/picket/internal/schema/wire"
)

// depositEvery is how soon a replica with an empty disk has the keys again.
const depositEvery = time.Second

// depositKeys keeps each cluster.Deposit up to date, for as long as this gateway's keys are known to be the cluster's.
func (g *gateway) depositKeys(ctx context.Context) {
	clock.Every(ctx, depositEvery, func() {
		var status wire.NodeStatus
		listed := g.secrets.Listed(ctx)
		if g.auth.ReportAdminKeys(&status) != nil || len(status.AdminKeys) == 0 || listed == nil {
			return
		}
		keys := &wire.GatewayKeys{Secrets: keyring.OldestFirst(listed), AdminKeyHash: status.AdminKeys[len(status.AdminKeys)-1]}
		ctx, cancel := context.WithTimeout(ctx, depositEvery)
		defer cancel()
		var calls sync.WaitGroup
		for _, replica := range g.Cluster.Config().ByRole(cluster.Permissions) {
			// A replica that is down gets the next.
			calls.Go(func() { _ = g.Peers.To(replica.Name).Call(ctx, wire.MethodDepositKeys, keys, &wire.Empty{}) })
		}
		calls.Wait()
	})
}
