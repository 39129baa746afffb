package gate

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/base/aside"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/schema/content"
)

// An earlyFetch gets a document's content while the fence is on its way, if the user may see it in the mirror as that is.
// It allows nothing: it only stands in for the very fetch that the fenced snapshot calls for.
type earlyFetch struct {
	key       content.Key
	retracted []uint32
	cancel    context.CancelFunc
	// wait returns once content and err are set. It is nil if there is no fetch to stand in.
	wait    func()
	content Content
	err     error
}

func (r *Read) fetchEarly(ctx context.Context, id string, fetch Fetcher) (*earlyFetch, error) {
	var v mirror.Version
	var found bool
	err := r.atUnfenced(ctx, r.bound.Time, func(state *mirror.Snapshot) { v, _, found = state.Document(id) })
	e := &earlyFetch{key: content.Key{Doc: id, ID: v.Content}, retracted: v.RetractedChunks}
	if err != nil || !found {
		return e, err
	}
	ctx, e.cancel = context.WithCancel(ctx)
	e.wait = aside.Do(func() { e.content, e.err = fetch(ctx, e.key, v.Shard, e.retracted) })
	return e, nil
}

// orElse returns a Fetcher that takes the early fetch's outcome if that is of the same content, and only once.
func (e *earlyFetch) orElse(fetch Fetcher) Fetcher {
	return func(ctx context.Context, key content.Key, shard int, retracted []uint32) (Content, error) {
		if e.wait == nil || key != e.key || !slices.Equal(retracted, e.retracted) {
			e.drop()
			return fetch(ctx, key, shard, retracted)
		}
		defer e.cancel()
		e.finish()
		return e.content, e.err
	}
}

// drop returns once the fetch has ended, since a request's fetches must not overlap or outlast it.
func (e *earlyFetch) drop() {
	if e.wait != nil {
		e.cancel()
		e.finish()
	}
}

func (e *earlyFetch) finish() {
	wait := e.wait
	e.wait = nil
	wait()
}
