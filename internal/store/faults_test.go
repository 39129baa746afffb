package store_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

func problemHas(text string) func(*wire.NodeStatus) bool {
	return func(s *wire.NodeStatus) bool { return strings.Contains(s.Problem, text) }
}

// fillable gives a replica a disk that can be made full.
func (g *group) fillable(i int) *atomic.Bool {
	full := new(atomic.Bool)
	g.member(i).fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpCreate) {
			return syscall.ENOSPC
		}
		return nil
	}))
	return full
}

func TestFullDisks(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	full := []*atomic.Bool{g.fillable(0), g.fillable(1), g.fillable(2)}
	g.startAll()
	first := g.leader()
	full[first].Store(true)
	before := g.write(set("a", "the others go on"))
	g.awaitStatus(first, problemHas("is full"))

	full[(first+1)%3].Store(true)
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := g.client.Write(brief, command(set("b", "only one disk has room")))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	latest, err := g.client.Fence(t.Context())
	require.NoError(t, err, "fences need no disk")
	require.GreaterOrEqual(t, latest.Revision, before.Revision)

	for _, disk := range full {
		disk.Store(false)
	}
	at := g.write(set("c", "room again"))
	for i := range g.names {
		require.Equal(t, "the others go on", g.read(i, at, "a"))
	}
}

// damage overwrites a few bytes in the middle of each file whose path matches. It opens them all first, since a
// running replica sets its directory aside as soon as it finds the first.
func damage(t *testing.T, dir, pattern string) {
	paths, err := filepath.Glob(filepath.Join(dir, pattern))
	require.NoError(t, err)
	sizes := map[*os.File]int64{}
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if errors.Is(err, fs.ErrNotExist) { // a compaction has dropped it
			continue
		}
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		info, err := file.Stat()
		require.NoError(t, err)
		if info.Size() > 0 {
			sizes[file] = info.Size()
		}
	}
	require.NotEmpty(t, sizes, "no file matches %s", pattern)
	for file, size := range sizes {
		const garbage = "\n[damage"
		_, err := file.WriteAt([]byte(garbage[:min(int64(len(garbage)), size-size/2)]), size/2)
		require.NoError(t, err)
	}
}

// fill writes enough that the middle of a table is data, and returns the last point.
func (g *group) fill() (at *wire.Point) {
	for n := range 20 {
		ops := make([]*wire.Op, 500)
		for i := range ops {
			ops[i] = set(fmt.Sprint(n, "/", i), fmt.Sprint(rand.Uint64()))
		}
		at = g.write(ops...)
	}
	return at
}

// contents reads all that a replica has, which is how it comes upon damage.
func (g *group) contents(i int, at *wire.Point) (string, error) {
	var keys wire.GetResponse
	if err := g.call(i, wire.MethodGet, &wire.GetRequest{Prefixes: [][]byte{{}}, AtLeast: at.Revision}, &keys); err != nil {
		return "", err
	}
	var history wire.Batch
	err := g.call(i, wire.MethodFollow, &wire.FollowRequest{After: &wire.Point{History: at.History}, Audit: true}, &history)
	all, _ := (&wire.Batch{Changes: append(history.Changes, &wire.Change{Ops: keys.Ops})}).MarshalVT()
	return string(all), err
}

func TestDamagedFilesAreRepairedFromPeers(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"state-0/*.sst", "state-0/MANIFEST-*", "state-0/OPTIONS-*", "log/*.log", "log/MANIFEST-*"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			g := startGroup(t, 3, 0)
			at := g.fill()
			g.read(0, at, "")
			want, err := g.contents(0, at)
			require.NoError(t, err)
			require.NoError(t, g.stop(0))
			damage(t, g.member(0).dir, "replica/"+pattern)
			g.start(0)
			g.awaitStatus(0, func(*wire.NodeStatus) bool {
				got, err := g.contents(0, at)
				require.True(t, err != nil || got == want, "a damaged replica gave a wrong answer")
				return err == nil
			})
			if strings.HasSuffix(pattern, ".sst") {
				aside, _ := filepath.Glob(filepath.Join(g.member(0).dir, "damaged-*"))
				require.Len(t, aside, 1)
			}
		})
	}
}

func TestOnlyReplicaKeepsItsDamagedFiles(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	at := g.fill()
	require.NoError(t, g.stop(0))
	damage(t, g.member(0).dir, "replica/state-0/*.sst")
	g.start(0)
	g.awaitStatus(0, func(s *wire.NodeStatus) bool {
		_, err := g.contents(0, at)
		require.Error(t, err)
		return g.member(0).ended()
	})
	require.ErrorContains(t, g.stop(0), "restore a backup")
	require.DirExists(t, filepath.Join(g.member(0).dir, "replica/state-0"))
}

func TestEmptyMajorityWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, 0)
	at := g.write(set("a", "1"))
	g.read(0, at, "a")
	g.wipe(1)
	g.wipe(2)
	g.start(1)
	g.start(2)
	g.awaitStatus(1, problemHas("empty disks"))
	g.awaitStatus(2, problemHas("missing from "+g.names[0]))
	_, err := g.client.Fence(t.Context())
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	brief, cancel := context.WithTimeout(t.Context(), 3*time.Second) // several elections' worth
	defer cancel()
	_, err = g.client.Write(brief, command(set("b", "2")))
	require.Error(t, err)
	g.awaitStatus(1, problemHas("empty disks"))
	g.awaitStatus(2, problemHas("empty disks"))

	// What the status says to do.
	require.NoError(t, g.stop(0))
	for i := 1; i < 3; i++ {
		g.wipe(i)
		require.NoError(t, os.CopyFS(g.member(i).dir, os.DirFS(g.member(0).dir)))
	}
	g.startAll()
	require.Equal(t, "1", g.read(2, g.write(), "a"))
}

func TestStatusNamesWhoIsAwaited(t *testing.T) {
	t.Parallel()
	g := newGroup(t, 3, 0)
	g.start(0)
	g.start(1)
	g.awaitStatus(0, problemHas("waiting to hear from "+g.names[2]+" before"))
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(g.call(0, wire.MethodPoll, &wire.PollRequest{}, &wire.PollResponse{})))
}

func TestBulkIsShedWhileSmallWritesGetIn(t *testing.T) {
	t.Parallel()
	g, gate := newGroup(t, 1, 0), make(chan struct{})
	g.machine = opsMachine{gate}
	g.startAll()
	open := sync.OnceFunc(func() { close(gate) })
	defer open()

	const sent, room = 10, 7 // of a little over 16 MiB, in 128
	ended := make(chan error, sent)
	large := command(&wire.Op{Key: keys.VersionKey("bulk"), Value: []byte("wait"), Old: make([]byte, 16<<20)})
	large.Bulk = true
	for range sent {
		client := store.NewClient(g.names, g.dialer(cluster.Admin))
		defer client.Close()
		go func() { _, err := client.Write(t.Context(), large); ended <- err }()
	}
	for range sent - room {
		err := <-ended
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err), "%v", err)
	}
	small := make(chan error)
	go func() { _, err := g.client.Write(t.Context(), command(set("revoked", "yes"))); small <- err }()
	select {
	case err := <-small:
		t.Fatalf("the small write ended behind a bulk write that hasn't: %v", err)
	case <-time.After(200 * time.Millisecond):
	}
	// It is queued, not shed, and needs no more bulk writes to end than were in the log before it.
	for released := 1; ; released++ {
		gate <- struct{}{}
		select {
		case err := <-small:
			require.NoError(t, err)
			return
		case <-time.After(5 * time.Second):
			require.Less(t, released, 3)
		}
	}
}

func TestAnUnavailableRejectionIsNotRetried(t *testing.T) {
	t.Parallel()
	_, err := startGroup(t, 1, 0).client.Write(t.Context(), command(set("a", "too late")))
	require.Equal(t, refusal.EpochClosed, refusal.ReasonOf(err))
}
