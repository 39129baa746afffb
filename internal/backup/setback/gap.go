package setback

import (
	"context"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Gap returns the time in which a store's lost writes were made. It takes the store's keys.LossKey, and changes nothing.
func Gap(ctx context.Context, s *operator.Session, of token.Store, hold string) (keys.Gap, error) {
	l, err := readLoss(ctx, s, of, keys.LossRevision([]byte(hold)))
	return l.Gap, err
}

// recordGap returns the entries that record a gap, in place of the shorter one that an interrupted release has left.
func recordGap(ctx context.Context, s *operator.Session, of token.Store, gap keys.Gap) ([]*wire.RawWrite_Entry, error) {
	recorded, err := s.Read(ctx, of, &wire.GetRequest{Prefixes: [][]byte{keys.GapsPrefix}})
	if err != nil {
		return nil, err
	}
	entries := []*wire.RawWrite_Entry{{Key: gap.Key()}}
	for key := range recorded.Values {
		if earlier := keys.ParseGap([]byte(key)); earlier.From == gap.From && earlier.To < gap.To {
			entries = append(entries, &wire.RawWrite_Entry{Key: []byte(key), Delete: true})
		}
	}
	return entries, nil
}
