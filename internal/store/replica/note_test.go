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
