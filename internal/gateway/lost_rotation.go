package gateway

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/wire"
)

// recallTimeout bounds the wait for a gateway that is silent.
const recallTimeout = 5 * time.Second

// A recollection names what one gateway said of the admin keys during one hold.
type recollection struct{ gateway, losses string }

// othersAdminKeys returns the newest record of the admin keys that each other gateway has seen. It is for when both
// stores have lost writes, since a rotation may be among them. Any later one is in the stores, so one answer lasts.
// It also returns an error while any gateway has yet to answer, since that one may know that the key has been ended.
func (g *gateway) othersAdminKeys(ctx context.Context, losses [2][]byte) ([][]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	gateways := g.Cluster.Config().ByRole(cluster.Gateway)
	records, silent := make([][]byte, len(gateways)), make([]string, len(gateways))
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
			} else {
				silent[i] = other.Name
			}
		})
	}
	calls.Wait()
	if silent = slices.DeleteFunc(silent, func(name string) bool { return name == "" }); len(silent) > 0 {
		return records, refusal.Unavailable(refusal.Held, "both stores have lost writes, and only %s may know that this admin key "+
			"was replaced: start each, or run picket rotate admin-key", strings.Join(silent, ", "))
	}
	return records, nil
}

// isRotatedSince reports whether a record of the admin keys ended all but one of them after those losses were found.
func isRotatedSince(record []byte, losses [2][]byte) bool {
	adminKeys, _ := credential.ParseAdminKeys(record) // whoever takes the record reports its damage
	return slices.EqualFunc(adminKeys.GetAfterLosses(), losses[:], bytes.Equal)
}
