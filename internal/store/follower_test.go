package store_test

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// A poll's changes need the mirror's write lock. Waiting for it must not hold up the replies behind them.
func TestFencesGoOnWhileTheMirrorIsLocked(t *testing.T) {
	permissions, versions := startGroup(t, 1, 0), startGroup(t, 1, 0)
	var wall clock.Clock
	follower := mirror.NewFollower([2]*store.Client{permissions.client, versions.client}, wall, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { follower.Run(ctx) })

	whileLocked := func(*mirror.Snapshot) {
		for i := range 3 {
			at := permissions.write(&wire.Op{Key: keys.Control.Key("k"), Value: []byte{byte(i)}})
			fence, err := follower.Fence(ctx, token.Permissions)
			require.NoError(t, err)
			require.GreaterOrEqual(t, fence.Revision, at.Revision)
		}
	}
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if m, err := follower.Mirror(); err == nil && m.Read(token.Token{}, "", whileLocked) == nil {
			return
		}
		require.Less(t, time.Since(began), patience)
	}
}
