package gateway

import (
	"fmt"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// reportRelaying only warns, since the writes succeed and keep every promise.
func (g *gateway) reportRelaying(status *wire.NodeStatus) {
	for s, role := range [2]cluster.Role{token.Permissions: cluster.Permissions, token.Versions: cluster.Versions} {
		if leader, relaying := g.Stores[s].Relaying(); relaying {
			status.Warnings = append(status.Warnings, fmt.Sprintf(
				"this gateway's writes reach the leader %s only through its followers: mend the network between them",
				g.Cluster.Config().ByRole(role)[leader].Name))
		}
	}
}
