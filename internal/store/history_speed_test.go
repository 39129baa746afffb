package store_test

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/raftlog"
	"larkmoor.example/picket/internal/store/state"
)

var historyWrites = flag.Int("history", 200_000, "writes in BenchmarkRebuild")

// generateHistory makes a replica's files as if it had taken single grants and removals at 700 a second.
func generateHistory(b *testing.B, dir string, writes int) {
	require.NoError(b, os.MkdirAll(dir, 0o700))
	d := disk.Disk{FS: vfs.Default, Dir: dir, Log: slog.New(slog.DiscardHandler)}
	s, err := state.Open(d, 0)
	require.NoError(b, err)
	random, at := rand.New(rand.NewPCG(1, 2)), &wire.EntryID{Term: 1}
	now, other := time.Now().UnixMicro(), &wire.Point{History: random.Uint64()}
	granted := make([][]byte, 100_000)
	for range writes {
		slot := &granted[random.IntN(len(granted))]
		op := &wire.Op{Key: *slot, Deleted: true}
		if *slot = nil; op.Key == nil {
			folder, user := fmt.Sprint("folder:claims-", random.IntN(200_000)), fmt.Sprint("user:u", random.IntN(45_000))
			*slot = keys.FactKey(folder, keys.Viewer, user)
			op = &wire.Op{Key: *slot, Value: keys.FactValue(nil, []string{keys.ByHand})}
		}
		at.Index++
		now += int64(random.ExpFloat64() * 1e6 / 700)
		other.Revision += random.Uint64N(2)
		cmd := command(op)
		cmd.Stamp = other
		entry := &wire.LogEntry{Mint: 7, Time: now, Protocol: wire.Protocol}
		entry.Command, _ = cmd.MarshalVT()
		data, _ := entry.MarshalVT()
		if _, err := s.Apply(opsMachine{}, at, data); err != nil {
			b.Fatal(err)
		}
	}
	require.NoError(b, s.Flush())
	require.NoError(b, s.Close())
	log, err := raftlog.Open(d, 3)
	require.NoError(b, err)
	require.NoError(b, log.Restart(&raftpb.HardState{Term: &at.Term, Commit: &at.Index}, at, 0))
	require.NoError(b, log.Close())
}

// BenchmarkRebuild times an empty replica until it serves, and until it has all of the history, under writes.
func BenchmarkRebuild(b *testing.B) {
	g := newGroup(b, 3, 0)
	first, began := filepath.Join(g.member(0).dir, "replica"), time.Now()
	generateHistory(b, first, *historyWrites)
	b.ReportMetric(time.Since(began).Seconds(), "generate-s")
	b.ReportMetric(float64(dirSize(b, first))/float64(*historyWrites), "bytes/write")
	require.NoError(b, os.CopyFS(filepath.Join(g.member(1).dir, "replica"), os.DirFS(first)))

	began = time.Now()
	for i := range g.names {
		g.start(i)
	}
	var whole atomic.Bool
	small := make(chan *waits)
	go func() {
		for g.call(2, wire.MethodPoll, &wire.PollRequest{}, &wire.PollResponse{}) != nil {
			time.Sleep(20 * time.Millisecond)
		}
		b.ReportMetric(time.Since(began).Seconds(), "serving-s")
		small <- g.smallWrites(700, func(time.Duration) bool { return whole.Load() })
	}()
	for !g.status(2).Ready {
		time.Sleep(100 * time.Millisecond)
	}
	took := time.Since(began)
	whole.Store(true)
	(<-small).report(b, "small-")
	b.ReportMetric(took.Seconds(), "whole-s")
}
