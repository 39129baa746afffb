package store_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A fault is an error that a disk gives for some operations while it is on.
type fault struct {
	on      atomic.Bool
	err     error
	applies func(errorfs.Op) bool
}

func (g *group) breakable(i int, err error, applies func(errorfs.Op) bool) *fault {
	f := &fault{err: err, applies: applies}
	g.member(i).fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if f.on.Load() && f.applies(op) {
			return &os.PathError{Op: "use", Path: op.Path, Err: f.err}
		}
		return nil
	}))
	return f
}

func (g *group) files(i int, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(g.member(i).dir, pattern))
	require.NoError(g.t, err)
	return paths
}

func (g *group) awaitEnd(i int) error {
	g.awaitStatus(i, func(*wire.NodeStatus) bool { return g.member(i).ended() })
	return g.stop(i)
}

// flush leaves a replica's state in tables, by stopping and starting it.
func (g *group) flush(i int, at *wire.Point) {
	g.read(i, at, "")
	require.NoError(g.t, g.stop(i))
	g.start(i)
	g.awaitReady(i)
}

func TestFilesThatCantBeOpenedAreLeftAlone(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, 0)
	at := g.write(set("a", "kept"))
	g.read(0, at, "a")
	require.NoError(t, g.stop(0))
	for _, errno := range []syscall.Errno{syscall.EACCES, syscall.EMFILE, syscall.EROFS, syscall.ENOMEM} {
		for _, part := range []string{"MANIFEST-", "OPTIONS-", "state-0"} {
			g.breakable(0, errno, func(op errorfs.Op) bool { return strings.Contains(op.Path, part) }).on.Store(true)
			g.start(0)
			require.ErrorContains(t, g.awaitEnd(0), errno.Error(), part)
		}
	}
	g.member(0).fs = nil
	for _, database := range []string{"log", "state-0"} {
		marker := g.files(0, "replica/"+database+"/marker.format-version.*")[0]
		newer := strings.TrimSuffix(marker, filepath.Ext(marker)) + ".099"
		require.NoError(t, os.Rename(marker, newer))
		g.start(0)
		require.ErrorContains(t, g.awaitEnd(0), "newer release")
		require.NoError(t, os.Rename(newer, marker))
	}
	require.Empty(t, g.files(0, "damaged-*"))
	g.start(0)
	require.Equal(t, "kept", g.read(0, at, "a"))
}

func TestTheLastCopiesAreNeverSetAside(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]string{"a marker": "replica/*/marker.manifest.*", "the log": "replica/log"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, 3, 0)
			at := g.write(set("a", "kept"))
			for i := range g.names {
				g.read(i, at, "a")
			}
			for i := range g.names {
				require.NoError(t, g.stop(i))
				for _, path := range g.files(i, lose) {
					require.NoError(t, os.RemoveAll(path))
				}
			}
			for i := range g.names {
				g.start(i)
			}
			for i := range g.names {
				g.awaitStatus(i, (*wire.NodeStatus).GetDamaged)
			}
			time.Sleep(time.Second) // for each to ask the others
			for i := range g.names {
				require.False(t, g.status(i).Ready)
				require.Empty(t, g.files(i, "damaged-*"))
				require.NotEmpty(t, g.files(i, "replica/state-0/*.sst"))
			}
		})
	}
}

func TestALeaderThatCantFlushStepsDown(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 5) // a short log makes the state flush soon
	var faults []*fault
	for i := range g.names {
		faults = append(faults, g.breakable(i, syscall.EACCES, func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "state-")
		}))
	}
	g.startAll()
	first := g.leader()
	faults[first].on.Store(true)
	var at *wire.Point
	for i := range 30 {
		at = g.write(set("a", fmt.Sprint(i)))
	}
	g.awaitStatus(first, problemHas("is failing"))
	require.False(t, g.status(first).Leader)
	g.write(set("b", "the others go on"))
	require.NotEqual(t, first, g.leader())

	faults[first].on.Store(false)
	require.Equal(t, "29", g.read(first, at, "a"))
	require.Empty(t, g.files(first, "damaged-*"))
}

func TestAFailedSyncIsNeverAcknowledgedOrRepeated(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	failing := g.breakable(0, syscall.EIO, func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
	})
	g.startAll()
	failing.on.Store(true)
	at := g.write(set("a", "the others go on"))
	g.awaitStatus(0, problemHas("is failing"))
	require.Less(t, g.status(0).Permissions, at.Revision)
	require.False(t, g.member(0).ended())
	failing.on.Store(false)
	require.ErrorContains(t, g.awaitEnd(0), "must be restarted")
}

func TestAnUnreadableTableIsRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(*group, *wire.Point){
		"a start": func(*group, *wire.Point) {},
		"a read":  func(g *group, at *wire.Point) { _, _ = g.contents(0, at) },
		"a write": func(g *group, _ *wire.Point) { g.write(set("0/0", "changed")) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, 3, 0)
			at := g.fill()
			g.write(set("a", "kept"))
			g.read(0, g.write(), "a")
			require.NoError(t, g.stop(0))
			tables := g.files(0, "replica/state-0/*.sst")
			table := tables[0] // the history, which no write reads
			if name == "a write" {
				table = tables[1]
			}
			unreadable := g.breakable(0, syscall.EIO, func(op errorfs.Op) bool {
				return op.Kind == errorfs.OpFileReadAt && op.Path == table && g.files(0, "damaged-*") == nil
			})
			unreadable.on.Store(name == "a start")
			g.start(0)
			g.awaitReady(0)
			unreadable.on.Store(true)
			g.awaitStatus(0, func(*wire.NodeStatus) bool {
				require.False(t, g.member(0).ended())
				use(g, at)
				return len(g.files(0, "damaged-*")) == 1
			})
			require.Equal(t, "kept", g.read(0, g.write(), "a"))
		})
	}
}

func TestAScrubFindsDamageThatNothingReads(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"state-0/*.sst", "log/*.sst", "state-0/MANIFEST-*", "log/MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			g := newGroup(t, 3, 0)
			g.scrubPause = 10 * time.Millisecond
			g.startAll()
			g.write(set("a", "kept"))
			at := g.fill()
			g.flush(0, at)
			require.Empty(t, g.files(0, "damaged-*"), "sound files were taken for damaged")
			damage(t, g.member(0).dir, "replica/"+pattern)
			g.awaitStatus(0, func(*wire.NodeStatus) bool { return len(g.files(0, "damaged-*")) == 1 })
			require.Equal(t, "kept", g.read(0, at, "a"))
		})
	}
	t.Run("an only replica goes on, and says so", func(t *testing.T) {
		t.Parallel()
		g := newGroup(t, 1, 0)
		g.scrubPause = 10 * time.Millisecond
		g.startAll()
		g.flush(0, g.fill())
		damage(t, g.member(0).dir, "replica/log/*.sst")
		g.awaitStatus(0, (*wire.NodeStatus).GetDamaged)
		require.Contains(t, g.status(0).Faults[0], "restore a backup")
		require.Equal(t, "1", g.read(0, g.write(set("a", "1")), "a"))
	})
}
