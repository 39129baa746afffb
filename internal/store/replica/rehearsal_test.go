package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

type rehearsable struct{ nothing }

func (rehearsable) Rehearsable() {}

func TestMiddlingWritesAreRehearsedOnlyBesideSmallOnes(t *testing.T) {
	s := newScript(t, 1)
	s.cfg.Machine = rehearsable{}
	s.settle()
	isRehearsed := func(size int) bool {
		w := s.write(&wire.Command{Stamp: &wire.Point{}, Bulk: true, Body: make([]byte, size)})
		s.Settle()
		held := s.held != nil
		s.settle()
		require.NotZero(t, w.revision)
		return held
	}
	const middling, large = 64 << 10, 256 << 10
	require.False(t, isRehearsed(middling))
	require.True(t, isRehearsed(large))

	s.write(&wire.Command{Stamp: &wire.Point{}})
	s.settle()
	s.tick(smallWriteTicks - 1)
	require.True(t, isRehearsed(middling))
	s.tick(1)
	require.False(t, isRehearsed(middling))
}

func TestAShortWriteIsRehearsedIfItAsks(t *testing.T) {
	s := newScript(t, 1)
	s.cfg.Machine = rehearsable{}
	s.settle()
	dear := s.write(&wire.Command{Stamp: &wire.Point{}, Bulk: true, Rehearse: true})
	s.Settle()
	require.NotNil(t, s.held)
	small := s.write(&wire.Command{Stamp: &wire.Point{}})
	s.settle()
	require.Equal(t, small.revision+1, dear.revision)
}
