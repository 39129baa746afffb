package reshard

import (
	"context"
	"fmt"
	"os"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
)

// AddSpares adds a spare for each mention of a host that doesn't have one yet, so the command may be repeated.
func AddSpares(ctx context.Context, s *operator.Session, hosts []string) error {
	return s.Edit(ctx, func(config *cluster.Config) error {
		if !config.Shared {
			return cluster.ErrUnshared
		}
		isSpare := func(node cluster.Node) bool { return node.Role == cluster.Spare }
		names, err := addOrFind(s, config, hosts, isSpare, (*cluster.Config).NewSpare)
		for _, name := range names { // a spare has nothing to catch up with
			if err == nil {
				err = os.RemoveAll(addingFile(config, name))
			}
		}
		return err
	})
}

// RemoveSpare retires a spare that has no place.
func RemoveSpare(ctx context.Context, s *operator.Session, name string) error {
	return s.Edit(ctx, func(config *cluster.Config) error {
		switch node, listed := config.Process(name); {
		case config.IsRetired(name):
			s.Say("%s is retired already.", name)
			return nil
		case listed && node.Holder != "":
			return fmt.Errorf("%s has taken the place of %s: move or remove that node instead", name, node.Name)
		case node.Role != cluster.Spare:
			return fmt.Errorf("the cluster has no spare %q: see picket status", name)
		default:
			if err := retireNodes(ctx, config, node); err != nil {
				return err
			}
			sayRetired(s, name, []cluster.Node{node})
			return nil
		}
	})
}
