package store_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/permissions"
)

func (g *group) writeRaw(entries ...*wire.RawWrite_Entry) {
	body, _ := (&wire.PermissionCommand{Raw: &wire.RawWrite{Entries: entries}}).MarshalVT()
	_, err := g.client.Write(g.t.Context(), &wire.Command{Stamp: &wire.Point{}, Body: body})
	require.NoError(g.t, err)
}

// unindexedStore holds facts as release 0.1.0 left them, under a hold that keeps the upgrade from beginning.
func unindexedStore(t testing.TB, facts int) *group {
	g := newGroup(t, 1, 0)
	g.machine = permissions.Machine{}
	g.startAll()
	g.writeRaw(&wire.RawWrite_Entry{Key: keys.HoldKey}, &wire.RawWrite_Entry{Key: keys.Seen.Key("group:g")},
		&wire.RawWrite_Entry{Key: keys.FactKey("folder:f", keys.Blocked, "group:g")})
	var entries []*wire.RawWrite_Entry
	for n := range facts {
		object := fmt.Sprint("doc:", n)
		if n%100 == 0 {
			object = fmt.Sprint("folder:", n)
		}
		entries = append(entries, &wire.RawWrite_Entry{Key: keys.FactKey(object, keys.Parent, ""), Value: []byte("f")})
		if len(entries) == 50_000 || n == facts-1 {
			g.writeRaw(entries...)
			entries = nil
		}
	}
	return g
}

// wallsIndexed looks for the one wall, which is in the last bucket to be indexed.
func (g *group) wallsIndexed() bool {
	found, err := g.client.Get(g.t.Context(), &wire.GetRequest{Prefixes: [][]byte{keys.Derived.Key("w")}})
	require.NoError(g.t, err)
	return len(found.Ops) > 0
}

func TestALeaderBuildsTheIndexesUnaskedAndInSteps(t *testing.T) {
	g := unindexedStore(t, 60_000)
	require.False(t, g.wallsIndexed())
	before := g.status(0).Permissions
	g.writeRaw(&wire.RawWrite_Entry{Key: keys.HoldKey, Delete: true})
	g.awaitStatus(0, func(s *wire.NodeStatus) bool { return g.wallsIndexed() })
	require.Greater(t, g.status(0).Permissions, before+2)
}

var upgradeFacts = flag.Int("facts", 500_000, "facts in BenchmarkUpgrade")

// BenchmarkUpgrade times revocations while the indexes are being built. One fact in a hundred is a folder's.
func BenchmarkUpgrade(b *testing.B) {
	g := unindexedStore(b, *upgradeFacts)
	g.writeRaw(&wire.RawWrite_Entry{Key: keys.HoldKey, Delete: true})
	var revocations waits
	began := time.Now()
	openLoop(20, func(time.Duration) bool { return g.wallsIndexed() }, func(i int, due time.Time) {
		if _, err := g.client.Write(b.Context(), permissionCommand(i, 0)); err != nil {
			b.Error(err)
		}
		revocations.add(due)
	})
	b.ReportMetric(time.Since(began).Seconds(), "upgrade-s")
	revocations.report(b, "revocation-")
}
