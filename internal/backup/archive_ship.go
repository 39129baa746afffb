package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// shipEvery bounds what the loss of a site costs, together with the time that one entry takes to write.
	shipEvery = time.Second
	// entryOps is about the most ops of each store in one entry, so that a backlog is saved in steps.
	entryOps = 20_000
)

// A shipper adds the cluster's changes to the archive's log.
type shipper struct {
	*archiving
	index *index
	// pairing has released the pair of the log's head. It is nil if the stores can't be followed from there.
	pairing *fence.Pairing
	// format is that of the last entry that this one has made.
	format int
}

// ship adds entries until another writer has added one, or something fails.
func (a *archiving) ship(ctx context.Context) error {
	return withIndex(ctx, a.Session, 0, func(x *index) error {
		s := &shipper{archiving: a, index: x}
		if err := s.resume(ctx); err != nil && !errors.Is(err, fence.ErrGone) {
			return err
		}
		for {
			began := time.Now()
			if a.head.Load().Number%yieldEvery == 0 {
				if must, err := a.mustYield(ctx); must || err != nil {
					return err
				}
			}
			caughtUp, err := s.addEntry(ctx)
			if errors.Is(err, archive.ErrExists) {
				return nil
			}
			if a.tendSnapshots(ctx); err != nil { // a full archive may have room once old objects are deleted
				return err
			}
			if caughtUp && !clock.Sleep(ctx, shipEvery-time.Since(began)) {
				return nil
			}
			// After a long pause the next number may be free only because the retention has deleted its entry.
			own := a.head.Load()
			if err := a.look(ctx); err != nil || a.head.Load() != own {
				return err
			}
		}
	})
}

// resume goes on from the log's head, or returns fence.ErrGone if the stores have moved on to where it can't be followed.
func (s *shipper) resume(ctx context.Context) error {
	head := s.head.Load()
	if len(head.LastChanges) < len(token.Stores) {
		return fence.ErrGone
	}
	if err := checkNotAhead(ctx, s.Session, head); err != nil {
		return err
	}
	var positions [2]*wire.Position
	for _, of := range token.Stores {
		from := pairOf(head.Pair)[of]
		positions[of] = &wire.Position{Point: from.Wire()}
		now, err := s.Fence(ctx, of)
		if err != nil || !token.PointOf(now).Covers(from) {
			return cmp.Or(err, fence.ErrGone)
		}
		if _, err := follow(ctx, s.Session, of, from); err != nil {
			return err
		}
	}
	s.pairing = fence.NewPairing(positions)
	_, _, err := s.pairing.Release(entryOps)
	return err
}

// A target is where both stores were at some moment.
type target struct {
	positions [2]*wire.Position
	pair      token.Pair
	// time is a checked time from before they were asked, and began is this process's from before that.
	time  int64
	began time.Time
	// final says that neither will take another write.
	final     bool
	retention cluster.Retention
}

func (s *shipper) readTarget(ctx context.Context) (_ target, err error) {
	t := target{began: time.Now(), final: true}
	now, err := s.PastTime(ctx, s.Clock)
	if err != nil {
		return t, err
	}
	t.time = now.UnixMicro()
	for _, of := range token.Stores {
		at, err := s.Fence(ctx, of)
		if err != nil {
			return t, err
		}
		found, err := s.Stores[of].Get(ctx, &wire.GetRequest{Keys: [][]byte{keys.LossKey, keys.RestoringKey}, AtLeast: at.Revision})
		if err != nil {
			return t, err
		}
		if len(found.Ops) > 0 && bytes.Equal(found.Ops[0].Key, keys.LossKey) {
			return t, fmt.Errorf("the %s has lost writes, and waits for picket release", of)
		}
		t.positions[of], t.pair[of] = found.Position, token.PointOf(found.Position.Point)
		t.final = t.final && len(found.Ops) > 0 && string(found.Ops[0].Value) == handedOver
	}
	t.retention, err = s.Retention(ctx)
	return t, err
}

// addEntry reports whether the entry has every write that was acknowledged before the call, and all content that can be had.
func (s *shipper) addEntry(ctx context.Context) (caughtUp bool, _ error) {
	head := s.head.Load()
	recalled, err := s.recallOwed(ctx, head)
	if err != nil {
		return false, err
	}
	t, err := s.readTarget(ctx)
	if err != nil {
		return false, err
	}
	e := &wire.ArchiveEntry{
		Number: head.Number + 1, Start: head.Start, Cluster: t.pair[token.Versions].History, Writer: s.Name,
		After: head.Pair, LastChanges: slices.Clone(head.LastChanges), KeepSupersededMs: t.retention.Wire().KeepSupersededMs,
		Periods: periodsToWire(s.settings.Periods),
	}
	if s.pairing == nil {
		s.Log.Info("the archive's log starts anew, and needs a snapshot", "entry", e.Number)
		s.pairing = fence.NewPairing(t.positions)
		e.Kind, e.Start, e.After, e.LastChanges = wire.ArchiveEntry_KIND_START, e.Number, nil, []*wire.Change{{}, {}}
	}
	changes, err := s.release(ctx, t.pair)
	if err != nil {
		return false, err
	}
	if s.format < format {
		if s.format, err = formatSoFar(ctx, s.Session); err != nil {
			return false, err
		}
	}
	pair, _ := s.pairing.Pair()
	e.Pair, e.Format = pointsOf(pair), uint32(s.format)
	for _, of := range token.Stores {
		if n := len(changes[of]); n > 0 {
			e.LastChanges[of] = &wire.Change{Revision: changes[of][n-1].Revision, Time: changes[of][n-1].Time}
		}
	}
	t.date(e, head)
	if e.Kind == wire.ArchiveEntry_KIND_CHANGES {
		if !pair.Covers(t.pair) { // the recalled records may be later than this entry
			recalled = head
		}
		e.OwedParts = slices.Clone(recalled.OwedParts)
		err := s.pack(ctx, e, recalled.Owed, changes)
		if err == nil && t.positions[token.Versions].ProtocolInForce() >= owedPartsProtocol {
			err = s.log.setOwedAside(ctx, e)
		}
		if err != nil {
			s.log.discardParts(ctx, e)
			return false, err
		}
	}
	e.Written, e.Final = t.time+time.Since(t.began).Microseconds(), t.final && pair.Covers(t.pair) && countOwed(e) == 0
	if err := s.log.write(ctx, logFolder, e); err != nil {
		return false, err
	}
	s.noteHead(e)
	return pair.Covers(t.pair) && (countOwed(e) == 0 || countOwed(e) >= countOwed(head)), nil
}

// release returns the changes up to a closed pair that covers the target, or to an earlier one if those are too many.
func (s *shipper) release(ctx context.Context, target token.Pair) (all [2][]*wire.Change, _ error) {
	for ops := 0; ; {
		changes, moved, err := s.pairing.Release(entryOps)
		if err != nil {
			return all, err
		}
		for _, of := range token.Stores {
			all[of] = append(all[of], changes[of]...)
			for _, change := range changes[of] {
				ops += 1 + len(change.Ops)
			}
		}
		pair, closed := s.pairing.Pair()
		if closed && (pair.Covers(target) || ops >= entryOps) {
			return all, nil
		}
		if moved {
			continue
		}
		// A store whose changes wait for the other's is not read further, or a long backlog would all be in memory.
		waits := func(of token.Store) bool {
			_, unstamped := s.pairing.Unstamped(of)
			return !unstamped && pair[of] != s.pairing.Received(of)
		}
		for _, of := range token.Stores {
			if waits(of) && !waits(of.Other()) {
				continue
			}
			if err := advance(ctx, s.Session, s.pairing, of); err != nil {
				return all, err
			}
		}
	}
}

// pack gives an entry its changes. Content that can't be read now is owed, so a shard that is down holds up no revocation.
func (s *shipper) pack(ctx context.Context, e *wire.ArchiveEntry, owed []*wire.Op, changes [2][]*wire.Change) error {
	// Each entry tries one window of what is owed, and those that fail go to the back.
	tried := owed[:min(len(owed), windowDocuments)]
	e.Owed = slices.Clone(owed[len(tried):])
	p := newPacker(s.log, e, e.Number, func(ctx context.Context, records []*packedRecord) error {
		unread, err := s.index.fetchAll(ctx, records, fetchers)
		for _, r := range unread {
			e.Owed = append(e.Owed, r.op)
		}
		return err
	})
	changes[token.Versions] = slices.Insert(changes[token.Versions], 0, &wire.Change{Ops: tried})
	latest := map[string]*wire.Op{}
	for _, of := range token.Stores {
		for _, change := range changes[of] {
			for _, op := range change.Ops {
				if !belongs(of, op.Key) {
					continue
				}
				if of == token.Versions {
					latest[string(op.Key)] = op
				}
				if err := p.add(ctx, of, change, op); err != nil {
					return err
				}
			}
		}
	}
	err := p.finish(ctx)
	e.Owed = stillOwed(e.Owed, latest)
	return err
}
