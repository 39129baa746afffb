package migrate

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

// Release 0.1.1 dropped a retraction whose text it couldn't read when the correction was put. Only the store's history
// still shows that. Each such document gets the record of any other whose retracted text is forgotten.

const (
	retryInterval = 250 * time.Millisecond
	// readBatch is how many records are read at a time.
	readBatch = 32
)

// recoveredKey exists once that has been done.
var recoveredKey = keys.Derived.Key("forgotten sought")

// RecoverRetractions does that once for each cluster, and tries until it has or ctx ends. Gateways may race: the write
// expects every old value. busy is set while it is in the middle of a long history, or has yet to save what it found.
func (s Versions) RecoverRetractions(ctx context.Context, log *slog.Logger, busy *atomic.Bool) {
	var dropped droppedRetractions
	var isLong bool
	for {
		found, err := s.Read(ctx, &wire.GetRequest{Keys: [][]byte{recoveredKey}})
		if err == nil && len(found.Ops) == 0 {
			if dropped == nil {
				dropped, err = s.readDropped(ctx, found.Position, func() { busy.Store(true) })
				isLong = busy.Swap(len(dropped) > 0)
			}
			// A history of one page costs nothing to read at each start, so a new cluster gets no write.
			if err == nil && (len(dropped) > 0 || isLong) {
				err = s.saveForgotten(ctx, slices.Sorted(maps.Keys(dropped)))
			}
		}
		if err == nil {
			busy.Store(false)
			return
		}
		log.Debug("the search for forgotten retractions will be tried again", "cause", err)
		if !clock.Sleep(ctx, retryInterval) {
			return
		}
	}
}

func (s Versions) readDropped(ctx context.Context, at *wire.Position, onNextPage func()) (droppedRetractions, error) {
	dropped := droppedRetractions{}
	err := s.scanEarlierHistory(ctx, at, keys.Through(keys.Partitions-1), onNextPage, dropped.note)
	if err != nil {
		return nil, err
	}
	return dropped, nil
}

// droppedRetractions has the ids of those documents, and of the places that their files went to.
type droppedRetractions map[string]bool

func (d droppedRetractions) note(_ *wire.Change, op *wire.Op) error {
	if keys.BucketOf(op.Key) >= keys.Partitions {
		return nil
	}
	var was, is wire.Version
	if err := errors.Join(was.UnmarshalVT(op.Old), is.UnmarshalVT(op.Value)); err != nil {
		return err
	}
	// Release 0.1.0 dated no retraction, and promised nothing of later versions. Since 0.1.2, a debt is kept, or else
	// the title is checked.
	replacesUnmarked := keys.Unmarked(&was) && was.RetractedAt > 0 && is.Number > was.Number && !is.Retracted
	isKnown := keys.IsForgotten(&is) || len(is.Debts) > 0 || is.MarkPages > 0 || is.TitleCheck != nil ||
		len(markset.Without(is.Marks, was.Marks)) > 0
	if id := string(keys.Name(op.Key)); d[id] || replacesUnmarked && !isKnown {
		d[id] = true
		for _, to := range append(is.AlsoMovedTo, is.MovedTo) {
			if to != "" {
				d[to] = true
			}
		}
	}
	return nil
}

func (s Versions) saveForgotten(ctx context.Context, ids []string) error {
	write := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: recoveredKey, Value: []byte{1}, Expected: []byte{}}}}
	for batch := range slices.Chunk(ids, readBatch) {
		req := &wire.GetRequest{}
		for _, id := range batch {
			req.Keys = append(req.Keys, keys.VersionKey(id))
		}
		records, err := s.Read(ctx, req)
		if err != nil {
			return err
		}
		for _, op := range records.Ops {
			var v wire.Version
			if err := v.UnmarshalVT(op.Value); err != nil {
				return err
			}
			v.Forgotten = true
			value, _ := v.MarshalVT() // it has just been decoded
			write.Entries = append(write.Entries, &wire.RawWrite_Entry{Key: op.Key, Value: value, Expected: op.Value})
		}
	}
	return s.Write(ctx, write)
}
