package keys

import (
	"errors"

	"larkmoor.example/picket/internal/schema/wire"
)

// ParsePlacement reads the value of PlacementKey.
func ParsePlacement(value []byte) (*wire.Placement, error) {
	p := &wire.Placement{}
	if err := p.UnmarshalVT(value); err != nil {
		return nil, err
	}
	if len(p.Owner) != Partitions || len(p.Next) != 0 && len(p.Next) != Partitions {
		return nil, errors.New("the placement doesn't name a shard for each partition")
	}
	return p, nil
}
