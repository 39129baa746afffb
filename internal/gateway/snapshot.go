package gateway

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/fence"
	"larkmoor.example/picket/internal/mirror"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
)

// mirrorPatience is how long a query waits for the mirror to reach its fence.
const mirrorPatience = 3 * time.Second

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

func errOtherHistory() error {
	return refusal.New(connect.CodeInvalidArgument, refusal.BadToken, "a token in at_least is of another history: another cluster's, or from before a restore")
}

// presented joins the tokens that a request brings.
func (g *gateway) presented(texts []string) (all token.Token, err error) {
	for _, text := range texts {
		t, err := g.tokens.Decode(text)
		if err != nil {
			return all, err
		}
		var ok bool
		if all, ok = all.Join(t); !ok {
			return all, errOtherHistory()
		}
	}
	return all, nil
}

// atSnapshot calls read with one snapshot no older than bound, once the mirror has it.
func (g *gateway) atSnapshot(ctx context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error {
	m, err := g.follower.Mirror()
	if err != nil {
		return err
	}
	if err = m.Read(bound, user, read); !errors.Is(err, mirror.ErrBehind) {
		return err
	}
	patience, cancel := context.WithTimeout(ctx, mirrorPatience)
	defer cancel()
	if m.Wait(patience, func(p mirror.Progress) bool { return p.Closed != token.Pair{} && p.Closed.Covers(bound.Pair) }) == nil {
		if err = m.Read(bound, user, read); !errors.Is(err, mirror.ErrBehind) {
			return err
		}
	}
	return refusal.Unavailable(refusal.CatchingUp, "this gateway has not caught up with the stores")
}

// snapshotNow returns the snapshot that a query without tokens would get.
func (g *gateway) snapshotNow(ctx context.Context) (at token.Token, err error) {
	bound, err := g.beginFence().bound(ctx, token.Token{})
	if err == nil {
		err = g.atSnapshot(ctx, bound, "", func(snap *mirror.Snapshot) { at = snap.Token })
	}
	return at, err
}
