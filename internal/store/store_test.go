package store_test

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestWritesAreReadBackEveryWay(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			t.Parallel()
			g, ctx := startGroup(t, replicas, 0), t.Context()
			before, err := g.client.Fence(ctx)
			require.NoError(t, err)
			g.write(set("a", "1"), set("b", "1"))
			at := g.write(set("a", "2"), set("b", "1"))

			latest, err := g.client.Fence(ctx)
			require.NoError(t, err)
			require.GreaterOrEqual(t, latest.Revision, at.Revision)
			got, err := g.client.Get(ctx, &wire.GetRequest{Keys: [][]byte{keys.VersionKey("a"), keys.VersionKey("none")}, AtLeast: at.Revision})
			require.NoError(t, err)
			require.Len(t, got.Ops, 1)
			require.Equal(t, "2", string(got.Ops[0].Value))

			for i := range replicas {
				require.Equal(t, "2", g.read(i, at, "a"))
			}
			for _, audit := range []bool{false, true} {
				batch, err := g.client.Follow(ctx, &wire.FollowRequest{After: before, Audit: audit})
				require.NoError(t, err)
				require.Len(t, batch.Changes, 2)
				second := batch.Changes[1]
				require.Len(t, second.Ops, 1, "b didn't change")
				require.Equal(t, audit, second.Author == "tester")
				require.Equal(t, audit, string(second.Ops[0].Old) == "1")
			}
			batch, err := g.client.Follow(ctx, &wire.FollowRequest{After: before, Buckets: keys.NewSet(keys.Partition("b"))})
			require.NoError(t, err)
			require.Equal(t, []int{1, 0}, []int{len(batch.Changes[0].Ops), len(batch.Changes[1].Ops)})
			batch, err = g.client.Follow(ctx, &wire.FollowRequest{After: &wire.Point{History: at.History + 1}})
			require.NoError(t, err)
			require.True(t, batch.Gone)
		})
	}
}

func TestRejectionLeavesNothing(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, 0)
	_, err := g.client.Write(t.Context(), command(set("a", "1"), set("b", "reject")))
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	require.Empty(t, g.read(0, g.write(), "a"))
}

func TestRequestIDsOutliveRestarts(t *testing.T) {
	t.Parallel()
	g, cmd := startGroup(t, 1, 2), command(set("a", "1"))
	cmd.RequestId, cmd.Fingerprint = "r", []byte("f")
	first, err := g.client.Write(t.Context(), cmd)
	require.NoError(t, err)
	for i := range 10 {
		g.write(set("a", fmt.Sprint("later ", i)))
	}
	require.NoError(t, g.stop(0))
	g.start(0)

	again, err := g.client.Write(t.Context(), cmd)
	require.NoError(t, err)
	require.Equal(t, first.String(), again.String())
	require.Equal(t, "later 9", g.read(0, again.Point, "a"))
	cmd.Fingerprint = []byte("other")
	_, err = g.client.Write(t.Context(), cmd)
	require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
}

func TestScanStaysAtOneRevision(t *testing.T) {
	t.Parallel()
	g, value := startGroup(t, 1, 0), strings.Repeat("x", 1000)
	var ops []*wire.Op
	wanted, buckets := 0, keys.NewSet()
	for b := range keys.Partitions / 2 {
		buckets.Add(keys.Bucket(2 * b))
	}
	for i := range 8000 {
		ops = append(ops, set(fmt.Sprint(i), value))
		if buckets.Has(keys.BucketOf(ops[i].Key)) {
			wanted++
		}
	}
	at := g.write(ops...)
	pages, keys := 0, 0
	position, err := g.client.Scan(t.Context(), &wire.ScanRequest{Buckets: buckets, AtLeast: at.Revision}, func(_ *wire.Position, page []*wire.Op) error {
		for _, op := range ops {
			op.Value = fmt.Append(nil, pages)
		}
		g.write(ops...)
		for _, op := range page {
			require.Equal(t, value, string(op.Value))
		}
		pages, keys = pages+1, keys+len(page)
		return nil
	})
	require.NoError(t, err)
	require.Greater(t, pages, 3)
	require.Equal(t, wanted, keys)
	require.Equal(t, at.Revision, position.Point.Revision)
}

func TestEmptyReplicaGetsStateHistoryAndRequestIDs(t *testing.T) {
	t.Parallel()
	g, cmd := startGroup(t, 3, 4), command(set("first", strings.Repeat("x", 3<<20)))
	cmd.RequestId = "r"
	first, err := g.client.Write(t.Context(), cmd)
	require.NoError(t, err)
	for i := range g.names { // in the end no original disk is left
		g.wipe(i)
		var at *wire.Point
		for n := range 20 {
			at = g.write(set("n", fmt.Sprint(i, n)))
		}
		g.start(i)
		require.Equal(t, fmt.Sprint(i, 19), g.read(i, at, "n"))
	}
	again, err := g.client.Write(t.Context(), cmd)
	require.NoError(t, err)
	require.Equal(t, first.String(), again.String())
	batch, err := g.client.Follow(t.Context(), &wire.FollowRequest{After: &wire.Point{History: first.Point.History}, Audit: true})
	require.NoError(t, err)
	require.Equal(t, first.Point.Revision, batch.Changes[0].Revision)
}

func TestCleanStopNeedsNoWordFromAVoterThatIsDown(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 3, 0)
	require.NoError(t, g.stop(0))
	at := g.write(set("a", "1"))
	require.NoError(t, g.stop(1))
	g.start(1)
	require.Equal(t, "1", g.read(1, at, "a"))
	g.write(set("a", "2"))
}
