package view

import (
	"context"

	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/store"
)

type fenceResult struct {
	fence fence.Fence
	again bool
	err   error
}

// A pendingFence is on its way while the query does other work.
type pendingFence struct {
	fencer *fence.Fencer
	stores [2]*store.Client
	result chan fenceResult
}

// BeginFence must be called after the query has arrived.
func (v *View) BeginFence() pendingFence {
	p := pendingFence{v.Follower.Fencer, v.Stores, make(chan fenceResult, 1)}
	p.ask(0)
	return p
}

func (p pendingFence) ask(attempt int) {
	p.fencer.Query(attempt, func(f fence.Fence, again bool, err error) { p.result <- fenceResult{f, again, err} })
}

func (p pendingFence) Wait(ctx context.Context) (fence.Fence, error) {
	for attempt := 1; ; attempt++ {
		if len(p.result) == 0 {
			p.fencer.Hurry()
		}
		select {
		case r := <-p.result:
			if !r.again {
				return r.fence, r.err
			}
			p.ask(attempt)
		case <-ctx.Done():
			return fence.Fence{}, ctx.Err()
		}
	}
}

// Bound returns the oldest snapshot that the query may have: no older than the
// fence, nor than what it presented.
func (p pendingFence) Bound(ctx context.Context, presented token.Token) (token.Token, error) {
	f, err := p.Wait(ctx)
	if err != nil {
		return token.Token{}, err
	}
	p.confirmPresented(ctx, presented.Pair, f.Pair)
	bound, ok := presented.Join(token.Token{Pair: f.Pair, Time: f.Time})
	if !ok {
		return token.Token{}, errOtherHistory()
	}
	return bound, nil
}

// confirmPresented asks a store to confirm a request's token that is newer than the fence. Nearly always the write is
// just very recent. But if the store has lost the write, the token may be the only evidence of that.
func (p pendingFence) confirmPresented(ctx context.Context, presented, fenced token.Pair) {
	for s, point := range presented {
		if !fenced[s].Covers(point) && token.SameOrigin(point.History, fenced[s].History) {
			go func() { _ = p.stores[s].Confirm(context.WithoutCancel(ctx), point.Wire()) }() // the mirror will tell
		}
	}
}
