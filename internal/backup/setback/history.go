package setback

import (
	"bytes"
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/base/clock"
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

// shortlyBefore returns a revision after which lie all of the kept changes since a time, and the hour's before it.
func (h history) shortlyBefore(ctx context.Context, micros int64) (uint64, error) {
	return h.RevisionAt(ctx, past.Span{First: h.at.KeptAfter, Last: h.at.Point.Revision}, micros-time.Hour.Microseconds())
}

// last returns the last kept change through a revision that is wanted, without its ops, or nil.
func (h history) last(ctx context.Context, through uint64, isWanted func(*wire.Change) bool) (last *wire.Change, err error) {
	for step := uint64(64); through > h.at.KeptAfter && last == nil && err == nil; step *= 2 {
		after := through - min(through, step)
		err = h.each(ctx, after, through, keys.NewSet(), func(change *wire.Change) error {
			if isWanted(change) {
				last = change
			}
			return nil
		})
		through = after
	}
	return last, err
}

// lastStampedBy returns the revision of the last change that knew no more of the other store than some revision of that.
func (h history) lastStampedBy(ctx context.Context, theirs uint64) (uint64, error) {
	last, err := h.last(ctx, h.at.Point.Revision, func(change *wire.Change) bool {
		return change.Stamp.GetHistory() != 0 && change.Stamp.Revision <= theirs
	})
	return last.GetRevision(), err
}

// knownAt returns a revision in one history of the other store that came before every change here after a revision, or 0.
func (h history) knownAt(ctx context.Context, revision, theirHistory uint64) (uint64, error) {
	last, err := h.last(ctx, revision, func(change *wire.Change) bool { return change.Stamp.GetHistory() == theirHistory })
	return last.GetStamp().GetRevision(), err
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
// Nothing tells when the last lost write was made, so the gap lasts until now.
func readLoss(ctx context.Context, s *operator.Session, of token.Store, held uint64) (loss, error) {
	h, err := openHistory(ctx, s, of)
	if err != nil {
		return loss{}, err
	}
	l := loss{Gap: keys.Gap{To: time.Now().UnixMicro()}}
	if past, err := s.PastTime(ctx, clock.Clock{}); err == nil {
		l.To = max(l.To, past.UnixMicro()) // this machine's clock may be behind
	}
	var foundDate int64
	for held > h.at.KeptAfter && held != l.found && err == nil {
		l.found = held
		err = h.each(ctx, held-1, held, keys.NewSet(keys.Control), func(change *wire.Change) error {
			foundDate = change.Time
			i := slices.IndexFunc(change.Ops, func(op *wire.Op) bool { return bytes.Equal(op.Key, keys.LossKey) && op.Existed })
			if i >= 0 {
				held = keys.LossRevision(change.Ops[i].Old)
			}
			return nil
		})
	}
	if l.found == 0 || err != nil { // the hold has outlasted the store's history
		l.found = max(1, held)
		return l, err
	}
	// The hold is dated by the store's time floor, and so corrects a last change that a leader of protocol 7 has dated late.
	last, err := h.last(ctx, l.found-1, func(*wire.Change) bool { return true })
	l.survived, l.From = last.GetRevision(), min(last.GetTime(), foundDate)
	return l, err
}
