package e2e

import (
	"context"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

func movedLine(day int, id, text string, from ...string) *pb.Document {
	line := doc(id, text)
	line.MovedFrom, line.MovedAt = from, timestamppb.New(time.Date(2026, 1, day, 0, 0, 0, 0, time.UTC))
	return line
}

func feedsPut(lines ...*pb.Document) *pb.PutDocumentsRequest {
	return &pb.PutDocumentsRequest{Documents: lines, Load: &pb.Load{Source: "claims"}}
}

func (s session) checks(user, id string) bool {
	s.t.Helper()
	resp, err := s.Check(s.ctx(), &pb.CheckRequest{User: user, Citations: []*pb.Citation{{DocumentId: id, Version: 1}}})
	require.NoError(s.t, err)
	return resp.Allowed[0]
}

// A put's text can't be staged, and its feed gives up. The move has taken effect all the same, so that nothing can be
// put on the old folder while that still has the text. A later put, which names no move, has the old id's restrictions.
func TestAPutsMoveTakesEffectBeforeItsTextIsStaged(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:deal viewer user:ana", "folder:deal viewer user:ben", "folder:deal blocked user:ben", "doc:a parent folder:deal",
		"folder:open viewer user:ana", "folder:open viewer user:ben", "doc:b parent folder:open")
	s.put(doc("a", "offer"))
	require.True(t, s.checks("ana", "a"))

	c.Pause(c.Role(cluster.Index)...)
	ctx, giveUp := context.WithCancel(s.ctx())
	failed := make(chan error, 1)
	go func() { failed <- errorOf(s.PutDocuments(ctx, feedsPut(movedLine(1, "b", "offer", "a")))) }()
	require.Eventually(t, func() bool { return !s.checks("ana", "a") }, rig.Patience, 10*time.Millisecond, "the old id ends")
	giveUp()
	require.Error(t, <-failed)
	c.Resume(c.Role(cluster.Index)...)

	s.put(doc("b", "offer"))
	require.NotNil(t, s.get("ana", "b"))
	require.Nil(t, s.get("ben", "b"))
}

// The write that records a request's moves changes the records that the request replaces.
func TestAPutIsNotLateForItsOwnMoves(t *testing.T) {
	_, s := startKeeping(t)
	s.share("ana", doc("a", "roof and cellar"), doc("held", "accepted"))
	s.hold("held", "Smith v Larkmoor")
	read := s.expire(time.Now().Add(time.Hour), "a")

	rest, part := movedLine(1, "a", "roof", "a"), movedLine(1, "b", "cellar", "a")
	rest.ExpectedVersion, part.ExpectedVersion = new(uint64(1)), new(uint64(0))
	split := feedsPut(rest, part)
	split.BasedOn, split.RequestId = read, "night 1"
	saved, err := s.PutDocuments(s.ctx(), split)
	require.NoError(t, err)
	require.Equal(t, pb.LoadOutcome_KIND_REPLACED, saved.Outcomes[0].Kind)
	require.Equal(t, "roof and cellar", s.kept("a", 1))

	stale := feedsPut(movedLine(2, "c", "roof", "a"), movedLine(2, "a", "none", "a"))
	stale.BasedOn = read
	refused(t, errorOf(s.PutDocuments(s.ctx(), stale)), connect.CodeFailedPrecondition, "based_on")
	stale.BasedOn, stale.RequestId = "", split.RequestId
	refused(t, errorOf(s.PutDocuments(s.ctx(), stale)), connect.CodeInvalidArgument, "request_id")
	require.NotNil(t, s.get("ana", "a"), "a request that is refused for its conditions moves nothing")

	chain := feedsPut(movedLine(1, "held-2", "reviewed", "held"), movedLine(2, "held-3", "denied", "held-2"))
	require.NoError(t, errorOf(s.PutDocuments(s.ctx(), chain)))
	require.Equal(t, "denied", s.kept("held-3", 1))
}

func TestTheVersionThatAMoveEndsIsKeptAsSuperseded(t *testing.T) {
	_, s := startKeeping(t)
	s.put(doc("a", "we admit liability"), doc("x", "first"))
	s.loadAt(1, "b", "the roof leaked", "a")
	require.Equal(t, "we admit liability", s.kept("a", 1))

	onlyMoves := feedsPut(&pb.Document{Id: "y", MovedFrom: []string{"x"}})
	onlyMoves.Load.OnlyMoves, onlyMoves.Load.RestrictionsCopied = true, true
	require.NoError(t, errorOf(s.PutDocuments(s.ctx(), onlyMoves)))
	require.Equal(t, "first", s.kept("x", 1))
}
