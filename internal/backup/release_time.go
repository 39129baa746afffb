package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// noteRelease records when a cluster was first released. If that fails, the audit only stays in doubt about later times too.
func noteRelease(ctx context.Context, s *operator.Session, at time.Time) {
	now := binary.AppendVarint(nil, at.Truncate(time.Millisecond).UnixMicro()) // as --from is printed
	if _, err := s.Write(ctx, token.Versions, operator.Swap(keys.ReleasedKey, nil, now)); err != nil && !operator.Changed(err) {
		s.Say("The time of the release was not recorded, so picket audit who will go on searching the old cluster's trail: %v", err)
	}
}

// noteEarlierRelease dates a release that 0.3.0 made, by the end of the hold in the permission store's history.
// If that no longer tells, the start of the history stands in for it.
func noteEarlierRelease(ctx context.Context, s *operator.Session) error {
	o, err := readOrigin(ctx, s)
	if err != nil || o == nil {
		return err
	}
	if noted, err := readRecord(ctx, s, token.Versions, keys.ReleasedKey); err != nil || noted != "" {
		return err
	}
	var found *wire.GetResponse
	err = operator.Retry(ctx, func() (err error) {
		found, err = readFenced(ctx, s.Stores[token.Permissions])
		return err
	})
	now, earliest := token.PointOf(found.GetPosition().GetPoint()), int64(0)
	endsHold := func(op *wire.Op) bool { return op.Deleted && bytes.Equal(op.Key, keys.HoldKey) }
	after := token.Point{History: now.History, Revision: max(o.LoadedAt.Revision, found.GetPosition().GetKeptAfter())}
	for err == nil && after.Revision < now.Revision {
		var batch *wire.Batch
		batch, err = follow(ctx, s, token.Permissions, after)
		for _, change := range batch.GetChanges() {
			if earliest = cmp.Or(earliest, change.Time); slices.ContainsFunc(change.Ops, endsHold) {
				noteRelease(ctx, s, time.UnixMicro(change.Time))
				return nil
			}
		}
		after.Revision = batch.GetThrough()
	}
	if err != nil || earliest == 0 {
		return err
	}
	hold, err := readHold(ctx, s)
	if err == nil && hold == "" {
		noteRelease(ctx, s, time.UnixMicro(earliest))
	}
	return err
}
