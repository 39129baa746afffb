package e2e

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
)

func TestAPutsMoveCarriesWallsToItsDocumentAndNoOther(t *testing.T) {
	_, s := start(t, smallClusterWith(cluster.Embedding{}))
	line := func(id, text string, day int, from ...string) *pb.Document {
		d := doc(id, text)
		d.MovedFrom, d.MovedAt = from, timestamppb.New(time.Date(2020, 1, day, 0, 0, 0, 0, time.UTC))
		return d
	}
	load := func(lines ...*pb.Document) error {
		req := docs(lines...)
		req.Load = &pb.Load{Source: "claims"}
		return errorOf(s.PutDocuments(s.ctx(), req))
	}
	s.permit("folder:claims viewer user:ana", "folder:claims viewer user:ben", "doc:a parent folder:claims", "doc:a blocked user:ben",
		"doc:x parent folder:claims", "doc:y parent folder:claims", "doc:x blocked user:ben", "doc:spare parent folder:claims")
	require.NoError(t, load(doc("a", "arson"), doc("x", "fraud"), doc("y", "flood")))

	mistaken := line("spare", "arson", 1, "a")
	mistaken.ExpectedVersion = new(uint64(7))
	refused(t, load(mistaken), connect.CodeFailedPrecondition, "spare")
	require.NoError(t, load(doc("spare", "hail")))
	require.NotNil(t, s.get("ben", "spare"), "a refused move carries nothing")

	versioned := doc("c", "storm")
	versioned.SourceVersion = new(uint64(5))
	require.NoError(t, load(versioned))
	refused(t, load(line("spare", "arson", 1, "a"), doc("c", "gale")), connect.CodeFailedPrecondition, "source_version")
	require.NotNil(t, s.get("ben", "spare"), "nor does one that is refused for another line")

	swap := load(line("b", "arson", 2, "a"), line("y", "fraud", 2, "x"), line("x", "flood", 2, "y"))
	refused(t, swap, connect.CodeFailedPrecondition, "ID_ENDED")
	refused(t, errorOf(s.PutDocuments(s.ctx(), docs(doc("y", "fraud")))), connect.CodeFailedPrecondition, "ID_ENDED")
	require.Equal(t, []string{"b"}, provisioner{session: s}.reads("ana", "a", "b", "x", "y"))
	require.NoError(t, load(line("y", "fraud", 2, "x", "y")))
	for _, id := range []string{"b", "y"} {
		require.NotNil(t, s.get("ana", id), id)
		require.Nil(t, s.get("ben", id), id)
	}

	require.NoError(t, load(line("a", "theft", 3, "a")))
	s.permit("doc:a blocked user:ana")
	require.NotNil(t, s.get("ana", "b"), "the old id is in service again")
	s.permit("doc:x blocked user:ana")
	require.Nil(t, s.get("ana", "y"), "that one is not")
}
