package audit

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/audit/copies"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// anchorEvery bounds how much of a trail can be lost or rewritten unnoticed.
	anchorEvery = 2 * time.Second
	// The last anchor and the last copy get little time, since the other nodes may be stopping too. The next
	// start makes up for them.
	lastAnchorTimeout, lastCopyTimeout = 500 * time.Millisecond, 1500 * time.Millisecond
	retryPause                         = 100 * time.Millisecond
)

// A chain is the one that this gateway is writing.
type chain struct {
	*trail.Writer
	stream *copies.Stream
	began  int64
	// failure is set while anchors fail.
	failure atomic.Pointer[anchorFailure]
	// disputed says that the store's anchor is not the one that this process wrote last.
	disputed atomic.Bool
	// mu puts its anchors in order.
	mu       sync.Mutex
	anchored atomic.Pointer[wire.Anchor]
}

type anchorFailure struct {
	since time.Time
	cause error
}

// keepChains writes one chain after another: a disk error ends a chain, not the gateway.
func (s *Service) keepChains(ctx context.Context) {
	if s.MayBegin != nil {
		select {
		case <-s.MayBegin:
		case <-ctx.Done():
			return
		}
	}
	for {
		if s.witness.revision() == 0 {
			s.problem.Store(new("waiting for a majority of the version store"))
		} else if err := s.keepChain(ctx); err != nil && ctx.Err() == nil {
			s.hasFailed.Store(true)
			if old := s.problem.Swap(new(err.Error() + "; it tries again by itself")); *old != *s.problem.Load() {
				s.Log.Error("the audit trail can't be written, so reads are refused", "cause", err)
			}
			clock.Sleep(ctx, 5*retryPause)
		}
		if !clock.Sleep(ctx, retryPause/5) {
			return
		}
	}
}

func (s *Service) keepChain(ctx context.Context) error {
	if err := s.anchorClosed(ctx); err != nil {
		return fmt.Errorf("anchoring the end of its last chain: %w", err)
	}
	dir := s.keeper.Dir(s.Node.Name)
	age := min(time.Hour, s.Cluster.Config().Settings.HistoryKeep/16)
	writer, err := trail.Create(trail.Options{
		Dir: dir, Revision: s.witness.revision, SegmentAge: age,
		OffersEarly: func() bool { return protocol.InForce(wire.RulesProtocol) },
	})
	if err != nil {
		return err
	}
	c := &chain{
		Writer: writer,
		stream: copies.NewStream(s.nodes, copies.SendOver(s.peers), s.Node.Name, dir, writer),
		began:  s.Clock.Now().UnixMicro(),
	}
	// The store learns of the chain before its first entry, so that even a chain that is wholly lost is known.
	for ctx.Err() == nil {
		err := s.anchor(ctx, c, wire.Anchor_END_OPEN)
		if err == nil {
			break
		}
		s.problem.Store(new("the version store has not taken its first anchor: " + refusal.Message(err)))
		clock.Sleep(ctx, retryPause)
	}
	err = s.keepOpen(ctx, c)
	return cmp.Or(s.close(context.WithoutCancel(ctx), c), err)
}

// keepOpen lets responses into a chain, and copies and anchors it, until it fails or ctx ends.
func (s *Service) keepOpen(ctx context.Context, c *chain) (err error) {
	if ctx.Err() != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var workers sync.WaitGroup
	workers.Go(func() {
		defer cancel()
		err = c.stream.Run(ctx)
	})
	workers.Go(func() {
		clock.Every(ctx, anchorEvery, func() {
			if err := s.anchor(ctx, c, wire.Anchor_END_OPEN); err != nil && ctx.Err() == nil {
				s.Log.Warn("the audit trail's anchor is late", "cause", err)
			}
		})
	})
	s.chain.Store(c)
	select {
	case <-ctx.Done():
	case <-c.Failed():
	}
	s.problem.Store(new("its last chain has just ended"))
	s.chain.Store(nil)
	cancel()
	workers.Wait()
	return err
}

// close ends a chain. If its last copy or anchor fails, it is made later.
func (s *Service) close(ctx context.Context, c *chain) error {
	err, end := c.Close(), wire.Anchor_END_CLOSED
	if err != nil { // entries whose sync failed may be on disk
		end = wire.Anchor_END_RECOVERED
	} else {
		err = s.noteClosed(c)
	}
	var last sync.WaitGroup
	last.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, lastCopyTimeout)
		defer cancel()
		_ = c.stream.Finish(ctx)
	})
	last.Go(func() {
		s.witness.awaitDates(ctx)
		ctx, cancel := context.WithTimeout(ctx, lastAnchorTimeout)
		defer cancel()
		_ = s.anchor(ctx, c, end)
	})
	last.Wait()
	return err
}

// anchor records a chain's head in the version store, unless it is there already.
func (s *Service) anchor(ctx context.Context, c *chain, end wire.Anchor_End) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	next, old := c.Head().Anchor(s.witness.revision(), end), c.anchored.Load()
	if old.GetEnd() != wire.Anchor_END_OPEN {
		return nil
	}
	next.Began, next.Acknowledged, next.NotesClose = c.began, s.witness.takeDated(), true
	news := old == nil || next.Number != old.Number || end != old.End || len(next.Acknowledged) > 0
	if !news && !c.disputed.Load() && c.failure.Load() == nil {
		return nil
	}
	began := time.Now()
	if err := s.writeAnchor(ctx, s.Node.Name, c.Chain, nil, next); err != nil {
		c.failure.CompareAndSwap(nil, &anchorFailure{began, err})
		return err
	}
	c.anchored.Store(next)
	c.failure.Store(nil)
	c.disputed.Store(false)
	return nil
}

// confirmAnchor has the open chain anchored again if a clone has ended it, or the store has gone back.
func (s *Service) confirmAnchor(stored *trail.Chain) {
	c := s.chain.Load()
	if c == nil || c.Chain != stored.ID {
		return
	}
	if stored.Latest == nil || stored.Latest.End != wire.Anchor_END_OPEN ||
		stored.Latest.Number < c.anchored.Load().Number {
		c.disputed.Store(true)
	}
}

// writeAnchor replaces a chain's anchor, or deletes it if next is nil. If expected is set, the store must have that.
func (s *Service) writeAnchor(
	ctx context.Context,
	gateway string,
	chain uint64,
	expected, next *wire.Anchor,
) (err error) {
	entry := &wire.RawWrite_Entry{Key: trail.AnchorKey(gateway, chain), Delete: next == nil}
	if entry.Value, err = next.MarshalVT(); err != nil {
		return err
	}
	if entry.Expected, err = expected.MarshalVT(); err != nil {
		return err
	}
	body, err := (&wire.VersionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{entry}}}).MarshalVT()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, anchorEvery)
	defer cancel()
	_, err = s.Stores[token.Versions].Write(ctx, &wire.Command{Author: s.Node.Name, Stamp: &wire.Point{}, Body: body})
	return err
}

// openChain is the keeper's Open.
func (s *Service) openChain(ctx context.Context, anchorFirst bool) (chain, number uint64) {
	c := s.chain.Load()
	if c == nil {
		return 0, 0
	}
	number = c.Head().Number
	if anchorFirst {
		s.witness.awaitDates(ctx)
		_ = s.anchor(ctx, c, wire.Anchor_END_OPEN) // the caller sees from the anchors whether it failed
	}
	return c.Chain, number
}
