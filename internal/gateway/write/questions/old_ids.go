package questions

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// Reads keep from a feed's old id whoever may not read its document where that is now. That is a question only if the id may
// have a document of its own: the feed has had a line for it with or since the move.

// addOldIDs lists what the present ids of such an id close, and its own rules don't.
func (s Service) addOldIDs(ctx context.Context, q *queue) error {
	hops, err := s.doubtedOldIDs(ctx)
	if err != nil {
		return err
	}
	var objects []string
	for _, hop := range hops {
		objects = append(objects, hop.Giver, hop.Taker)
	}
	facts, err := s.readChains(ctx, objects)
	for _, hop := range hops {
		for _, e := range facts.chainOf(hop.Giver).closesBeyond(facts.chainOf(hop.Taker)) {
			e.Restriction, e.object, e.inEffect = provisional.Passed(e.Restriction, hop), hop.Taker, true
			q.entries = append(q.entries, e)
		}
	}
	return err
}

// doubtedOldIDs returns a hop to each from each of its present ids.
func (s Service) doubtedOldIDs(ctx context.Context) (hops []provisional.Hop, _ error) {
	confirmed := map[string]uint64{}
	for _, of := range []token.Store{token.Permissions, token.Versions} {
		found, err := s.Backend.Get(ctx, of, &wire.GetRequest{Prefixes: [][]byte{keys.OldIDLinePrefix}})
		if err != nil {
			return nil, err
		}
		for _, op := range found {
			confirmed[string(op.Key[len(keys.OldIDLinePrefix):])], _ = binary.Uvarint(op.Value)
		}
	}
	ids := slices.Sorted(maps.Keys(confirmed))
	olds, err := s.readVersions(ctx, ids)
	for _, id := range ids {
		for _, present := range olds[id].GetPresentIds() {
			if olds[id].Number != confirmed[id] {
				hops = append(hops, provisional.Hop{Giver: "doc:" + present, Taker: "doc:" + id, Kind: wire.Hop_KIND_NEW_ID})
			}
		}
	}
	return hops, err
}

// readVersions returns the records of those documents that have one.
func (s Service) readVersions(ctx context.Context, ids []string) (map[string]*wire.Version, error) {
	records := map[string]*wire.Version{}
	for batch := range slices.Chunk(distinct(ids), validate.MaxItems/10) {
		req := &wire.GetRequest{}
		for _, id := range batch {
			req.Keys = append(req.Keys, keys.VersionKey(id))
		}
		found, err := s.Backend.Get(ctx, token.Versions, req)
		for _, op := range found {
			v := &wire.Version{}
			records[string(keys.Name(op.Key))], err = v, cmp.Or(err, v.UnmarshalVT(op.Value))
		}
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}
