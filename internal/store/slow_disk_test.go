package store_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// startSlowable starts a group, and returns a switch for each replica that delays its syncs.
func startSlowable(t *testing.T, delay time.Duration) (*group, []atomic.Bool) {
	g := newGroup(t, 3, 0)
	slow := make([]atomic.Bool, len(g.names))
	for i := range slow {
		// The files are in memory, so that a busy machine's real disk is no part of the comparison.
		g.member(i).fs = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if slow[i].Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(delay)
			}
			return nil
		}))
	}
	g.startAll()
	return g, slow
}

func hasSlowDisk(status *wire.NodeStatus) bool {
	return slices.ContainsFunc(status.Faults, func(fault string) bool { return strings.Contains(fault, "is slow") })
}

func TestALeaderWithASlowDiskHandsOverToTheSoundFollower(t *testing.T) {
	t.Parallel()
	g, slow := startSlowable(t, 200*time.Millisecond)
	first := g.leader()
	sound := (first + 2) % 3
	slow[first].Store(true)
	slow[(first+1)%3].Store(true)
	var at *wire.Point
	writes := 0
	g.awaitStatus(sound, func(status *wire.NodeStatus) bool {
		writes++
		at = g.write(set(fmt.Sprint(writes), "saved"))
		return status.Leader
	})
	for i := 1; i <= writes; i++ {
		require.Equal(t, "saved", g.read(sound, at, fmt.Sprint(i)))
	}
	g.awaitStatus(first, hasSlowDisk)
	require.False(t, hasSlowDisk(g.status(sound)))

	slow[first].Store(false)
	g.awaitStatus(first, func(status *wire.NodeStatus) bool { return !hasSlowDisk(status) })
}

func TestNoDiskIsBlamedWhenAllAreSlow(t *testing.T) {
	t.Parallel()
	g, slow := startSlowable(t, 200*time.Millisecond)
	for i := range slow {
		slow[i].Store(true)
	}
	for began := time.Now(); time.Since(began) < 12*time.Second; {
		g.write(set("a", "b"))
		for i := range slow {
			require.False(t, hasSlowDisk(g.status(i)), g.status(i))
		}
	}
}

// Every sync of a majority takes longer than a lease, so the store loses its leader. It must elect another.
func TestAStoreWhoseDisksAreVerySlowSavesWrites(t *testing.T) {
	t.Parallel()
	for name, quick := range map[string]int{"all": 0, "all but the leader's": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, slow := startSlowable(t, 1200*time.Millisecond)
			g.write(set("a", "quick"))
			leader := g.leader()
			for i := quick; i < len(slow); i++ {
				slow[(leader+i)%len(slow)].Store(true)
				defer slow[(leader+i)%len(slow)].Store(false)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
			defer cancel()
			for saved := 0; saved < 3; {
				_, err := g.client.Write(ctx, command(set("a", "slow")))
				if err == nil {
					saved++
				}
				require.NoError(t, ctx.Err(), "%d writes were saved, and then: %v", saved, err)
			}
		})
	}
}
