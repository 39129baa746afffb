package reshard

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// ReassignRetired gives the other shards the partitions of any that is retired. Only a version store that has gone back
// past a retirement has such a placement. The content moved then, and the new owners fetch it from whoever has it.
func ReassignRetired(ctx context.Context, s *operator.Session) error {
	found, err := s.Read(ctx, token.Versions, &wire.GetRequest{Keys: [][]byte{keys.PlacementKey}})
	placed := operator.Placed{Encoded: found.Values[string(keys.PlacementKey)]}
	if err != nil || placed.Encoded == nil {
		return err
	}
	if placed.Placement, err = keys.ParsePlacement(placed.Encoded); err != nil {
		return err
	}
	config, p := s.Cluster.Config(), placed.Placement
	if !slices.ContainsFunc(slices.Concat(p.Owner, p.Next), func(shard uint32) bool { return config.IsShardRetired(int(shard)) }) {
		return nil
	}
	shards := slices.DeleteFunc(owners(p), config.IsShardRetired)
	if len(shards) == 0 {
		shards = config.Shards()
	}
	if _, err := write(ctx, s, placed, &wire.Placement{Owner: balance(p.Owner, shards)}); err != nil {
		return err
	}
	s.Say("The placement named a retired shard. Shards %v have taken its partitions, and are loading them.", shards)
	return nil
}
