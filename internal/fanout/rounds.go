package fanout

import (
	"context"
	"sync"
)

// Rounds counts one request's serial rounds to the index: the longest chain of waits for it, each of which began after the
// last had ended. Hedges and retries belong to their round. It is safe for concurrent use.
type Rounds struct {
	mu    sync.Mutex
	count uint32
}

type roundsKey struct{}

// CountRounds returns a context whose calls to the index are counted.
func CountRounds(ctx context.Context, rounds *Rounds) context.Context {
	return context.WithValue(ctx, roundsKey{}, rounds)
}

// CountBeside returns a context for calls that are made beside those of ctx, and so follow none of them, however late they
// are scheduled. Call join once both have ended.
func CountBeside(ctx context.Context) (beside context.Context, join func()) {
	rounds := roundsOf(ctx)
	if rounds == nil {
		return ctx, func() {}
	}
	own := &Rounds{count: rounds.Count()}
	return CountRounds(ctx, own), func() { rounds.raise(own.Count()) }
}

func roundsOf(ctx context.Context) *Rounds {
	rounds, _ := ctx.Value(roundsKey{}).(*Rounds)
	return rounds
}

// Count returns the rounds that have ended.
func (r *Rounds) Count() uint32 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.count
}

// end counts a round that began when so many had ended.
func (r *Rounds) end(before uint32) { r.raise(before + 1) }

func (r *Rounds) raise(to uint32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.count = max(r.count, to)
}
