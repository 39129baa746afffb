package gate

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
)

// slowStores is a Source whose fences take some time, as does a wait for its mirror.
type slowStores struct {
	*lazyStores
	fenceTakes, mirrorTakes time.Duration
}

func (s slowStores) BeginFence() PendingFence {
	pending := s.lazyStores.BeginFence()
	return func(ctx context.Context, presented token.Pair) (fence.Fence, error) {
		select {
		case <-time.After(s.fenceTakes):
			return pending(ctx, presented)
		case <-ctx.Done():
			return fence.Fence{}, ctx.Err()
		}
	}
}

func (s slowStores) AwaitMirror(ctx context.Context, pair token.Pair) {
	select {
	case <-time.After(s.mirrorTakes):
		s.lazyStores.AwaitMirror(ctx, pair)
	case <-ctx.Done():
	}
}

func TestCatchingUpEndsWithTheMirrorOrTheFence(t *testing.T) {
	for _, mirrorTakes := range []time.Duration{time.Millisecond, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			stores := slowStores{storesAt(t, granted), 10 * time.Millisecond, mirrorTakes}
			r := readAsAna(t, stores)
			require.Len(t, search(t, r), 1)

			stores.acknowledged = revoked
			began := time.Now()
			require.NoError(t, r.CatchUp(t.Context(), [2]uint64{revoked, revoked}))
			require.Empty(t, search(t, r))
			require.Equal(t, min(stores.fenceTakes, mirrorTakes), time.Since(began))
		})
	}
}

func TestCatchingUpIsNoSubstituteForTheFirstFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := readAsAna(t, slowStores{storesAt(t, revoked), time.Second, time.Millisecond})
		require.NoError(t, r.CatchUp(t.Context(), [2]uint64{granted, granted}))
		require.Empty(t, search(t, r))
	})
}

// A shard has applied a write that no fence covers yet, and the replica that the mirror follows stalls. To give up
// makes the answer partial.
func TestCatchingUpOutlastsAStallButNotARevisionThatNeverComes(t *testing.T) {
	for mirrorTakes, want := range map[time.Duration]time.Duration{400 * time.Millisecond: 400 * time.Millisecond, time.Hour: aheadTimeout} {
		synctest.Test(t, func(t *testing.T) {
			r := readAsAna(t, slowStores{storesAt(t, granted), 0, mirrorTakes})
			require.Len(t, search(t, r), 1)
			began := time.Now()
			require.NoError(t, r.CatchUp(t.Context(), [2]uint64{revoked, revoked}))
			require.Equal(t, want, time.Since(began))
		})
	}
}
