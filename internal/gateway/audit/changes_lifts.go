package audit

import (
	"context"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A lift changes only the frozen records of the place that was left. The history of what has left follows those records too.

// departedFrom has the names of the frozen revocations and ends in the departures of one document or folder.
type departedFrom []string

func (s *Service) readDepartedFrom(ctx context.Context, at token.Token, name string) (names departedFrom, _ error) {
	if !strings.HasPrefix(name, "doc:") && !strings.HasPrefix(name, "folder:") {
		return nil, nil
	}
	store, revision := s.Stores[token.Permissions], at.Pair[token.Permissions].Revision
	prefix := keys.FactKey(name, keys.Departure, "")
	taken, err := store.Get(ctx, &wire.GetRequest{Prefixes: [][]byte{prefix}, AtLeast: revision})
	if err != nil || len(taken.Ops) == 0 {
		return nil, err
	}
	var next []string
	for _, op := range taken.Ops {
		next = append(next, string(op.Key[len(prefix):]))
	}
	for len(next) > 0 { // the departures, then their exclusions, and then the bases of those
		wanted := &wire.GetRequest{AtLeast: revision}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(next))) {
			wanted.Keys = append(wanted.Keys, keys.FrozenKey(name))
		}
		records, err := store.Get(ctx, wanted)
		if err != nil {
			return nil, err
		}
		next = nil
		for _, op := range records.Ops {
			var record wire.Frozen
			if err := record.UnmarshalVT(op.Value); err != nil {
				return nil, err
			}
			next = append(next, record.GetDeparture().GetExclusions()...)
			if base := record.GetRules().GetBase(); base != "" {
				next = append(next, base)
			}
		}
		names = append(names, next...)
	}
	return names, nil
}

func (d departedFrom) owners() (owners [][]byte) {
	for _, name := range d {
		owners = append(owners, keys.FactPrefix(name))
	}
	return owners
}

// isLiftedBy reports whether a row of a change is the lift of one of those revocations or ends.
func (d departedFrom) isLiftedBy(change *wire.Change, row *picketv1.RecordedChange) bool {
	return row.Action == liftAction && slices.ContainsFunc(change.Ops, func(op *wire.Op) bool {
		fact, err := keys.ParseFact(op.Key, nil)
		if err != nil || fact.Relation != keys.Frozen || !slices.Contains(d, fact.Name()) {
			return false
		}
		lifts, _ := describeLifts(op) // the row has come from the same ops
		return slices.ContainsFunc(lifts, func(c *picketv1.RecordedChange) bool { return c.Object == row.Object && c.Subject == row.Subject })
	})
}
