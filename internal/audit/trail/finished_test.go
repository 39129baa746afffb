package trail

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAnEarlierReleasesChainIsFinishedOnlyOnceItsWriterHasClosedIt(t *testing.T) {
	c := &written{t: t, dir: OnDisk(t.TempDir())}
	w, err := Create(Options{Dir: c.dir, SegmentBytes: 2000, Revision: func() uint64 { return 1 }})
	require.NoError(t, err)
	c.Chain = &Chain{ID: w.Chain, Latest: w.Head().Anchor(1, wire.Anchor_END_OPEN)}
	c.Latest.Began = 1
	finished := func() bool {
		c.list()
		is, err := c.Finished(t.Context(), ownDisk{c.dir}, w.Head())
		require.NoError(t, err)
		return is
	}
	for i := range 30 {
		require.False(t, finished(), "a crash after %d entries", i)
		_, err := w.Append(t.Context(), startOf(i+1), payloadOf(uint64(i+1)))
		require.NoError(t, err)
	}
	require.NoError(t, w.Close())
	require.True(t, finished())

	c.Latest.NotesClose = true
	require.False(t, finished(), "it would have left a note")
	c.Latest.NotesClose = false
	c.edit(len(c.Segments)-1, func(data []byte) []byte { return data[:ShapeOf(data[:len(data)-1]).End] })
	require.False(t, finished(), "a copy goes further")
}
