package fanout

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/schema/wire"
)

// Ping sends one replica of each shard an empty search, which is answered at once.
// It reports whether every shard answered.
func (x *Index) Ping(ctx context.Context, l *Layout) bool {
	calls := make([]call, len(l.shards))
	for i, shard := range l.shards {
		calls[i] = call{shard: shard, via: lightRoute, method: wire.MethodSearch, accept: func(int, []byte) error { return nil }}
	}
	x.gather(ctx, callerOf(ctx), calls)
	return !slices.ContainsFunc(calls, func(c call) bool { return c.err != nil })
}
