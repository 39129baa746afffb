package store_test

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
	"larkmoor.example/picket/internal/store/versions"
)

const perRequest = 10_000

func viewer(doc, user int) *picketv1.Relationship {
	return &picketv1.Relationship{
		Object: fmt.Sprint("doc:", doc), Relation: "viewer", Subject: fmt.Sprint("user:", user),
	}
}

// permissionCommand removes one grant, and adds so many.
func permissionCommand(first, grants int) *wire.Command {
	removal := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Remove{Remove: viewer(first, -1)}}
	req := &picketv1.WritePermissionsRequest{AllowUnknown: true, Changes: []*picketv1.PermissionChange{removal}}
	for n := first; n < first+grants; n++ {
		add := &picketv1.PermissionChange_Add{Add: viewer(n, n%5000)}
		req.Changes = append(req.Changes, &picketv1.PermissionChange{Change: add})
	}
	encoded, _ := req.MarshalVT()
	body, _ := (&wire.PermissionCommand{Request: encoded}).MarshalVT()
	return &wire.Command{Stamp: &wire.Point{}, Body: body, Bulk: grants > 0}
}

// BenchmarkRevocationBesideBulk has eight writers send b.N requests of 10,000 changes, each with one removal.
func BenchmarkRevocationBesideBulk(b *testing.B) {
	g := newGroup(b, 3, 0)
	g.machine = permissions.Machine{}
	g.startAll()
	besideBulk(b, g, func(n int) *wire.Command { return permissionCommand(n*perRequest, perRequest-1) },
		func(i int) *wire.Command { return permissionCommand(i, 0) })
}

// besideBulk times small writes while eight writers send b.N large ones.
func besideBulk(b *testing.B, g *group, large, small func(int) *wire.Command) {
	var next atomic.Int64
	var writers errgroup.Group
	b.ResetTimer()
	for range 8 {
		writers.Go(func() (err error) {
			for n := next.Add(1); n <= int64(b.N) && err == nil; n = next.Add(1) {
				_, err = g.client.Write(b.Context(), large(int(n)-1))
			}
			return err
		})
	}
	var smallWaits waits
	openLoop(50, func(time.Duration) bool { return next.Load() > int64(b.N) }, func(i int, due time.Time) {
		if _, err := g.client.Write(b.Context(), small(i)); err != nil {
			b.Error(err)
		}
		smallWaits.add(due)
	})
	require.NoError(b, writers.Wait())
	smallWaits.report(b, "small-")
}

func versionCommand(cmd *wire.VersionCommand, bulk bool) *wire.Command {
	body, _ := cmd.MarshalVT()
	return &wire.Command{Stamp: &wire.Point{}, Body: body, Bulk: bulk}
}

func retractions(first, count int, bulk bool) *wire.Command {
	cmd := &wire.VersionCommand{}
	for n := range count {
		cmd.Retracts = append(cmd.Retracts, &wire.VersionCommand_Retract{Id: fmt.Sprint("claim-", first+n)})
	}
	return versionCommand(cmd, bulk)
}

// loadDocuments starts a version store, and puts so many requests of documents.
func loadDocuments(g *group, requests int) {
	g.machine = versions.Machine{}
	g.startAll()
	for n := range requests {
		cmd := &wire.VersionCommand{}
		for i := range perRequest {
			put := &wire.VersionCommand_Put{Id: fmt.Sprint("claim-", n*perRequest+i)}
			put.Version = &wire.Version{Content: rand.Uint64(), Chunks: 9}
			cmd.Puts = append(cmd.Puts, put)
		}
		_, err := g.client.Write(g.t.Context(), versionCommand(cmd, true))
		require.NoError(g.t, err)
	}
}

// BenchmarkRetractionBesideBulk has eight writers send b.N requests of 10,000 retractions.
func BenchmarkRetractionBesideBulk(b *testing.B) {
	for _, bulk := range []bool{false, true} {
		b.Run(fmt.Sprint("bulk=", bulk), func(b *testing.B) {
			g := newGroup(b, 3, 0)
			loadDocuments(g, b.N)
			besideBulk(b, g, func(n int) *wire.Command { return retractions(n*perRequest, perRequest, bulk) },
				func(i int) *wire.Command { return retractions(i, 1, false) })
		})
	}
}

// BenchmarkReplay times the start of a version store that lost power five seconds after its last write.
func BenchmarkReplay(b *testing.B) {
	for name, load := range map[string]struct{ requests, small int }{"load": {58, 0}, "small": {10, 90_000}} {
		b.Run(name, func(b *testing.B) {
			g, fs := newGroup(b, 1, 0), vfs.NewCrashableMem()
			g.member(0).fs = fs
			loadDocuments(g, load.requests)
			var writers errgroup.Group
			writers.SetLimit(200)
			for n := range load.small {
				writers.Go(func() error {
					_, err := g.client.Write(b.Context(), retractions(n, 1, false))
					return err
				})
			}
			require.NoError(b, writers.Wait())
			time.Sleep(5 * time.Second)
			g.member(0).fs = fs.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(b, g.stop(0))
			began := time.Now()
			g.startAll()
			b.ReportMetric(time.Since(began).Seconds(), "start-s")
		})
	}
}
