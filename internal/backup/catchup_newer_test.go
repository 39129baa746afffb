package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestARecoveredVersionIsAsTheOldClusterServedIt(t *testing.T) {
	recovered := func(theirs *wire.Version) *wire.Version {
		backedUp := &wire.Version{Number: 1, Content: 1, Chunks: 2, Expires: new(int64(10)), RetractedChunks: []uint32{0}, Marked: 1, MarkPages: 1}
		return newerVersion{ours: mergeVersions("policy", backedUp, theirs, 9), theirs: theirs}.served()
	}
	renewed := recovered(&wire.Version{Number: 2, Content: 2, Chunks: 2, Expires: new(int64(99))})
	require.EqualValues(t, 99, renewed.GetExpires())
	require.True(t, renewed.LiftPending, "its next put must not hold back what it serves")

	heldBack := recovered(&wire.Version{Number: 2, Content: 2, Chunks: 2, RetractedChunks: []uint32{0}, Marked: 1, MarkPages: 1})
	require.Nil(t, heldBack.Expires)
	require.False(t, heldBack.LiftPending)
}

func TestARecoveredVersionKeepsATitleThatWasCleared(t *testing.T) {
	theirs := &wire.Version{
		Number: 1, RetractedChunks: []uint32{0}, TitleCheck: &wire.TitleCheck{RetractedChunks: 1},
		WithheldValues: []byte("value, excerpt"), LabelErasure: &wire.LabelErasure{Values: []byte("value")},
	}
	ours := &wire.Version{Number: 1, RetractedChunks: []uint32{0}, WithheldValues: []byte("value, excerpt")}
	require.EqualValues(t, 1, newerVersion{ours: ours, theirs: theirs}.served().TitleCheck.GetRetractedChunks())
	theirs.LabelErasure = nil
	require.Nil(t, newerVersion{ours: ours, theirs: theirs}.served().TitleCheck, "its values have yet to be erased")
}
