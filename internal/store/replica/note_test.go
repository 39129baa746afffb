package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/notepad"
)

func TestARunFromACopyDropsTheNoteOfTheOriginal(t *testing.T) {
	padIn := func(dir string) Notepad {
		pad, err := notepad.Open(dir)
		if err != nil {
			t.Skipf("this machine keeps no notes: %v", err)
		}
		t.Cleanup(pad.Close)
		return pad
	}
	s, original, unrelated := newScript(t, 3), padIn(t.TempDir()), padIn(t.TempDir())
	other, _ := (&wire.Note{Incarnation: 2}).MarshalVT()
	require.NoError(t, unrelated.Write(other))
	s.notepad, s.rand = original, rand.New(rand.NewPCG(rand.Uint64(), 0)) // other runs of this test share the machine
	s.startOn(s.synced())
	s.hearAll(0, nil)
	require.NoError(t, s.saveSeal())
	sealed := s.synced()
	s.startOn(s.synced())
	require.True(t, s.seal.Confirmed)

	s.notepad = padIn(t.TempDir())
	s.startOn(s.synced())
	s.notepad = original
	s.startOn(sealed)
	require.False(t, s.seal.Confirmed)
	require.Equal(t, other, unrelated.Read())
}

// A copy of the disk may have joined by the proof, which only its holder knows of.
func TestANoteBesideAProofNeedsAHolderToVouch(t *testing.T) {
	s := newScript(t, 3)
	s.notepad = new(memory)
	s.startOn(s.synced())
	s.hearAll(0, nil)
	s.stop()
	s.confirm(1)
	s.tick(noticeTicks)
	require.Equal(t, []uint32{2}, s.log.Header().ProofHolders)

	s.startOn(s.synced())
	s.greetAs(2, 1, &wire.Greeting{VouchesFor: s.predecessor})
	require.True(t, s.Status().Starting)
	s.greetAs(1, 1, &wire.Greeting{VouchesFor: 9, Term: 1, Last: place(1, 1)})
	require.False(t, s.Status().Starting)
	require.False(t, s.votesFor(2, 2, nil), "the holder's log has what the copy helped to commit")
}

func TestARestartBelowTheMinimumLogIsStillBehind(t *testing.T) {
	s := newScript(t, 3)
	s.hearAll(0, nil)
	s.appendFirst()
	s.notepad = new(memory)
	s.startOn(s.synced())
	for from := 1; from <= 2; from++ {
		s.greetAs(from, 1, &wire.Greeting{History: 7, Term: 1, Last: place(1, 5)})
	}
	s.startOn(s.synced())
	answer := s.greetAs(2, 1, &wire.Greeting{History: 7, VouchesFor: s.predecessor})
	require.False(t, answer.Starting)
	require.True(t, answer.Behind)
}
