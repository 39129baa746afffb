package audit

import (
	"context"
	"sync"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

const (
	// anchorEvery bounds how much of a trail can be lost or rewritten unnoticed.
	anchorEvery = 2 * time.Second
	// lastAnchorPatience is short, since the stores may be stopping too. The next start makes up for it.
	lastAnchorPatience = 500 * time.Millisecond
	retryPause         = 100 * time.Millisecond
)

// A chain is the one that this gateway is writing.
type chain struct {
	*trail.Writer
	// mu puts its anchors in order.
	mu       sync.Mutex
	anchored *wire.Anchor
}

// keepChains writes one chain after another: a disk error ends a chain, not the gateway.
func (s *Service) keepChains(ctx context.Context) {
	for {
		if s.witness.revision() == 0 {
			s.problem.Store(new("waiting for a majority of the version store"))
		} else if err := s.keepChain(ctx); err != nil && ctx.Err() == nil {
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
	settings := s.Cluster.Config().Settings
	writer, err := trail.Create(trail.Options{
		Dir: string(s.dir), Background: settings.TrailSync == cluster.SyncInBackground, Revision: s.witness.revision,
		SegmentAge: min(time.Hour, settings.HistoryKeep/16),
	})
	if err != nil {
		return err
	}
	c := &chain{Writer: writer}
	// The store learns of the chain before its first entry, so that even a chain that is wholly lost is known.
	for err := s.anchor(ctx, c, wire.Anchor_END_OPEN); err != nil && clock.Sleep(ctx, retryPause); err = s.anchor(ctx, c, wire.Anchor_END_OPEN) {
		s.problem.Store(new("the version store has not taken its first anchor: " + refusal.Message(err)))
	}
	s.keepAnchored(ctx, c)
	err = c.Close()
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastAnchorPatience)
	defer cancel()
	end := wire.Anchor_END_CLOSED
	if err != nil { // entries whose sync failed may be on disk
		end = wire.Anchor_END_RECOVERED
	}
	_ = s.anchor(last, c, end) // else tidy ends the chain
	return err
}

// keepAnchored lets responses into a chain, until it fails or ctx ends.
func (s *Service) keepAnchored(ctx context.Context, c *chain) {
	if ctx.Err() != nil {
		return
	}
	s.chain.Store(c)
	defer s.chain.Store(nil)
	defer s.problem.Store(new("its last chain has just ended"))
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.Failed():
			return
		case <-time.After(anchorEvery):
			if err := s.anchor(ctx, c, wire.Anchor_END_OPEN); err != nil && ctx.Err() == nil {
				s.Log.Warn("the audit trail's anchor is late", "cause", err)
			}
		}
	}
}

// anchor records a chain's head in the version store, unless it is there already.
func (s *Service) anchor(ctx context.Context, c *chain, end wire.Anchor_End) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	next := c.Head().Anchor(s.witness.revision(), end)
	if old := c.anchored; old != nil && (old.End != wire.Anchor_END_OPEN || old.Number == next.Number && end == old.End) {
		return nil
	}
	err := s.writeAnchor(ctx, c.Chain, next)
	if err == nil {
		c.anchored = next
	}
	return err
}

// writeAnchor deletes the record if anchor is nil.
func (s *Service) writeAnchor(ctx context.Context, chain uint64, anchor *wire.Anchor) error {
	value, err := anchor.MarshalVT()
	if err != nil {
		return err
	}
	entry := &wire.RawWrite_Entry{Key: trail.AnchorKey(s.Node.Name, chain), Value: value, Delete: anchor == nil}
	body, err := (&wire.VersionCommand{Raw: &wire.RawWrite{Entries: []*wire.RawWrite_Entry{entry}}}).MarshalVT()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, anchorEvery)
	defer cancel()
	_, err = s.Stores[token.Versions].Write(ctx, &wire.Command{Author: s.Node.Name, Stamp: &wire.Point{}, Body: body})
	return err
}

// list serves wire.MethodListTrail.
func (s *Service) list(ctx context.Context, req *wire.ListTrailRequest) (resp *wire.ListTrailResponse, err error) {
	resp = &wire.ListTrailResponse{}
	if c := s.chain.Load(); c != nil {
		if req.Anchor {
			_ = s.anchor(ctx, c, wire.Anchor_END_OPEN) // else the newest entries are reported as unanchored
		}
		resp.Chain, resp.Number = c.Chain, c.Head().Number
	}
	resp.Files, err = s.dir.List()
	return resp, err
}

// chains returns this gateway's chains, and the version store's position.
func (s *Service) chains(ctx context.Context) ([]*trail.Chain, *wire.Position, error) {
	anchors, err := trail.ReadAnchors(ctx, s.Stores[token.Versions])
	if err != nil {
		return nil, nil, err
	}
	listing, err := s.list(ctx, &wire.ListTrailRequest{})
	if err != nil {
		return nil, nil, err
	}
	return anchors.Chains(s.Node.Name, listing), anchors.Position, nil
}
