package setback

import (
	"bytes"
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A history reads the changes that a store has kept.
type history struct {
	past.Log
	at *wire.Position
}

func openHistory(ctx context.Context, s *operator.Session, of token.Store) (history, error) {
	now, err := s.Fence(ctx, of)
	if err != nil {
		return history{}, err
	}
	h := history{Log: past.Log{Client: s.Stores[of], History: now.History, Retry: operator.Retry}}
	h.at, err = h.Position(ctx, now.Revision)
	return h, err
}

// each visits the changes after one revision and through another, with their ops in some buckets.
func (h history) each(ctx context.Context, after, through uint64, buckets keys.Set, visit func(*wire.Change) error) error {
	for after = max(after, h.at.KeptAfter); after < through; {
		changes, reached, err := h.Page(ctx, after, buckets, true)
		for _, change := range changes {
			if err == nil && change.Revision <= through {
				err = visit(change)
			}
		}
		if after = reached; err != nil {
			return err
		}
	}
	return nil
}

// shortlyBefore returns a revision after which lie all of the kept changes since a time, by any leader's clock.
func (h history) shortlyBefore(ctx context.Context, micros int64) (uint64, error) {
	return h.RevisionAt(ctx, past.Span{First: h.at.KeptAfter, Last: h.at.Point.Revision}, micros-time.Hour.Microseconds())
}

// lastStampedBy returns the revision of the last change that knew no more of the other store than some revision of that.
func (h history) lastStampedBy(ctx context.Context, theirs uint64) (last uint64, err error) {
	for through, step := h.at.Point.Revision, uint64(64); through > h.at.KeptAfter && last == 0 && err == nil; step *= 2 {
		after := through - min(through, step)
		err = h.each(ctx, after, through, keys.NewSet(), func(change *wire.Change) error {
			if change.Stamp.GetHistory() != 0 && change.Stamp.Revision <= theirs {
				last = change.Revision
			}
			return nil
		})
		through = after
	}
	return last, err
}

// beginsAfter reports whether changes since a time may no longer be kept.
func (h history) beginsAfter(micros int64) bool { return h.at.KeptAfter > 0 && h.at.KeptSince > micros }

// A loss is where a store's history has a gap.
type loss struct {
	keys.Gap
	// survived is the revision of the last change before the gap, and found that of the first hold after it.
	survived, found uint64
}

// readLoss takes the revision of a hold. If the store was on hold already then, the losses count as one.
func readLoss(ctx context.Context, s *operator.Session, of token.Store, held uint64) (loss, error) {
	h, err := openHistory(ctx, s, of)
	if err != nil {
		return loss{}, err
	}
	l := loss{}
	for held > h.at.KeptAfter && held != l.found && err == nil {
		l.found = held
		err = h.each(ctx, held-1, held, keys.NewSet(keys.Control), func(change *wire.Change) error {
			l.To = max(l.To, change.Time)
			i := slices.IndexFunc(change.Ops, func(op *wire.Op) bool { return bytes.Equal(op.Key, keys.LossKey) && op.Existed })
			if i >= 0 {
				held = keys.LossRevision(change.Ops[i].Old)
			}
			return nil
		})
	}
	if l.found == 0 { // the hold has outlasted the store's history
		return loss{Gap: keys.Gap{To: time.Now().UnixMicro()}, found: max(1, held)}, err
	}
	for through, step := l.found-1, uint64(64); through > h.at.KeptAfter && l.survived == 0 && err == nil; step *= 2 {
		after := through - min(through, step)
		err = h.each(ctx, after, through, keys.NewSet(), func(change *wire.Change) error {
			l.survived, l.From = change.Revision, change.Time
			return nil
		})
		through = after
	}
	return l, err
}
