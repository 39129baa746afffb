package questions

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/provisional"
)

// leaveOutOldIDs unlists the rules that a feed's old ids have from their new ones, while they serve nothing but the
// document that has moved. There is no doubt about that one, and so nothing to ask.
func (s Service) leaveOutOldIDs(ctx context.Context, q *queue) error {
	isRule := func(e entry) bool {
		return e.Kind != wire.Restriction_KIND_WAITING && provisional.IsFromNewID(e.Restriction)
	}
	var ids []string
	for _, e := range q.entries {
		if isRule(e) {
			ids = append(ids, strings.TrimPrefix(e.object, "doc:"))
		}
	}
	served, moved := map[string]uint64{}, map[string]uint64{} // the numbers of versions, by object
	for batch := range slices.Chunk(distinct(ids), validate.MaxItems/10) {
		req := &wire.GetRequest{}
		for _, id := range batch {
			req.Keys, req.Prefixes = append(req.Keys, keys.VersionKey(id)), append(req.Prefixes, keys.LinksFromPrefix(id))
		}
		found, err := s.Backend.Get(ctx, token.Versions, req)
		for _, op := range found {
			if keys.BucketOf(op.Key) < keys.Partitions {
				var v wire.Version
				if err = cmp.Or(err, v.UnmarshalVT(op.Value)); !v.Retracted {
					served["doc:"+string(keys.Name(op.Key))] = v.Number
				}
				continue
			}
			var link wire.MoveRecord
			from, _, _ := keys.ParseLinkKey(op.Key)
			err = cmp.Or(err, link.UnmarshalVT(op.Value))
			moved["doc:"+from] = max(moved["doc:"+from], link.Last)
		}
		if err != nil {
			return err
		}
	}
	for i, e := range q.entries {
		q.entries[i].inEffect = e.inEffect && (!isRule(e) || served[e.object] > moved[e.object])
	}
	return nil
}
