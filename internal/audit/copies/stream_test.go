package copies

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/wire"
)

// A slow keeper answers pings at once, as one with a bad disk does.
type slow struct {
	Node
	delay time.Duration
}

func (s slow) Write(ctx context.Context, req *wire.WriteTrailRequest) (*wire.WriteTrailResponse, error) {
	if len(req.Data) > 0 && !clock.Sleep(ctx, s.delay) {
		return nil, ctx.Err()
	}
	return s.Node.Write(ctx, req)
}

// inRunningWorld runs a test on a fake clock, beside a stream. delays has a time.Duration for each slow keeper.
func inRunningWorld(t *testing.T, test func(w *world, delays *sync.Map)) {
	synctest.Test(t, func(t *testing.T) {
		w, delays := newWorld(t), &sync.Map{}
		w.isEarly.Store(true)
		to := w.To
		w.stream.nodes.To = func(name string) Node {
			if delay, ok := delays.Load(name); ok {
				return slow{to(name), delay.(time.Duration)}
			}
			return to(name)
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { require.NoError(t, w.stream.Run(ctx)) })
		defer func() {
			stop()
			running.Wait()
			require.NoError(t, w.writer.Close())
		}()
		test(w, delays)
	})
}

// respond returns how long a response has waited, and the nodes that have its entry by then.
func (w *world) respond() (waited time.Duration, holders []string) {
	began := time.Now()
	number, err := w.stream.Append(w.t.Context(), 1, fmt.Appendf(nil, "entry %0100d", 0))
	require.NoError(w.t, err)
	for name := range w.keepers {
		files, err := w.dir(name).List()
		require.NoError(w.t, err)
		for s := range files {
			if s.Before < number && trail.ShapeOf(w.read(name, s)).Last >= number {
				holders = append(holders, name)
			}
		}
	}
	return time.Since(began), holders
}

func TestAResponseWaitsForTheFirstOfTwoKeepers(t *testing.T) {
	for _, c := range []struct {
		slowOne, other string
		firstWaits     time.Duration
	}{
		{"index-0-1", "versions-0", time.Millisecond},
		{"versions-0", "index-0-1", 9 * time.Millisecond}, // one response waits to see that the lead is late
	} {
		inRunningWorld(t, func(w *world, delays *sync.Map) {
			other := c.other
			w.respond()
			time.Sleep(time.Second)
			delays.Store(c.slowOne, time.Hour)
			delays.Store(other, time.Millisecond)
			waited, holders := w.respond()
			require.LessOrEqual(t, waited, c.firstWaits)
			require.Contains(t, holders, other)
			for range 300 { // these outlast the slow keeper's timeout, and two reviews that try it again
				waited, holders := w.respond()
				require.LessOrEqual(t, waited, 2*time.Millisecond)
				require.Contains(t, holders, other)
				time.Sleep(80 * time.Millisecond)
			}
		})
	}
}

func TestAKeeperOnTheGatewaysMachineCountsOnlyOnceTheOthersHaveFailed(t *testing.T) {
	inRunningWorld(t, func(w *world, delays *sync.Map) {
		w.down.Store("versions-0", true)
		delays.Store("index-0-1", 100*time.Millisecond)
		for range 20 {
			_, holders := w.respond()
			require.Contains(t, holders, "index-0-1")
		}
		delays.Store("index-0-1", time.Hour)
		waited, holders := w.respond()
		require.LessOrEqual(t, waited, sendTimeout)
		require.ElementsMatch(t, []string{gateway, "gateway-1"}, holders)
	})
}

func TestWithNoKeeperAResponseIsRefused(t *testing.T) {
	inRunningWorld(t, func(w *world, _ *sync.Map) {
		w.respond()
		for name := range w.keepers {
			w.down.Store(name, true)
		}
		for range 2 {
			_, err := w.stream.Append(w.t.Context(), 1, nil)
			require.ErrorContains(t, err, "no other node has taken")
		}
		require.Error(t, w.stream.Ready())
		require.EqualValues(t, 2, w.writer.Head().Number, "a read makes no entry once the copy is far behind")
		w.down.Delete("index-0-0")
		_, holders := w.respond()
		require.ElementsMatch(t, []string{gateway, "index-0-0"}, holders)
	})
}

func TestResponsesGoOnWhenEveryKeeperIsSlow(t *testing.T) {
	inRunningWorld(t, func(w *world, delays *sync.Map) {
		synctest.Wait() // or the chain's header may or may not meet the slow disks
		for name := range w.keepers {
			delays.Store(name, 1500*time.Millisecond)
		}
		w.respond() // which outlasts two rounds of timeouts, and must not be refused
		time.Sleep(time.Minute)
		for range 40 {
			waited, _ := w.respond()
			require.LessOrEqual(t, waited, 3*time.Second)
		}
	})
}

func TestAFinishedSegmentStaysOnTheBetterKeeper(t *testing.T) {
	inRunningWorld(t, func(w *world, _ *sync.Map) {
		for range 60 {
			w.respond()
			synctest.Wait()
		}
		for node, want := range map[string]int{"index-0-1": w.stream.confirmed.Load().segment + 1, "versions-0": 1} {
			files, err := w.dir(node).List()
			require.NoError(t, err)
			require.Len(t, files, want, node)
		}
	})
}

// Keepers fail, hang and come back at random. Each response is on another node when it is sent, and stays on one.
func TestEveryResponseOutlivesTheGatewaysDisk(t *testing.T) {
	others := []string{"versions-0", "index-0-0", "index-0-1", "gateway-1"}
	for seed := range uint64(5) {
		inRunningWorld(t, func(w *world, delays *sync.Map) {
			random := rand.New(rand.NewPCG(seed, 7))
			for range 25 {
				w.down.Clear()
				delays.Clear()
				random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
				w.down.Store(others[0], true)
				delays.Store(others[1], time.Duration(random.IntN(900))*time.Millisecond)
				for range 1 + random.IntN(8) {
					_, holders := w.respond()
					require.Greater(t, len(holders), 1, "seed %d", seed)
					time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
				}
			}
			w.down.Clear()
			w.down.Store(gateway, true)
			survey := w.Survey(w.t.Context(), gateway)
			head, err := survey.Chains(&trail.Anchors{})[0].Reach(w.t.Context(), survey)
			require.NoError(t, err)
			require.Equal(t, w.writer.Head(), head, "seed %d", seed)
		})
	}
}

// A heldFS delays the gateway's own appends, each of which ends with a Stat, and may fail them.
type heldFS struct {
	vfs.FS
	delay  atomic.Int64
	broken atomic.Bool
}

func (h *heldFS) Stat(name string) (vfs.FileInfo, error) {
	time.Sleep(time.Duration(h.delay.Load()))
	if h.broken.Load() {
		return nil, errDead
	}
	return h.FS.Stat(name)
}

// The keepers have an entry at once, while the gateway's own disk takes its time over the sync, and at last fails one.
func TestAQuickCopyDoesNotStandInForTheGatewaysOwnSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		require.NoError(t, w.writer.Close())
		own := w.dir(gateway)
		disk := &heldFS{FS: own.FS}
		writer, err := trail.Create(trail.Options{
			Dir: trail.Dir{FS: disk, Path: own.Path}, Revision: func() uint64 { return 1 }, OffersEarly: func() bool { return true },
		})
		require.NoError(t, err)
		stream := NewStream(w.Nodes, w.send, gateway, own, writer)
		go func() { require.NoError(t, stream.Run(t.Context())) }()
		synctest.Wait()

		for _, delay := range []time.Duration{0, time.Millisecond, time.Second} {
			disk.delay.Store(int64(delay))
			began := time.Now()
			number, err := stream.Append(t.Context(), 1, []byte("entry"))
			require.NoError(t, err)
			require.Equal(t, delay, time.Since(began))
			require.Equal(t, number, writer.Head().Number)
		}
		disk.broken.Store(true)
		_, err = stream.Append(t.Context(), 1, []byte("entry"))
		require.ErrorIs(t, err, errDead)
		require.EqualValues(t, 4, stream.confirmed.Load().entry, "a keeper had it")
		require.Empty(t, stream.sleepers)
		require.ErrorIs(t, writer.Close(), errDead)
	})
}
