package write

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	prints "larkmoor.example/picket/internal/text/fingerprint"
)

// Release 0.1.1 dropped a retraction whose text it couldn't read when the correction was put. Only the store's history
// still shows that. Each such document gets the record of any other whose retracted text is forgotten.

const seekRetry = 250 * time.Millisecond

var forgottenSoughtKey = keys.Derived.Key("forgotten sought")

// seekForgotten does that once for each cluster. Gateways may race: the write expects every old value.
func (svc *Service) seekForgotten(ctx context.Context) {
	var dropped droppedRetractions
	var isLong bool
	for {
		found, err := loadBackend{svc}.Read(ctx, &wire.GetRequest{Keys: [][]byte{forgottenSoughtKey}})
		if err == nil && len(found.Ops) == 0 {
			if dropped == nil {
				dropped, err = svc.readDropped(ctx, found.Position)
				isLong = svc.seeksForgotten.Swap(len(dropped) > 0)
			}
			// A history of one page costs nothing to read at each start, so a new cluster gets no write.
			if err == nil && (len(dropped) > 0 || isLong) {
				err = svc.saveForgotten(ctx, slices.Sorted(maps.Keys(dropped)))
			}
		}
		if err == nil {
			svc.seeksForgotten.Store(false)
			return
		}
		svc.Log.Debug("the search for forgotten retractions will be tried again", "cause", err)
		if !clock.Sleep(ctx, seekRetry) {
			return
		}
	}
}

// readDropped reads the history up to the upgrade, or else all that is kept.
func (svc *Service) readDropped(ctx context.Context, at *wire.Position) (droppedRetractions, error) {
	buckets := keys.Through(keys.Partitions - 1)
	buckets.Add(keys.BucketOf(keys.LinkedKey))
	log, dropped := past.Log{Client: svc.Stores[token.Versions], History: at.Point.History, Retry: past.Once}, droppedRetractions{}
	err := log.FromOldest(ctx, at, func(after uint64) (err error) {
		for pages := 0; after < at.Point.Revision && err == nil; pages++ {
			if pages > 0 {
				svc.seeksForgotten.Store(true)
			}
			var changes []*wire.Change
			changes, after, err = log.Page(ctx, after, buckets, true)
			for _, change := range changes {
				for _, op := range change.Ops {
					if bytes.Equal(op.Key, keys.LinkedKey) {
						return err
					}
					err = errors.Join(err, dropped.note(op))
				}
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return dropped, nil
}

// droppedRetractions has the ids of those documents, and of the places that their files went to.
type droppedRetractions map[string]bool

func (d droppedRetractions) note(op *wire.Op) error {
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
		len(prints.Marks(is.Marks).Without(was.Marks)) > 0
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

func (svc *Service) saveForgotten(ctx context.Context, ids []string) error {
	write := &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: forgottenSoughtKey, Value: []byte{1}, Expected: []byte{}}}}
	for batch := range slices.Chunk(ids, markBatch) {
		req := &wire.GetRequest{}
		for _, id := range batch {
			req.Keys = append(req.Keys, keys.VersionKey(id))
		}
		records, err := svc.GetLatest(ctx, token.Versions, req)
		if err != nil {
			return err
		}
		for _, op := range records {
			var v wire.Version
			if err := v.UnmarshalVT(op.Value); err != nil {
				return err
			}
			v.Forgotten = true
			value, _ := v.MarshalVT() // it has just been decoded
			write.Entries = append(write.Entries, &wire.RawWrite_Entry{Key: op.Key, Value: value, Expected: op.Value})
		}
	}
	_, err := svc.ownWrite().commit(ctx, &wire.VersionCommand{Raw: write}, &wire.VersionResult{})
	return err
}
