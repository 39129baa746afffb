package reshard

import (
	"context"
	"fmt"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
)

// spareTrails copies to other nodes whatever only some leaving ones have of the audit trails.
// An index node that is down holds nothing up. A gateway does, since it has the end of its own.
func spareTrails(ctx context.Context, s *operator.Session, leaving ...cluster.Node) error {
	nodes := copies.Nodes{
		Config: s.Cluster.Config,
		To:     func(name string) copies.Node { return copies.Remote(s.Peer(name)) },
	}
	return s.Await(ctx, func() (string, error) {
		anchors, err := trail.ReadAnchors(ctx, s.Stores[token.Versions])
		if err != nil {
			return "the version store (" + refusal.Message(err) + ")", nil
		}
		for _, gateway := range anchors.Gateways(cluster.Names(s.Cluster.Config().ByRole(cluster.Gateway))) {
			survey := nodes.Survey(ctx, gateway)
			err := survey.Spare(ctx, cluster.Names(leaving))
			for _, node := range leaving {
				if err == nil && node.Role == cluster.Gateway {
					err = survey.Silent[node.Name]
				}
			}
			if err != nil {
				return fmt.Sprintf("another node to have all of %s's audit trail (%s)", gateway, refusal.Message(err)), nil
			}
		}
		return "", nil
	})
}
