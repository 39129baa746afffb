package questions

import (
	"cmp"
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// restrictOldIDs comes before a release. An old id that the upgrade has listed may have the text that moved, so it first
// gets the restrictions of every id that this went to.
// It returns the copies which say that those ids are in service, for when the version store has the answer.
func (s Service) restrictOldIDs(ctx context.Context, answer *wire.Answer) (stays []*picketv1.CopyRestrictions, _ error) {
	var ids []string
	for _, hop := range answer.Hops {
		if hop.Kind == wire.Hop_KIND_NEW_ID && answer.Release {
			ids = append(ids, strings.TrimPrefix(hop.Taker, "doc:"))
		}
	}
	tracer := versions.NewTracer(func(keys, prefixes [][]byte) ([]*wire.Op, error) {
		return s.Backend.Get(ctx, token.Versions, &wire.GetRequest{Keys: keys, Prefixes: prefixes})
	})
	var copies []*picketv1.CopyRestrictions
	for _, id := range distinct(ids) {
		standing := feedmoves.StandingOf(tracer.Record(id))
		if !standing.HasEnded() {
			continue
		}
		stays = append(stays, feedmoves.Renumbering{From: id, To: id, EndsAt: standing.LeftAt, Stays: true}.Copy(true))
		for _, later := range tracer.StandsFor(id) {
			copies = append(copies, &picketv1.CopyRestrictions{
				From: "doc:" + later, To: "doc:" + id, Placed: true, Guessed: true, Declared: true, KeepsLinks: true,
			})
		}
	}
	if err := tracer.Err(); err != nil || len(copies) == 0 {
		return stays, err
	}
	return stays, s.Backend.Restrict(ctx, copies)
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
