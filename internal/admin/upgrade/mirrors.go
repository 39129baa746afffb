package upgrade

import (
	"context"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// A gateway must be back in its balancer's rotation before the next one leaves it. A balancer is the likelier to have
// noticed an absence the longer that was, so the rest between two is a multiple of the first's reload.
const restPerReload, longestRest = 10, 30 * time.Second

// renewMirrors leaves no gateway with the rows of a replica that came to differ under release 0.3.0 or before.
// A comparison that finds such a replica has every mirror load again, but its disk may have been replaced before any did.
// So once all replicas are known to be alike, the gateways load again, one at a time.
func renewMirrors(ctx context.Context, s *operator.Session) error {
	for _, of := range token.Stores {
		if err := s.Await(ctx, func() (string, error) {
			if s.Stores[of].AreAlike(ctx) {
				return "", nil
			}
			return fmt.Sprintf("every replica of the %s to compare itself with the others", of), nil
		}); err != nil {
			return err
		}
	}
	var rest time.Duration
	for _, name := range cluster.Names(s.Cluster.Config().ByRole(cluster.Gateway)) {
		if !clock.Sleep(ctx, rest) {
			return context.Cause(ctx)
		}
		began := time.Now()
		if err := operator.Retry(ctx, func() error {
			return s.Peer(name).Call(ctx, wire.MethodReloadMirror, &wire.Empty{}, &wire.Empty{})
		}); err != nil {
			return fmt.Errorf("%s did not load the stores again: %s", name, refusal.Message(err))
		}
		rest = min(restPerReload*time.Since(began), longestRest)
	}
	return nil
}
