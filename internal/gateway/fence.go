package gateway

import (
	"context"

	"larkmoor.example/picket/internal/fence"
	"larkmoor.example/picket/internal/token"
)

type fenceResult struct {
	fence fence.Fence
	again bool
	err   error
}

// A pendingFence is on its way while the query does other work.
type pendingFence struct {
	fencer *fence.Fencer
	result chan fenceResult
}

// beginFence must be called after the query has arrived.
func (g *gateway) beginFence() pendingFence {
	p := pendingFence{g.follower.Fencer, make(chan fenceResult, 1)}
	p.ask(0)
	return p
}

func (p pendingFence) ask(attempt int) {
	p.fencer.Query(attempt, func(f fence.Fence, again bool, err error) { p.result <- fenceResult{f, again, err} })
}

func (p pendingFence) wait(ctx context.Context) (fence.Fence, error) {
	for attempt := 1; ; attempt++ {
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

// bound returns the oldest snapshot that the query may have: no older than the
// fence, nor than what it presented.
func (p pendingFence) bound(ctx context.Context, presented token.Token) (token.Token, error) {
	f, err := p.wait(ctx)
	if err != nil {
		return token.Token{}, err
	}
	bound, ok := presented.Join(token.Token{Pair: f.Pair, Time: f.Time})
	if !ok {
		return token.Token{}, errOtherHistory()
	}
	return bound, nil
}
