package reshard

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
)

// A LostHost is what must become of the processes of a host that is gone for good.
type LostHost struct {
	Host string
	// ToRetire has its gateways, unless the cluster has no other. ToMove has the rest of its nodes.
	ToMove, ToRetire []cluster.Node
	// Spares hold up nothing, and can't be removed while the version store is down.
	Spares []cluster.Node
}

// FindLostHost refuses if anything on the host answers. Call it within Edit.
func FindLostHost(ctx context.Context, s *operator.Session, config *cluster.Config, host string) (LostHost, error) {
	processes := config.OnHost(host)
	if len(processes) == 0 {
		return LostHost{}, fmt.Errorf("the cluster has nothing on %s: picket status lists the hosts", host)
	}
	if len(processes) == len(config.Processes()) {
		return LostHost{}, fmt.Errorf("the whole cluster is on %s: if its disks are gone, run picket restore", host)
	}
	var asking errgroup.Group
	for _, node := range processes {
		asking.Go(func() error {
			if _, silent := askStatus(ctx, s, node.Name); silent != nil {
				return ctx.Err()
			}
			return fmt.Errorf("%s answers, so %s is not lost: to replace one node, run picket move or picket gateway remove", node.Name, host)
		})
	}
	if err := asking.Wait(); err != nil {
		return LostHost{}, err
	}
	lost := LostHost{Host: processes[0].Host()}
	hasOtherGateway := slices.ContainsFunc(config.ByRole(cluster.Gateway), func(node cluster.Node) bool { return !slices.Contains(processes, node) })
	for _, node := range processes {
		switch {
		case node.Role == cluster.Spare:
			lost.Spares = append(lost.Spares, node)
		case node.Role == cluster.Gateway && hasOtherGateway:
			lost.ToRetire = append(lost.ToRetire, node)
		default:
			lost.ToMove = append(lost.ToMove, node)
		}
	}
	return lost, nil
}

// Retire retires the host's gateways, and tells the nodes of all revocations.
func (l LostHost) Retire(ctx context.Context, config *cluster.Config) error {
	if len(l.ToRetire) == 0 {
		return cluster.Announce(ctx, config)
	}
	return retireNodes(ctx, config, l.ToRetire...)
}

// HadSecret reports whether the host held the gateways' secret.
func (l LostHost) HadSecret() bool {
	return slices.ContainsFunc(slices.Concat(l.ToMove, l.ToRetire), func(node cluster.Node) bool {
		return node.Role == cluster.Gateway || node.Role == cluster.Permissions
	})
}
