package gate

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/store"
)

// MirrorTimeout is how long a request waits for the mirror to reach its fence.
const MirrorTimeout = 3 * time.Second

// A Source gives fences and snapshots. Gateways use [Following], and tests script their own.
type Source interface {
	// BeginFence starts a fence, which covers every write acknowledged before the call.
	BeginFence() PendingFence
	// AtSnapshot calls read with one snapshot no older than bound, once the mirror has it.
	AtSnapshot(ctx context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error
	// AwaitMirror returns once the mirror has reached a pair, or ctx ends.
	AwaitMirror(ctx context.Context, pair token.Pair)
}

// A PendingFence is on its way, and calling it waits. presented is what the request already knows to have been written.
type PendingFence func(ctx context.Context, presented token.Pair) (fence.Fence, error)

// Following returns the Source of a gateway whose follower mirrors the stores.
func Following(follower *mirror.Follower, stores [2]*store.Client) Source {
	return &following{follower, stores}
}

type following struct {
	follower *mirror.Follower
	stores   [2]*store.Client
}

type roundResult struct {
	fence fence.Fence
	// again says that another round may succeed. The fencer bounds the attempts.
	again bool
	err   error
}

func (s *following) BeginFence() PendingFence {
	result := make(chan roundResult, 1)
	noteIdle := s.joinRound(0, result)
	return func(ctx context.Context, presented token.Pair) (fence.Fence, error) {
		f, err := s.awaitRounds(ctx, result, noteIdle)
		if err == nil {
			s.confirmPresented(ctx, presented, f.Pair)
		}
		return f, err
	}
}

func (s *following) joinRound(attempt int, result chan<- roundResult) (noteIdle func()) {
	return s.follower.Fencer.Query(attempt, func(f fence.Fence, again bool, err error) { result <- roundResult{f, again, err} })
}

func (s *following) awaitRounds(ctx context.Context, result chan roundResult, noteIdle func()) (fence.Fence, error) {
	for attempt := 1; ; attempt++ {
		if len(result) == 0 {
			s.follower.Fencer.Hurry()
			noteIdle()
		}
		select {
		case r := <-result:
			if !r.again {
				return r.fence, r.err
			}
			noteIdle = s.joinRound(attempt, result)
		case <-ctx.Done():
			return fence.Fence{}, ctx.Err()
		}
	}
}

// confirmPresented asks a store to confirm a request's token that is newer than the fence. Nearly always the write is
// just very recent. But if the store has lost the write, the token may be the only evidence of that.
func (s *following) confirmPresented(ctx context.Context, presented, fenced token.Pair) {
	for i, point := range presented {
		if !fenced[i].Covers(point) && token.SameOrigin(point.History, fenced[i].History) {
			go func() { _ = s.stores[i].Confirm(context.WithoutCancel(ctx), point.Wire()) }() // the mirror will tell
		}
	}
}

func (s *following) AtSnapshot(ctx context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error {
	m, err := s.follower.Mirror()
	if err != nil {
		return err
	}
	// The mirror may have writes that were sent after the fence, and a snapshot's time is no earlier than those.
	readNow := func(snap *mirror.Snapshot) {
		snap.AdvanceTo(s.follower.Fencer.Time())
		read(snap)
	}
	try := func() error {
		if user == "" && isSelecting(ctx) {
			return m.ReadHeld(bound, readNow)
		}
		return m.Read(bound, user, readNow)
	}
	if err = try(); !errors.Is(err, mirror.ErrBehind) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, MirrorTimeout)
	defer cancel()
	if m.Wait(ctx, func(p mirror.Progress) bool { return p.Closed != token.Pair{} && p.Closed.Covers(bound.Pair) }) == nil {
		if err = try(); !errors.Is(err, mirror.ErrBehind) {
			return err
		}
	}
	return refusal.Unavailable(refusal.CatchingUp, "this gateway has not caught up with the stores")
}

func (s *following) AwaitMirror(ctx context.Context, pair token.Pair) {
	if m, err := s.follower.Mirror(); err == nil {
		_ = m.Wait(ctx, func(p mirror.Progress) bool { return p.Closed.Covers(pair) }) // the caller goes on either way
	}
}
