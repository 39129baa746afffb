package e2e

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// A feed passes one name from claim to claim, and ranks them anew. Every snapshot has that name once.
func TestTyposAndSortsAreRightOrPartialUnderAFeedOfPatches(t *testing.T) {
	_, s := start(t, rig.Options{Options: cluster.Options{Shards: 2, Replicas: 1, StoreReplicas: 1, Gateways: 1}})
	ids := each(8, "claim%d")
	var documents []*pb.Document
	for _, id := range ids {
		d := doc(id, "The roof is sound.", "Subsidence has cracked the wall.")
		d.Metadata = map[string]string{"claimant": "Ann Smith", "rank": "0"}
		documents = append(documents, d)
	}
	documents[0].Metadata["claimant"] = "Ann Smyth"
	s.texts("ana", s.share("ana", documents...)...)

	var isOver atomic.Bool
	var feed sync.WaitGroup
	defer feed.Wait()
	defer isOver.Store(true)
	feed.Go(func() {
		for n := 0; !isOver.Load(); n++ {
			assert.NoError(t, errorOf(s.PatchDocuments(s.ctx(), &pb.PatchDocumentsRequest{Patches: []*pb.Patch{
				{DocumentId: ids[n%len(ids)], Metadata: map[string]string{"claimant": "Ann Smith", "rank": fmt.Sprint(7 * n % 10)}},
				{DocumentId: ids[(n+1)%len(ids)], Metadata: map[string]string{"claimant": "Ann Smyth"}},
			}})))
		}
	})
	for _, asked := range []struct {
		text, sort           string
		results, corrections int
	}{
		{"Smyth", "", 1, 0}, {"Smyth", "rank:asc", 1, 0}, {"Smyht", "", 1, 1}, {"subsidense", "", len(ids), 1}, {"subsidense", "rank:asc", len(ids), 1},
	} {
		for whole, tries := 0, 0; whole < 20; tries++ {
			require.Less(t, tries, 1000, "%v is nearly always partial", asked)
			found, err := s.Search(s.ctx(), &pb.SearchRequest{User: "ana", Text: asked.text, Sort: asked.sort, MaxPerDocument: 1})
			require.NoError(t, err)
			if found.Partial {
				continue
			}
			whole++
			require.Len(t, found.Results, asked.results, asked)
			require.Len(t, found.Corrections, asked.corrections, asked)
			var ranks []string
			for _, r := range found.Results {
				ranks = append(ranks, r.Metadata["rank"])
				if asked.results == 1 {
					require.Equal(t, "Ann Smyth", r.Metadata["claimant"])
				} else {
					require.EqualValues(t, 1, r.Chunk)
				}
			}
			require.True(t, asked.sort == "" || slices.IsSorted(ranks), ranks)
		}
	}
}
