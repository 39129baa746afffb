package replica

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
)

// aLongTime is five minutes, in ticks.
const aLongTime = 6000

// scriptedWitnesses answer at once if they are up.
type scriptedWitnesses struct {
	list    WitnessList
	up      map[string]*wire.Testimony
	retired []string
}

func (w *scriptedWitnesses) List() WitnessList { return w.list }

func (w *scriptedWitnesses) Retired(name string) bool { return slices.Contains(w.retired, name) }

func (w *scriptedWitnesses) Ask(name string, _ *wire.Summons, done func(*wire.Testimony)) {
	if testimony := w.up[name]; testimony != nil {
		done(testimony)
	}
}

func (w *scriptedWitnesses) boot(seen *wire.Point, names ...string) {
	for _, name := range names {
		w.up[name] = &wire.Testimony{Seen: seen}
	}
}

// startAmongWitnesses restarts the replica on a disk, with every witness down.
func (s *script) startAmongWitnesses(fs *vfs.MemFS) *scriptedWitnesses {
	s.startOn(fs)
	w := &scriptedWitnesses{up: map[string]*wire.Testimony{}, list: WitnessList{
		Gateways: []string{"g0", "g1"}, OtherStore: []string{"v0", "v1", "v2"}, Shards: [][]string{{"i0", "i1", "i2"}},
	}}
	s.cfg.Witnesses = w
	return w
}

func (s *script) requireWaitingFor(names string) {
	s.t.Helper()
	s.tick(aLongTime)
	require.False(s.t, s.serves())
	require.Contains(s.t, s.Status().Problem, "waiting to hear from "+names+" (")
}

// requireServing also says whether the store is still of the history of a point.
func (s *script) requireServing(of *wire.Point, sameHistory bool) {
	s.t.Helper()
	s.tick(hearingTicks + askEvery)
	require.True(s.t, s.serves(), s.Status().Problem)
	require.Equal(s.t, sameHistory, s.history == of.History)
}

// wentBack returns an only replica that has restarted without the second of two points.
func wentBack(t *testing.T) (s *script, w *scriptedWitnesses, kept, lost *wire.Point) {
	s = newScript(t, 1)
	s.settle()
	kept = s.writeSome(2)
	older := s.synced()
	lost = s.writeSome(1)
	return s, s.startAmongWitnesses(older), kept, lost
}

func TestAHearingWaitsForTheLastGateway(t *testing.T) {
	s, w, kept, lost := wentBack(t)
	w.boot(kept, "g0", "v0", "v1", "v2", "i0", "i1", "i2")
	s.requireWaitingFor("g1")
	w.boot(lost, "g1")
	s.requireServing(kept, false)
}

func TestAHearingWaitsForAMajorityOfTheOtherStore(t *testing.T) {
	s, w, kept, lost := wentBack(t)
	w.boot(kept, "g0", "g1", "v0", "i0", "i1")
	s.requireWaitingFor("1 of v1, v2")
	w.boot(lost, "v2")
	s.requireServing(kept, false)
}

func TestAHearingWaitsForAMajorityOfEveryShard(t *testing.T) {
	s, w, kept, lost := wentBack(t)
	w.list.Shards = append(w.list.Shards, []string{"j0"}, []string{"k0"})
	w.boot(kept, "g0", "g1", "v0", "v1", "i2", "j0", "k0")
	s.requireWaitingFor("1 of i0, i1")
	w.boot(lost, "i0")
	s.requireServing(kept, false)
}

func TestWitnessesWithEmptyDisksEndAHearing(t *testing.T) {
	s, w, kept, _ := wentBack(t)
	w.boot(kept, "g0", "v0", "v1")
	w.boot(nil, "g1")
	s.requireWaitingFor("2 of i0, i1, i2")
	w.boot(nil, "i0", "i2")
	s.requireServing(kept, true)
}

func TestNoWriteEntersTheLogBeforeTheHearingHasEnded(t *testing.T) {
	s, w, kept, lost := wentBack(t)
	s.tick(aLongTime)
	encoded, _ := (&wire.Command{Stamp: &wire.Point{}}).MarshalVT()
	var written *wire.Point
	write, err := NewWrite(encoded, 0, func(outcome *wire.Outcome, _ error) { written = outcome.GetPoint() })
	require.NoError(t, err)
	s.Write(write)
	s.tick(aLongTime)
	require.Nil(t, written)

	w.boot(lost, "g0", "g1", "v0", "v1", "i0", "i1")
	s.requireServing(kept, false)
	require.Equal(t, s.history, written.GetHistory(), "it follows the fork")
}

func TestAHearingWaitsForAGatewayThatOnlyAWitnessKnowsUntilItIsRetired(t *testing.T) {
	s, w, kept, _ := wentBack(t)
	w.boot(kept, "g0", "g1", "v0", "v1", "i0", "i1")
	w.up["v1"].Gateways = []string{"g0", "g1", "g2"}
	s.requireWaitingFor("g2")
	w.retired = []string{"g2"}
	s.requireServing(kept, true)
}

func TestANewStoreWaitsForNoWitness(t *testing.T) {
	s := newScript(t, 1)
	s.startAmongWitnesses(vfs.NewCrashableMem())
	s.tick(1)
	require.True(t, s.serves())

	// Nor does a founder that has yet to catch up make a slower peer think that a majority has restarted.
	s = newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	require.False(t, s.serves())
	require.False(t, s.greetAs(2, 1, &wire.Greeting{}).Behind)
}

// The replica restarted alone, and hears of the others' restart only from the leader that they have elected.
func TestAReplicaLearnsFromItsLeaderThatAHearingIsDue(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	heartbeat := raftFrom(1, raftpb.MsgHeartbeat, 2, &raftpb.Message{Commit: new(uint64(1))})
	heartbeat.HearFromTerms = []uint64{2}
	for _, reply := range s.deliver(1, heartbeat) {
		require.Equal(t, []uint64{2}, reply.HearFromTerms, "it passes that on")
	}
	s.readIndex = 1
	s.settle()
	require.False(t, s.serves())
	require.Contains(t, s.Status().Problem, "waiting for b to hear the witnesses")

	heard, _ := (&wire.LogEntry{Heard: true}).MarshalVT()
	one, two := new(uint64(1)), new(uint64(2))
	s.deliver(1, raftFrom(1, raftpb.MsgApp, 2, &raftpb.Message{
		LogTerm: one, Index: one, Commit: two, Entries: []*raftpb.Entry{{Term: two, Index: two, Data: heard}},
	}))
	require.True(t, s.serves())
}

// A third replica restarts during the hearing, and asks one of the next leader. The present leader's is still due.
func TestALaterTermsHearingDoesNotEndThePresentOne(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	for _, from := range []uint64{2, 3} {
		heartbeat := raftFrom(1, raftpb.MsgHeartbeat, 2, &raftpb.Message{Commit: new(uint64(1))})
		heartbeat.HearFromTerms = []uint64{from}
		for _, reply := range s.deliver(1, heartbeat) {
			require.Subset(t, reply.HearFromTerms, []uint64{2, from})
		}
		s.readIndex = 1
		s.settle()
		require.False(t, s.serves(), "after hearing of term %d", from)
	}
}

func TestAHearingTakesNoWordOfAReplacedWitness(t *testing.T) {
	for _, toldByAWitness := range []bool{false, true} {
		s, w, kept, lost := wentBack(t)
		replaced := map[string]uint64{"g1": 5}
		w.boot(kept, "g1")
		s.tick(askEvery)
		delete(w.up, "g1")
		w.boot(kept, "g0", "v0", "v1", "i0", "i1")
		if toldByAWitness {
			w.up["i1"].Places = replaced
		} else {
			w.list.Places = replaced
		}
		s.requireWaitingFor("g1")
		w.list.Places = replaced
		w.boot(lost, "g1")
		s.requireServing(kept, false)
	}
}
