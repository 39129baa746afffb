package e2e

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/lab/rig"
)

var oneLoneShard = rig.Options{Options: cluster.Options{Shards: 1, Replicas: 1, StoreReplicas: 1, Gateways: 1}, Links: true}

const admitted = "A driver admits the fault"

// withAdmission returns a document whose note is withheld once its second chunk is retracted.
func withAdmission(id, text, note string) *pb.Document {
	return with(doc(id, text, admitted), func(d *pb.Document) { d.Metadata = map[string]string{"note": note, "name": id} })
}

func (s session) strikeSecondChunks(ids ...string) {
	for some := range slices.Chunk(ids, 1000) {
		req := &pb.RetractDocumentsRequest{}
		for _, id := range some {
			req.Retractions = append(req.Retractions, &pb.Retraction{DocumentId: id, Chunks: []uint32{1}, ExpectedVersion: new(uint64(1))})
		}
		require.NoError(s.t, errorOf(s.RetractDocuments(s.ctx(), req)))
	}
}

func TestWhatAStaleShardStillAllowsCausesNoRefusalForCost(t *testing.T) {
	t.Parallel()
	shape := oneLoneShard
	shape.Binary = rig.BinaryOfLowCost(t)
	c, s := startSite(t, shape)
	costly, documents := slices.Repeat([]string{"insurance"}, 8500), []*pb.Document{doc("kept", "the insurer of the roof")}
	revoked, struck := each(4, "revoked%d"), each(4, "struck%d") // either are too many
	for _, id := range slices.Concat(revoked, struck) {
		documents = append(documents, doc(id, append(costly, "hail")...))
	}
	s.texts("ana", s.share("ana", documents...)...)
	const text = `insurer -insura*`
	requests := []*pb.SearchRequest{{User: "ana", Text: text}, {User: "ana", Text: "roof " + text, Count: true}, {User: "ana", Text: text, Sort: "opened:asc"}}
	for _, req := range requests {
		refused(t, errorOf(s.Search(s.ctx(), req)), connect.CodeInvalidArgument, "too many chunks")
	}

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	for _, id := range revoked {
		s.permit("-doc:" + id + " viewer user:ana")
	}
	for _, req := range requests {
		refused(t, errorOf(s.Search(s.ctx(), req)), connect.CodeInvalidArgument, "too many chunks")
	}

	for _, id := range struck {
		r := &pb.Retraction{DocumentId: id, ExpectedVersion: new(uint64(1))}
		for i := range costly {
			r.Chunks = append(r.Chunks, uint32(i))
		}
		require.NoError(t, errorOf(s.RetractDocuments(s.ctx(), &pb.RetractDocumentsRequest{Retractions: []*pb.Retraction{r}})))
	}
	for _, req := range requests {
		require.Equal(t, []string{"kept"}, idsFound(s.search(req)))
	}
}

func TestAWithheldValueTakesNoSortPastItsLimitOfTexts(t *testing.T) {
	c, s := start(t, oneLoneShard)
	for ids := range slices.Chunk(each(10_000, "n%05d"), 5000) {
		var documents []*pb.Document
		for _, id := range ids {
			documents = append(documents, withAdmission(id, "storm", id))
		}
		s.share("ana", documents...)
	}
	s.texts("ana", s.share("ana", withAdmission("struck", "storm", admitted))...)

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	s.strikeSecondChunks("struck")
	require.Equal(t, []string{"n00000"}, idsFound(s.search(&pb.SearchRequest{User: "ana", Sort: "note:asc", Limit: 1})))
	byName := &pb.SearchRequest{User: "ana", Sort: "name:asc", Limit: 1, Where: map[string]*pb.Condition{"note": {Exists: new(true)}}}
	require.Equal(t, []string{"n00000"}, idsFound(s.search(byName)))
}

func TestMoreWithheldValuesThanAListHoldsLeaveAnAnswerWhole(t *testing.T) {
	c, s := start(t, oneLoneShard)
	ids := each(40_100, "n%05d")
	for some := range slices.Chunk(ids, 5000) {
		var documents []*pb.Document
		for _, id := range some {
			documents = append(documents, withAdmission(id, "storm", admitted))
		}
		s.share("ana", documents...)
	}
	s.texts("ana", s.share("ana", withAdmission("open", "storm", "Under review"))...)

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	cut := time.Now()
	s.strikeSecondChunks(ids...)
	found, err := s.Search(within(t, 10*rig.Patience), &pb.SearchRequest{User: "ana", Sort: "note:asc", Limit: 1})
	require.NoError(t, err)
	require.Equal(t, []string{"open"}, idsFound(found))
	// On a slow machine the retractions take so long that the shard must by then count as far behind.
	require.False(t, found.GetPartial() && time.Since(cut) < fanout.MaxLag-time.Second)
}
