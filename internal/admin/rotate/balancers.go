package rotate

import (
	"context"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/operator"
)

// ChangeBalancers saves a change of the load balancer's names, for its next bundle.
func ChangeBalancers(ctx context.Context, s *operator.Session, add, remove []string) error {
	return s.Edit(ctx, func(config *cluster.Config) error {
		if _, err := config.Authority(); err != nil { // a bundle could save the names, and never issue them
			return err
		}
		if err := config.ChangeBalancers(add, remove); err != nil {
			return err
		}
		return config.Save()
	})
}
