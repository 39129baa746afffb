package migrate

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Release 0.1.1 let a hold follow a file to a stored version without copying that, so the next edit erased it. Only the
// store's history tells such a version from one that was never held. Each is listed as kept, by a copy that doesn't
// exist, and so a gateway reports it like any other loss, also once the history is gone.

// ListLostVersions does that once for each cluster. holds is all records under keys.HoldsPrefix.
func (s Versions) ListLostVersions(ctx context.Context, holds []*wire.Op) error {
	if len(holds) == 0 {
		return nil
	}
	found, err := s.Read(ctx, &wire.GetRequest{Keys: [][]byte{keys.LossesListedKey}})
	if err != nil || len(found.Ops) > 0 {
		return err
	}
	heldSince := map[string]int64{}
	write := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: keys.LossesListedKey}}}
	for _, op := range holds {
		var records wire.HoldRecords
		if err := records.UnmarshalVT(op.Value); err != nil || len(records.Holds) == 0 {
			return err
		}
		oldest := slices.MinFunc(records.Holds, func(a, b *wire.HoldRecord) int { return cmp.Compare(a.Time, b.Time) })
		heldSince[string(op.Key[len(keys.HoldsPrefix):])] = oldest.Time
	}
	ended, err := s.endedWhileHeld(ctx, found.Position, heldSince)
	if err != nil {
		return err
	}
	for _, op := range holds {
		id := string(op.Key[len(keys.HoldsPrefix):])
		lost, err := s.unlisted(ctx, id, ended[id])
		if err != nil {
			return err
		}
		if len(lost) > 0 { // unless the hold has been released meanwhile
			write.Entries = append(append(write.Entries, lost...), &wire.RawWrite_Entry{Key: op.Key, Value: op.Value, Expected: op.Value})
		}
	}
	return s.Write(ctx, write)
}

// endedWhileHeld returns, by document, the live versions that were replaced or retracted under its present holds.
func (s Versions) endedWhileHeld(ctx context.Context, at *wire.Position, heldSince map[string]int64) (map[string][]uint64, error) {
	buckets := keys.NewSet()
	for id := range heldSince {
		buckets.Add(keys.Partition(id))
	}
	ended := map[string][]uint64{}
	return ended, s.scanEarlierHistory(ctx, at, buckets, func() {}, func(change *wire.Change, op *wire.Op) error {
		if since, held := heldSince[string(keys.Name(op.Key))]; held && since <= change.Time {
			return noteEnd(ended, op)
		}
		return nil
	})
}

func noteEnd(ended map[string][]uint64, op *wire.Op) error {
	var was, is wire.Version
	id, err := string(keys.Name(op.Key)), errors.Join(was.UnmarshalVT(op.Old), is.UnmarshalVT(op.Value))
	if !is.Held {
		delete(ended, id)
	} else if was.Held && !was.Retracted && (is.Retracted || is.Number != was.Number) {
		ended[id] = append(ended[id], was.Number)
	}
	return err
}

// unlisted returns entries that list those of a document's versions which aren't listed as kept.
func (s Versions) unlisted(ctx context.Context, id string, numbers []uint64) (entries []*wire.RawWrite_Entry, _ error) {
	if len(numbers) == 0 {
		return nil, nil
	}
	listed, err := s.Read(ctx, &wire.GetRequest{Prefixes: [][]byte{keys.KeptPrefix(id)}})
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		if !slices.ContainsFunc(listed.GetOps(), func(op *wire.Op) bool { return keys.KeptNumber(op.Key) == number }) {
			value, _ := (&wire.KeptVersion{Copy: keys.CopyID(id, number)}).MarshalVT() // strings always encode
			entries = append(entries, &wire.RawWrite_Entry{Key: keys.KeptKey(id, number), Value: value, Expected: []byte{}})
		}
	}
	return entries, err
}
