package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// joinedByNote returns a replica whose log has one entry, and for whose note voter 2 has vouched. Voter 1 is silent.
func joinedByNote(t *testing.T) (*script, *scriptedWitnesses) { return joinedBeside(t, false) }

// joinedBeside is joinedByNote, where voter 2 may have just started too.
func joinedBeside(t *testing.T, isBehind bool) (*script, *scriptedWitnesses) {
	s := newScript(t, 3)
	s.notepad = new(memory)
	s.startOn(s.synced())
	s.hearAll(0, nil)
	s.appendFirst()
	require.NoError(t, s.Flush())
	w := s.startAmongWitnesses(s.synced())
	greeting := func() *wire.Greeting {
		return &wire.Greeting{History: 7, VouchesFor: s.predecessor, Term: 1, Last: place(1, 1), Behind: isBehind}
	}
	s.greetAs(2, 1, greeting())
	for tick := 0; tick <= hesitationTicks && s.Status().Starting; tick++ {
		s.Tick()
		s.greetAs(2, 1, greeting())
	}
	require.False(t, s.Status().Starting)
	return s, w
}

func TestAResumedMachineBacksNoLogThatLacksAWitnessedWrite(t *testing.T) {
	for _, witness := range []string{"g0", "v1", "i2"} {
		s, w := joinedByNote(t)
		require.False(t, s.votesFor(2, 2, place(1, 1)), "the gateways have had no time to answer")
		w.boot(&wire.Point{History: 7, Term: 1, Revision: 2}, witness)
		require.False(t, s.stands())
		require.False(t, s.votesFor(2, 2, place(1, 1)))
		require.Contains(t, s.Status().Problem, "lacks writes that another node has seen")

		s.greetAs(1, 1, &wire.Greeting{History: 7, Term: 1, Last: place(1, 2)})
		require.False(t, s.stands())
		require.False(t, s.votesFor(2, 2, place(1, 1)))
		require.True(t, s.votesFor(1, 2, place(1, 2)))
	}
}

func TestAWitnessedWriteThatNoVoterHasBlocksNoElection(t *testing.T) {
	s, w := joinedByNote(t)
	w.boot(&wire.Point{History: 7, Term: 1, Revision: 2}, "g0", "g1")
	require.False(t, s.stands())
	s.greetAs(1, 1, &wire.Greeting{})
	require.True(t, s.stands())
}

func TestASoundNoteNeedsNoWitness(t *testing.T) {
	for _, seen := range []*wire.Point{nil, {History: 7, Term: 1, Revision: 1}, {History: 9, Term: 5, Revision: 5}} {
		s, w := joinedByNote(t)
		w.boot(seen, "g0")
		require.True(t, s.stands())
	}
}

// A resumed machine and a replica that missed a write start together, while every witness of that write is down.
func TestAMajorityThatMustHearEveryGatewayElectsNobodyBefore(t *testing.T) {
	s, w := joinedBeside(t, true)
	w.boot(&wire.Point{History: 7, Term: 1, Revision: 1}, "g0")
	require.False(t, s.stands())
	require.Contains(t, s.Status().Problem, "waiting to hear from g1")

	w.boot(&wire.Point{History: 7, Term: 1, Revision: 2}, "g1")
	require.False(t, s.stands())
	s.greetAs(1, 1, &wire.Greeting{History: 7, Term: 1, Last: place(1, 2)})
	require.True(t, s.votesFor(1, s.log.Header().Term+1, place(1, 2)))

	s, w = joinedBeside(t, true)
	w.boot(&wire.Point{History: 7, Term: 1, Revision: 1}, "g0", "g1")
	require.True(t, s.stands(), "nothing is lost")
}

// The replica starts with a majority, and is cut off. The others hold the hearing, and serve. Then their leader's zone
// is lost, with a gateway that this replica has never heard.
func TestAReplicaThatMissedTheHearingVotesThoughAGatewayIsDead(t *testing.T) {
	s, w := joinedBeside(t, true)
	w.boot(&wire.Point{History: 7, Term: 1, Revision: 1}, "g0")
	require.False(t, s.stands())
	term := s.log.Header().Term + 1
	require.False(t, s.votesFor(2, term, place(1, 1)))
	require.True(t, s.votesFor(2, term+1, place(term, 5)))
}
