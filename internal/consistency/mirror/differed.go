package mirror

import (
	"bytes"
	"slices"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// checkNoneDiffered fails if a change says that a store's replicas differed. The mirror may have rows that the store
// now lacks, and no later change would remove those.
func checkNoneDiffered(s token.Store, changed []*wire.Op) error {
	if slices.ContainsFunc(changed, func(op *wire.Op) bool { return bytes.Equal(op.Key, keys.DifferedKey) }) {
		return refusal.Unavailable(refusal.CatchingUp, "the replicas of the %s differed, so this gateway is loading it again", s)
	}
	return nil
}
