package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// fillStores gives every document a folder, which grants a group that Ana is in. Every third document blocks her.
func fillStores(t testing.TB, documents, folders int) (permissions, versions *group) {
	permissions, versions = startGroup(t, 1, 0), startGroup(t, 1, 0)
	fill := func(g *group, n int, opsOf func(i int) []*wire.Op) {
		for from := 0; from < n; from += 5000 {
			var ops []*wire.Op
			for i := from; i < min(n, from+5000); i++ {
				ops = append(ops, opsOf(i)...)
			}
			g.write(ops...)
		}
	}
	var both sync.WaitGroup
	both.Go(func() {
		fill(versions, documents, func(i int) []*wire.Op { return []*wire.Op{versionOf(i)} })
	})
	fill(permissions, folders, func(i int) []*wire.Op {
		group := fmt.Sprint("group:", i%6000)
		return []*wire.Op{
			{Key: keys.FactKey(fmt.Sprint("folder:", i), keys.Viewer, group)},
			{Key: keys.FactKey("user:ana", keys.MemberOf, group)},
		}
	})
	fill(permissions, documents, func(i int) []*wire.Op {
		doc := fmt.Sprint("doc:claim-", i)
		ops := []*wire.Op{{Key: keys.FactKey(doc, keys.Parent, ""), Value: fmt.Append(nil, i%folders)}}
		if i%3 == 0 {
			ops = append(ops, &wire.Op{Key: keys.FactKey(doc, keys.Blocked, "user:ana")})
		}
		return ops
	})
	both.Wait()
	return permissions, versions
}

func versionOf(i int) *wire.Op {
	value, _ := (&wire.Version{Number: 1, Content: uint64(i), Chunks: 3, Shard: 7, Written: uint64(i)}).MarshalVT()
	return &wire.Op{Key: keys.VersionKey(fmt.Sprint("claim-", i)), Value: value}
}

// readLoaded loads a mirror, and reads Ana's first snapshot of it.
func readLoaded(t testing.TB, permissions, versions *group, read func(*mirror.Snapshot)) {
	var wall clock.Clock
	clients := [2]*store.Client{permissions.client, versions.client}
	follower := mirror.NewFollower(clients, wall, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() { follower.Run(ctx) })
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		if m, err := follower.Mirror(); err == nil && m.Read(token.Token{}, "ana", read) == nil {
			return
		}
		require.Less(t, time.Since(began), patience)
	}
}

func TestAMirrorLoadsEveryPartOfBothStores(t *testing.T) {
	const documents = 60_000 // more than a page of each store
	permissions, versions := fillStores(t, documents, 40_000)
	readLoaded(t, permissions, versions, func(snap *mirror.Snapshot) {
		for i := range documents {
			_, ok := snap.Recheck(fmt.Sprint("claim-", i), access.Chunk{Content: uint64(i)})
			require.Equal(t, i%3 != 0, ok, i)
		}
	})
}

// BenchmarkMirrorLoad loads a full-size mirror, and scans the stores alone for comparison. CPU time includes theirs.
func BenchmarkMirrorLoad(b *testing.B) {
	permissions, versions := fillStores(b, 11_000_000, 1_000_000)
	cpu := func() time.Duration {
		var used syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &used))
		return time.Duration(used.Utime.Nano() + used.Stime.Nano())
	}
	timed := func(name string, do func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			before := cpu()
			for b.Loop() {
				do(b)
			}
			b.ReportMetric((cpu()-before).Seconds()/float64(b.N), "cpu-s/op")
		})
	}
	for i, g := range []*group{permissions, versions} {
		timed(fmt.Sprint("scan the ", token.Store(i)), func(b *testing.B) {
			_, err := g.client.Scan(b.Context(), &wire.ScanRequest{}, func(*wire.Position, []*wire.Op) error { return nil })
			require.NoError(b, err)
		})
	}
	timed("load", func(b *testing.B) { readLoaded(b, permissions, versions, func(*mirror.Snapshot) {}) })
}
