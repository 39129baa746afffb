package store_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// waits gathers latencies from many goroutines.
type waits struct {
	mu  sync.Mutex
	all []time.Duration
}

func (w *waits) add(since time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.all = append(w.all, time.Since(since))
}

func (w *waits) report(b *testing.B, prefix string) {
	slices.Sort(w.all)
	for name, quantile := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
		b.ReportMetric(w.all[int(quantile*float64(len(w.all)-1))].Seconds()*1000, prefix+name+"-ms")
	}
}

// openLoop calls do on a schedule, whether or not earlier calls have ended, until stop says so.
func openLoop(perSecond int, stop func(elapsed time.Duration) bool, do func(i int, due time.Time)) {
	var calls sync.WaitGroup
	for i, began := 0, time.Now(); i == 0 || !stop(time.Since(began)); i++ {
		due := began.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(due))
		calls.Go(func() { do(i, due) })
	}
	calls.Wait()
}

func (g *group) smallWrites(perSecond int, stop func(time.Duration) bool) *waits {
	var w waits
	openLoop(perSecond, stop, func(i int, due time.Time) {
		if _, err := g.client.Write(g.t.Context(), command(set(fmt.Sprint("small-", i%5000), fmt.Sprint(i)))); err != nil {
			g.t.Error(err)
		}
		w.add(due)
	})
	return &w
}

// BenchmarkSmallWrites times acknowledgments at the peak rate of changes.
func BenchmarkSmallWrites(b *testing.B) {
	for _, replicas := range []int{3, 5} {
		b.Run(fmt.Sprint(replicas), func(b *testing.B) {
			startGroup(b, replicas, 0).smallWrites(700, func(elapsed time.Duration) bool { return elapsed > 10*time.Second }).report(b, "")
		})
	}
}

// BenchmarkLoad loads b.N commands of 5,000 keys into one replica, with small
// writes among them, and then scans them. -benchtime 3000x makes 15M keys.
func BenchmarkLoad(b *testing.B) {
	const perCommand = 5000
	g := startGroup(b, 1, 0)
	var next atomic.Int64
	small := make(chan *waits)
	go func() { small <- g.smallWrites(50, func(time.Duration) bool { return next.Load() > int64(b.N) }) }()
	began := time.Now()
	var loaders errgroup.Group
	for range 4 {
		loaders.Go(func() (err error) {
			for n := next.Add(1); n <= int64(b.N) && err == nil; n = next.Add(1) {
				_, err = g.client.Write(b.Context(), loadCommand(int(n)*perCommand, perCommand))
			}
			return err
		})
	}
	require.NoError(b, loaders.Wait())
	b.ReportMetric(time.Since(began).Seconds(), "load-s")
	(<-small).report(b, "small-")

	began, keys := time.Now(), 0
	_, err := g.client.Scan(b.Context(), &wire.ScanRequest{}, func(_ *wire.Position, ops []*wire.Op) error { keys += len(ops); return nil })
	require.NoError(b, err)
	require.GreaterOrEqual(b, keys, b.N*perCommand)
	b.ReportMetric(time.Since(began).Seconds(), "scan-s")
	require.NoError(b, g.stop(0))
	b.ReportMetric(float64(dirSize(b, g.member(0).dir))/1e6, "disk-MB")
}

// BenchmarkTransfer times the repair of an empty replica, with writes going on.
// Each of the b.N commands adds 8 MB to the state, half of it history.
func BenchmarkTransfer(b *testing.B) {
	g, random := startGroup(b, 3, 2), rand.NewChaCha8([32]byte{})
	g.wipe(0)
	for n := range b.N {
		ops := make([]*wire.Op, 4000)
		for i := range ops {
			ops[i] = &wire.Op{Key: keys.Control.Key(fmt.Sprintf("%06d/%d", n, i)), Value: make([]byte, 1000)}
			_, _ = random.Read(ops[i].Value) // it never fails
		}
		g.write(ops...)
	}
	at, began := g.write(), time.Now()
	g.start(0)
	var repaired atomic.Bool
	small := make(chan *waits)
	go func() { small <- g.smallWrites(100, func(time.Duration) bool { return repaired.Load() }) }()
	var heap uint64
	for ; !g.status(0).Ready; time.Sleep(100 * time.Millisecond) {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(live)
		heap = max(heap, live[0].Value.Uint64())
	}
	b.ReportMetric(time.Since(began).Seconds(), "transfer-s")
	repaired.Store(true)
	(<-small).report(b, "small-")
	require.GreaterOrEqual(b, g.status(0).Permissions, at.Revision)
	require.NoError(b, g.stop(0))
	b.ReportMetric(float64(heap)/1e6, "three-heaps-MB")
	b.ReportMetric(float64(dirSize(b, g.member(0).dir))/1e6, "disk-MB")
}

// loadCommand has keys and values of the size of version records.
func loadCommand(first, count int) *wire.Command {
	ops := make([]*wire.Op, count)
	for i := range ops {
		value, _ := (&wire.Version{Number: 1, Content: rand.Uint64(), Shard: rand.Uint32N(20), Chunks: rand.Uint32N(30)}).MarshalVT()
		ops[i] = &wire.Op{Key: keys.VersionKey(fmt.Sprint("claim-", first+i)), Value: value}
	}
	cmd := command(ops...)
	cmd.Bulk = true
	return cmd
}

func dirSize(b *testing.B, dir string) (size int64) {
	require.NoError(b, filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Size()
		}
		return err
	}))
	return size
}
