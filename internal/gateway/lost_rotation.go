package gateway

import (
	"context"
	"sync"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

// recallTimeout bounds the wait for a gateway that is silent, since the operator must be able to repeat revocations.
const recallTimeout = 5 * time.Second

// A recollection names what one gateway said of the admin keys during one hold.
type recollection struct{ gateway, losses string }

// othersAdminKeys returns the newest record of the admin keys that each other gateway has seen. It is for when both
// stores have lost writes, since a rotation may be among them. Any later one is in the stores, so one answer lasts.
func (g *gateway) othersAdminKeys(ctx context.Context, losses [2][]byte) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	gateways := g.Cluster.Config().ByRole(cluster.Gateway)
	records := make([][]byte, len(gateways))
	var calls sync.WaitGroup
	for i, other := range gateways {
		key := recollection{other.Name, string(losses[0]) + string(losses[1])}
		if record, heard := g.recollections.Load(key); heard || other.Name == g.Node.Name {
			records[i], _ = record.([]byte)
			continue
		}
		calls.Go(func() {
			var status wire.NodeStatus
			if g.Partners.To(other.Name).Call(ctx, wire.MethodStatus, &wire.Empty{}, &status) == nil {
				records[i] = status.AdminKeyRecord
				g.recollections.Store(key, status.AdminKeyRecord)
			}
		})
	}
	calls.Wait()
	return records
}
