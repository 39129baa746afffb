//go:build planted

package verify

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/operator"
)

func TestMain(m *testing.M) {
	if err := os.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" -tags=planted"); err != nil {
		panic(err)
	}
	rig.Main(m)
}

func plant(t *testing.T, bug planted.Bug) (*rig.Cluster, *client.Client) {
	t.Setenv("PICKET_PLANT", string(bug))
	c := rig.Start(t, rig.Options{Links: true, Options: cluster.Options{Gateways: 1}})
	return c, c.Client(client.Config{RetryFor: rig.Patience})
}

func findings(t *testing.T, c *rig.Cluster) map[Kind]int64 {
	s, err := operator.Open(t.Context(), c.Dir, io.Discard)
	require.NoError(t, err)
	defer s.Close()
	report, err := Run(t.Context(), s, Options{})
	require.NoError(t, err)
	t.Logf("\n%v", report)
	return report.Counts
}

func grant(user string) *pb.WritePermissionsRequest {
	viewer := &pb.Relationship{Object: "doc:memo", Relation: "viewer", Subject: "user:" + user}
	return &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{{Change: &pb.PermissionChange_Add{Add: viewer}}}}
}

func TestAPlantedSkippedRecheckIsALeak(t *testing.T) {
	c, api := plant(t, planted.SkippedRecheck)
	granted, err := api.WritePermissions(t.Context(), grant("ana"))
	require.NoError(t, err)
	put, err := api.PutDocuments(
		t.Context(),
		&pb.PutDocumentsRequest{Documents: []*pb.Document{{Id: "memo", Chunks: []*pb.Chunk{{Text: "flood"}}}}},
	)
	require.NoError(t, err)
	_, err = api.Search(
		t.Context(),
		&pb.SearchRequest{User: "ana", Text: "flood", AtLeast: []string{granted.Token, put.Token}, WaitForIndex: true},
	)
	require.NoError(t, err)
	c.WaitReady()
	require.Empty(t, findings(t, c))

	c.Cut(c.Role(cluster.Index), c.Role(cluster.Versions))
	_, err = api.RetractDocuments(
		t.Context(),
		&pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{{DocumentId: "memo"}}},
	)
	require.NoError(t, err)
	found, err := api.Search(t.Context(), &pb.SearchRequest{User: "ana", Text: "flood"})
	require.NoError(t, err)
	require.Len(t, found.Results, 1)
	require.Contains(t, findings(t, c), Leak)
}

func TestAPlantedReusedFenceIsStale(t *testing.T) {
	c, api := plant(t, planted.ReusedFence)
	var missed atomic.Int64
	writeThenRead := func(user string) error {
		written, err := api.WritePermissions(t.Context(), grant(user))
		if err != nil {
			return err
		}
		found, err := api.Search(t.Context(), &pb.SearchRequest{User: user, Text: "flood"})
		if err != nil {
			return err
		}
		var revisions [2]uint64
		for i, token := range []string{written.Token, found.Snapshot} {
			decoded, err := api.DecodeToken(t.Context(), &pb.DecodeTokenRequest{Token: token})
			if err != nil {
				return err
			}
			revisions[i] = decoded.PermissionRevision
		}
		if revisions[1] < revisions[0] {
			missed.Add(1)
		}
		return nil
	}
	rig.Eventually(t, "a search misses an acknowledged write", func() bool {
		var group errgroup.Group
		for i := range 200 {
			group.Go(func() error { return writeThenRead(fmt.Sprint(i)) })
		}
		require.NoError(t, group.Wait())
		return missed.Load() > 0
	})
	require.GreaterOrEqual(t, findings(t, c)[Stale], missed.Load())
}
