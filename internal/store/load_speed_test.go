package store_test

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

const documentsPerWrite = 1000

// BenchmarkCorpus gives a store of one replica its part of the Larkmoor corpus, in b.N writes of 1,000 documents.
// The full size is -benchtime 11000x.
func BenchmarkCorpus(b *testing.B) {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: 150_000_000})
	require.NoError(b, err)
	b.Run("permissions", func(b *testing.B) {
		timeLoad(b, permissions.Machine{}, func(first int) []byte {
			req := &picketv1.WritePermissionsRequest{AllowUnknown: true}
			for i := range documentsPerWrite {
				doc := world.Doc(uint32(first + i))
				req.Changes = doc.AppendRules(req.Changes)
			}
			encoded, _ := req.MarshalVT()
			body, _ := (&wire.PermissionCommand{Request: encoded}).MarshalVT()
			return body
		})
	})
	b.Run("versions", func(b *testing.B) {
		timeLoad(b, versions.Machine{}, func(first int) []byte {
			cmd := &wire.VersionCommand{}
			for i := range documentsPerWrite {
				version := &wire.Version{Content: rand.Uint64(), Chunks: 9, SourceVersion: new(uint64(1))}
				put := &wire.VersionCommand_Put{Id: larkmoor.DocumentID(uint32(first + i)), Version: version}
				cmd.Puts = append(cmd.Puts, put)
			}
			body, _ := cmd.MarshalVT()
			return body
		})
	})
}

func timeLoad(b *testing.B, machine store.Machine, body func(firstDocument int) []byte) {
	g := newGroup(b, 1, 0)
	g.machine = machine
	g.startAll()
	var writers errgroup.Group
	writers.SetLimit(8)
	before := cpuTime(b)
	b.ResetTimer()
	for n := range b.N {
		writers.Go(func() error {
			command := &wire.Command{Stamp: &wire.Point{}, Body: body(n * documentsPerWrite), Bulk: true}
			_, err := g.client.Write(b.Context(), command)
			return err
		})
	}
	require.NoError(b, writers.Wait())
	b.ReportMetric((cpuTime(b)-before).Seconds()*1000/float64(b.N), "cpu-ms/op")
	b.StopTimer()
	if err := g.stop(0); err != nil { // a long compaction can outlast the wait for a clean stop
		b.Log(err)
	}
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
