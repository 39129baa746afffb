package e2e

import (
	"encoding/json"
	"fmt"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
)

func TestAStaleShardHidesNothingThatWasAlwaysVisible(t *testing.T) {
	c, s := start(t, oneLoneShard)
	s.permit("group:trained member user:ana", "group:old member user:ana", "doc:required viewer user:ana",
		"doc:required requires group:trained", "doc:regranted viewer group:old")
	s.put(doc("required", "storm"), doc("regranted", "storm"))
	s.texts("bo", s.share("bo", doc("patched", "storm"))...)
	count := func(user string) *pb.SearchRequest { return &pb.SearchRequest{User: user, Text: "storm", Count: true} }
	for i := range 50 {
		s.patch(patchOf("patched", "round", fmt.Sprint(i)))
		require.EqualValues(t, 1, s.search(count("bo")).GetTotal())
	}

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	s.permit("-doc:required requires group:trained", "-doc:regranted viewer group:old", "doc:regranted viewer user:ana")
	s.patch(patchOf("patched", "round", "last"))
	require.ElementsMatch(t, []string{"required", "regranted"}, idsFound(s.search(count("ana"))), "a hidden patch leaves her answer whole")
	for _, req := range []*pb.SearchRequest{count("bo"), {User: "bo", Text: "storm", Sort: "round:asc"}, {User: "bo", Text: "unrelated"}} {
		found, err := s.Search(s.ctx(), req)
		require.NoError(t, err)
		require.True(t, found.GetPartial(), "%v", req)
	}
}

func TestOnlyVisibleValuesAreTooManyForAFacet(t *testing.T) {
	c, s := start(t, oneLoneShard)
	var fleets []*pb.Document
	for _, id := range each(251, "fleet-%03d") {
		vehicles, err := json.Marshal(each(1000, id+"x%d"))
		require.NoError(t, err)
		lists := &pb.Document{}
		require.NoError(t, protojson.Unmarshal(fmt.Appendf(nil, `{"metadata_lists": {"vehicles": %s}}`, vehicles), lists))
		fleets = append(fleets, with(doc(id, "storm"), func(d *pb.Document) { d.MetadataLists = lists.MetadataLists }))
	}
	s.texts("ana", s.share("ana", fleets...)...)
	req := &pb.SearchRequest{User: "ana", Text: "storm", Facets: []string{"vehicles"}}
	refused(t, errorOf(s.Search(s.ctx(), req)), connect.CodeInvalidArgument, "too many to count")

	c.Cut(c.Role(cluster.Index), storeNodes(c))
	s.permit("-doc:" + fleets[0].GetId() + " viewer user:ana")
	found := s.search(req)
	require.EqualValues(t, 250, found.GetTotal())
	require.Len(t, found.GetFacets()[0].GetValues(), 100)
}
