package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWriteThatNamesNoOldIDTakesNoneOfItsRetractions(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood, remark))
	f.load(renamed("old", document("new", theft)))
	require.NoError(t, f.Retract("new"))
	require.NoError(t, f.Retract("old", 1))
	f.put(document("new", flood, fire))
	require.Equal(t, []uint32{1}, f.load(renamed("old", document("new", flood, remark))).HeldChunks)

	f.put(document("new", flood, remark))
	require.Empty(t, f.load(renamed("old", document("new", flood, remark, fire))).HeldChunks, "what is lifted stays so")
}
