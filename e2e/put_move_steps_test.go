package e2e

import (
	"context"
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

// abandonMove gives up a put that waits for the index, once Ana has lost its old id.
func (s session) abandonMove(c *rig.Cluster, line *pb.Document) {
	s.t.Helper()
	c.Pause(c.Role(cluster.Index)...)
	defer c.Resume(c.Role(cluster.Index)...)
	ctx, giveUp := context.WithCancel(s.ctx())
	defer giveUp()
	failed := make(chan error, 1)
	go func() { failed <- errorOf(s.PutDocuments(ctx, feedsPut(line))) }()
	require.Eventually(s.t, func() bool { return !s.checks("ana", line.MovedFrom[0]) }, rig.Patience, 10*time.Millisecond, "the old id ends")
	giveUp()
	require.Error(s.t, <-failed)
}

// A put's text can't be staged, and its feed gives up. The move has taken effect all the same, so that nothing can be
// put on the old folder while that still has the text. A later put, which names no move, has the old id's restrictions.
func TestAPutsMoveTakesEffectBeforeItsTextIsStaged(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:deal viewer user:ana", "folder:deal viewer user:ben", "folder:deal blocked user:ben", "doc:a parent folder:deal",
		"folder:open viewer user:ana", "folder:open viewer user:ben", "doc:b parent folder:open")
	s.put(doc("a", "offer"))
	require.True(t, s.checks("ana", "a"))

	s.abandonMove(c, movedLine(1, "b", "offer", "a"))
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

// Two workers load the moves a to b and b to c at once, so that one's copies may overtake the other's.
func TestOverlappingMovesAreNeverRefusedForGood(t *testing.T) {
	_, s := start(t, smallClusterWith(cluster.Embedding{}))
	for n := range 60 {
		a, b, c := fmt.Sprint("a", n), fmt.Sprint("b", n), fmt.Sprint("c", n)
		s.permit("folder:claims viewer user:ana", "folder:claims viewer user:ben", "doc:"+a+" parent folder:claims", "doc:"+a+" blocked user:ben")
		s.put(doc(a, "cellar"))
		var workers errgroup.Group
		for _, line := range []*pb.Document{movedLine(1, b, "cellar", a), movedLine(2, c, "cellar", b)} {
			workers.Go(func() error { return errorOf(s.PutDocuments(s.ctx(), feedsPut(line))) })
		}
		require.NoError(t, workers.Wait())
		s.permit("doc:" + c + " parent folder:claims")
		require.NotNil(t, s.get("ana", c))
		require.Nil(t, s.get("ben", c))
	}
}

// Between a move and its text, no id serves the document. A person then retracts its folder.
func TestAFoldersRetractionCoversTextOnItsWayToANewID(t *testing.T) {
	c, s := start(t, smallClusterWith(cluster.Embedding{}))
	s.permit("folder:matter viewer user:ana", "doc:a parent folder:matter", "doc:b parent folder:matter", "doc:other parent folder:matter")
	s.put(doc("a", "diagnosis"), doc("other", "letter"))
	s.abandonMove(c, movedLine(1, "b", "diagnosis", "a"))
	mustRun(t, "retract", "--dir", c.Dir, "--folder", "matter")
	s.loadAt(1, "b", "diagnosis", "a")
	require.Nil(t, s.get("ana", "b"))
}
