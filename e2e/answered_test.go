package e2e

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

var twoGateways = rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 2}}

// Its connection stays open, as a proxy's may when the caller has gone.
func TestABareWriteThatWasHeldUpUndoesNoLaterRestriction(t *testing.T) {
	c, _ := start(t, twoGateways)
	s := open(t, c, 1)
	s.share("ana", doc("report", "first edition"))
	c.Pause("index-0-0")
	late, ctx, answer := bare(t, c, 0), s.ctx(), make(chan error, 1)
	go func() { answer <- putting(func(d *pb.Document) { d.NeverExpires = true })(ctx, late, "report") }()
	time.Sleep(time.Second)
	require.NoError(t, expiring(-time.Hour)(s.ctx(), s.Client, "report"))
	c.Resume("index-0-0")
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(<-answer))
	require.Nil(t, s.get("ana", "report"))
}

func TestASnapshotsTimeIsNoEarlierThanItsWrites(t *testing.T) {
	c, s := start(t, twoGateways)
	for i := range 3 {
		id, user := fmt.Sprint("offer-", i), fmt.Sprint("ana-", i)
		s.permit(fmt.Sprintf("doc:%s viewer group:%s", id, id))
		s.texts(user, append(s.share(user, doc("other", "rota")), s.put(doc(id, "confidential")))...)
		c.Pause("index-0-0")
		var search errgroup.Group
		var found *pb.SearchResponse
		ctx := s.ctx()
		search.Go(func() (err error) {
			found, err = s.Search(ctx, &pb.SearchRequest{User: user, Text: "confidential", Limit: 1, RequireComplete: true})
			return err
		})
		time.Sleep(100 * time.Millisecond)
		_, err := s.SetExpiry(s.ctx(), &pb.SetExpiryRequest{DocumentIds: []string{id}, ExpiresAt: timestamppb.Now()})
		require.NoError(t, err)
		s.permit(fmt.Sprintf("group:%s member user:%s", id, user))
		require.Nil(t, s.get(user, id))
		c.Resume("index-0-0")
		require.NoError(t, search.Wait())
		require.NotContains(t, textsOf(found), "confidential")
	}
}

func TestARepeatedHoldOrPurgeGetsItsFirstAnswer(t *testing.T) {
	_, s := start(t, twoGateways)
	s.put(doc("a", "first note"), doc("b", "second note"), doc("c", "third note"))
	retention := retentionOf(s)
	hold := func(id, reason string) *pb.HoldResponse {
		resp, err := retention.Hold(s.ctx(), &pb.HoldRequest{DocumentId: id, Reason: reason, RequestId: id + reason})
		require.NoError(t, err)
		return resp
	}
	purge := func(id string) *pb.PurgeReceipt {
		receipt, err := retention.Purge(s.ctx(), &pb.PurgeRequest{DocumentId: id, RequestId: "purge " + id})
		require.NoError(t, err)
		return receipt
	}
	purged := purge("a")
	purge("b")
	require.True(t, hold("b", "matter").PartlyErased)
	for _, id := range []string{"a", "b"} {
		s.put(with(doc(id, "new note"), func(d *pb.Document) { d.Reinstate = true }))
	}
	require.True(t, hold("b", "matter").PartlyErased)
	require.False(t, hold("b", "later matter").PartlyErased)
	require.Equal(t, purged.Time.AsTime(), purge("a").Time.AsTime())
	_, err := retention.Purge(s.ctx(), &pb.PurgeRequest{DocumentId: "a", ReceiptOnly: true})
	refused(t, err, connect.CodeNotFound)

	var last string
	for i := range 100 { // as many as a document may have
		last = hold("c", fmt.Sprint(i)).Token
	}
	require.Equal(t, last, hold("c", "99").Token)
}

func TestHoldsThatArriveTogetherAllSayThatTheTextIsErased(t *testing.T) {
	_, s := start(t, twoGateways)
	retention, ctx := retentionOf(s), s.ctx()
	for i := range 10 {
		id := fmt.Sprint("claim-", i)
		s.put(doc(id, "note"))
		_, err := retention.Purge(ctx, &pb.PurgeRequest{DocumentId: id})
		require.NoError(t, err)
		var holds errgroup.Group
		for matter := range 16 {
			holds.Go(func() error {
				time.Sleep(time.Duration(matter) * 300 * time.Microsecond)
				resp, err := retention.Hold(ctx, &pb.HoldRequest{DocumentId: id, Reason: fmt.Sprint(matter)})
				if err == nil && !resp.PartlyErased {
					return fmt.Errorf("hold %d of %s says that the text is kept", matter, id)
				}
				return err
			})
		}
		require.NoError(t, holds.Wait())
	}
}
