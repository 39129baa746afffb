package setback

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
)

// Gap returns the time in which a store's lost writes were made. It takes the store's keys.LossKey, and changes nothing.
func Gap(ctx context.Context, s *operator.Session, of token.Store, hold string) (keys.Gap, error) {
	l, err := readLoss(ctx, s, of, keys.LossRevision([]byte(hold)))
	return l.Gap, err
}
