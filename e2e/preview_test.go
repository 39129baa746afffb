package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/client"
	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// A grant is made and revoked in turns. A preview of it gains a reader exactly if its snapshot lacks the grant.
func TestAPreviewIsTrueOfItsOwnSnapshot(t *testing.T) {
	_, s := start(t, rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	s.put(doc("memo", "flood"))
	grant := &pb.Relationship{Object: "doc:memo", Relation: "viewer", Subject: "user:ana"}
	write := &pb.WritePermissionsRequest{Changes: []*pb.PermissionChange{{Change: &pb.PermissionChange_Add{Add: grant}}}}
	revisionOf := func(token string) uint64 {
		decoded, err := s.DecodeToken(t.Context(), &pb.DecodeTokenRequest{Token: token})
		require.NoError(t, err)
		return decoded.GetPermissionRevision()
	}
	s.permit("doc:memo viewer user:lee")

	access := client.Service(s.Client, picketv1connect.NewAccessServiceClient)
	var previews []*pb.PreviewResponse
	var asking errgroup.Group
	done := make(chan struct{})
	asking.Go(func() error {
		defer close(done)
		for range 300 {
			preview, err := access.Preview(t.Context(), &pb.PreviewRequest{Write: write})
			if err != nil {
				return err
			}
			previews = append(previews, preview)
		}
		return nil
	})
	var turns [][2]string
	for isDone := false; !isDone; {
		turns = append(turns, [2]string{s.permit("doc:memo viewer user:ana"), s.permit("-doc:memo viewer user:ana")})
		select {
		case <-done:
			isDone = true
		default:
		}
	}
	require.NoError(t, asking.Wait())

	isGranted := map[uint64]bool{}
	for _, turn := range turns {
		for revision, end := revisionOf(turn[0]), revisionOf(turn[1]); revision < end; revision++ {
			isGranted[revision] = true
		}
	}
	for _, preview := range previews {
		require.Equal(t, isGranted[revisionOf(preview.GetSnapshot())], preview.GetPeopleGaining() == 0)
	}
}
