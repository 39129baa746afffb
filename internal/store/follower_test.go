package store_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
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

// A mirror has a row from a replica that gave an entry another effect, and has been saved with it.
func TestAReloadEndsARowThatNoReplicaHas(t *testing.T) {
	permissions, versions := fillStores(t, 1, 1)
	follower := mirror.NewFollower([2]*store.Client{permissions.client, versions.client}, clock.Clock{}, slog.New(slog.DiscardHandler))
	follower.File = filepath.Join(t.TempDir(), mirror.FileName)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { follower.Run(ctx) })
	var m *mirror.Mirror
	require.Eventually(t, func() bool {
		m, _ = follower.Mirror()
		return m != nil
	}, patience, 10*time.Millisecond)

	key, at := keys.Control.Key("odd"), m.Progress().Received[token.Permissions]
	odd := &wire.Change{Revision: at.Revision + 1, Stamp: &wire.Point{}, Ops: []*wire.Op{{Key: key, Value: []byte{1}}}}
	m.Offer(token.Permissions, &wire.Batch{History: at.History, After: at.Revision, Through: odd.Revision, Changes: []*wire.Change{odd}})
	permissions.write(&wire.Op{Key: keys.Control.Key("usual")})
	require.NoError(t, os.WriteFile(follower.File, []byte("the saved mirror"), 0o600))
	require.NotNil(t, m.Control(token.Permissions, key))

	require.NoError(t, follower.Reload(ctx))
	m, err := follower.Mirror()
	require.NoError(t, err)
	require.Nil(t, m.Control(token.Permissions, key))
	saved, _ := os.ReadFile(follower.File) // the new mirror may have been saved since
	require.NotEqual(t, "the saved mirror", string(saved))
}
