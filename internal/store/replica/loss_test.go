package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// poll names some points, and returns the reply that comes at once, or nil.
func (s *script) poll(witnessed ...*wire.Point) (reply *wire.PollResponse) {
	s.Poll(&wire.PollRequest{Witnessed: witnessed}, func(resp *wire.PollResponse, _ error) { reply = resp })
	s.settle()
	return reply
}

func (s *script) writeSome(n int) *wire.Point {
	for range n {
		s.write(&wire.Command{Stamp: &wire.Point{}})
		s.settle()
	}
	return &wire.Point{History: s.history, Revision: s.applied, Term: s.Leading()}
}

func TestAWitnessIsNotFooledByReusedRevisions(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	kept := s.writeSome(2)
	older := s.synced()
	s.startOn(s.synced())
	s.tick(hearingTicks + 1)
	lost := s.writeSome(2)

	s.startOn(older)
	s.tick(hearingTicks + 1)
	require.Greater(t, s.writeSome(5).Revision, lost.Revision)
	require.False(t, s.poll(kept).Unsure)
	require.Equal(t, kept.History, s.history)
	require.Nil(t, s.poll(lost))
	require.NotEqual(t, kept.History, s.history)
	require.True(t, token.SameOrigin(kept.History, s.history))

	forked := s.history
	require.False(t, s.poll(lost).Unsure)
	require.Equal(t, forked, s.history, "one loss is held once")
}

func TestAColdStoreHearsWitnessesBeforeItServes(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	older := s.synced()
	lost := s.writeSome(2)
	s.startOn(older)
	s.tick(hearingTicks / 2)
	require.Nil(t, s.poll(), "a node that has seen nothing")
	require.Nil(t, s.poll(lost))
	s.tick(hearingTicks)
	require.NotEqual(t, lost.History, s.poll().Point.History)
}

// The survivor was killed before its state had the fork of an earlier loss.
func TestAnEarlierDoubtDoesNotAcceptANewLoss(t *testing.T) {
	s := newScript(t, 3)
	s.greetAs(1, 1, &wire.Greeting{Starting: true, Behind: true})
	s.greetAs(2, 1, &wire.Greeting{Starting: true, Behind: true, History: 7, Term: 9, Last: place(9, 20), Doubt: 5})
	require.Contains(t, s.Status().Problem, "picket accept-loss")
	require.True(t, s.AcceptLoss())
	require.False(t, s.Status().Starting)
	require.Greater(t, s.pendingDoubt(), uint64(9))
}

func TestADiskWithWritesThatTheStoreWentOnWithoutIsNotHeard(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	require.False(t, s.greetAs(2, 2, &wire.Greeting{History: 7, Committed: place(1, 5)}).Foreign)
	require.True(t, s.greetAs(2, 3, &wire.Greeting{History: 7, Committed: place(4, 1)}).Foreign)
	require.EqualValues(t, 2, s.peers[1].incarnation)
}

func TestAnOnlyReplicaWhoseLogLostItsEndGoesOnFromItsStateOnHold(t *testing.T) {
	s := newScript(t, 1)
	s.settle()
	torn := s.synced()
	kept := s.writeSome(5)
	require.NoError(t, s.Flush())
	require.NoError(t, torn.RemoveAll("/d/state-0"))
	_, err := vfs.Clone(s.synced(), torn, "/d/state-0", "/d/state-0")
	require.NoError(t, err)

	s.startOn(torn)
	s.tick(hearingTicks + 1)
	view, err := s.View(kept.Revision)
	require.NoError(t, err)
	defer view.Close()
	hold, err := view.Get([][]byte{keys.LossKey}, nil)
	require.NoError(t, err)
	require.Contains(t, string(hold[0].Value), "its log has lost its end")
}

// The store goes back while the replica is catching up, so the revision that its first leader named never comes.
func TestAReplicaThatIsCatchingUpAsksEachNewLeaderHowFar(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	s.readIndex = 130
	s.deliver(2, raftFrom(2, raftpb.MsgHeartbeat, 9, &raftpb.Message{Commit: new(uint64(1))}))
	require.False(t, s.serves())
	require.Zero(t, s.readIndex)
}

// The store is founded while the replica restarts. Two peers answer just before that, and two just after.
func TestADiskThatWasLeftEmptyIsNoSignOfALoss(t *testing.T) {
	s := newScript(t, 5)
	s.hearAll(0, nil)
	s.stop()
	s.confirm(3)
	s.confirm(4)
	s.startOn(s.synced())
	s.hear(1, 0, nil)
	s.hear(2, 0, nil)
	for _, holder := range []int{3, 4} {
		s.greetAs(holder, 1, &wire.Greeting{History: 7, Term: 1, Last: place(1, 2), CleanStopProof: s.log.Header().CleanStopProof})
	}
	require.False(t, s.Status().Starting)
	require.Zero(t, s.pendingDoubt())
}

func TestAnswersFromBeforeTheFoundingPutNoStoreOnHold(t *testing.T) {
	s := newScript(t, 5)
	s.hear(1, 0, nil)
	s.hear(2, 0, nil)
	s.greetAs(3, 1, &wire.Greeting{History: 7, Term: 1, Last: place(1, 3), Rejoin: place(1, 3)})
	require.True(t, s.Status().Starting, "a majority of the disks seem to be empty")
	s.greetAs(2, 1, &wire.Greeting{History: 7, Term: 1, Last: place(1, 3)})
	require.False(t, s.Status().Starting)
	require.Zero(t, s.pendingDoubt())
}
