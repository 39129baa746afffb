package operator

import (
	"context"
	"fmt"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Fence returns a point that covers all that the store had acknowledged before the call.
func (s *Session) Fence(ctx context.Context, of token.Store) (point *wire.Point, err error) {
	err = Retry(ctx, func() error {
		point, err = s.Stores[of].Fence(ctx)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the %s: %w", of, err)
	}
	return point, nil
}

// Records is some keys of a store, at one revision.
type Records struct {
	At *wire.Point
	// Values is by key. It lacks absent keys.
	Values map[string][]byte
}

// Read returns keys, and all the keys under some prefixes, no older than a fence.
func (s *Session) Read(ctx context.Context, of token.Store, req *wire.GetRequest) (Records, error) {
	fence, err := s.Fence(ctx, of)
	if err != nil {
		return Records{}, err
	}
	req.AtLeast = fence.Revision
	var resp *wire.GetResponse
	err = Retry(ctx, func() error {
		resp, err = s.Stores[of].Get(ctx, req)
		return err
	})
	records := Records{At: resp.GetPosition().GetPoint(), Values: map[string][]byte{}}
	for _, op := range resp.GetOps() {
		records.Values[string(op.Key)] = op.Value
	}
	return records, err
}

// Placed is the placement and the staging epoch, which a put depends on, from one revision of the version store.
type Placed struct {
	At    *wire.Point
	Epoch uint64
	// Encoded is the placement as stored.
	Encoded   []byte
	Placement *wire.Placement
}

// ReadPlacement waits until there is a placement, which a new cluster's first gateway writes.
func (s *Session) ReadPlacement(ctx context.Context) (placed Placed, err error) {
	err = s.Await(ctx, func() (string, error) {
		found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.EpochKey, keys.PlacementKey}})
		placed = Placed{At: found.At, Epoch: keys.ParseEpoch(found.Values[string(keys.EpochKey)]), Encoded: found.Values[string(keys.PlacementKey)]}
		if err != nil || placed.Encoded == nil {
			return "a gateway to start", err
		}
		placed.Placement, err = keys.ParsePlacement(placed.Encoded)
		return "", err
	})
	return placed, err
}
