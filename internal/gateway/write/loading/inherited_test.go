package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestAWriteThatNamesNoOldIDTakesNoneOfItsRetractions(t *testing.T) {
	f := newFeed(t)
	f.load(document("old", flood, remark))
	f.load(renamed("old", document("new", theft)))
	_, _, err := f.Commit(&wire.VersionCommand{Retracts: []*wire.VersionCommand_Retract{{Id: "new"}}, Spare: []string{"old"}})
	require.NoError(t, err)
	require.NoError(t, f.Retract("old", 1))
	f.put(document("new", flood, fire))
	require.Equal(t, []uint32{1}, f.load(renamed("old", document("new", flood, remark))).HeldChunks)

	f.put(document("new", flood, remark))
	require.Empty(t, f.load(renamed("old", document("new", flood, remark, fire))).HeldChunks, "what is lifted stays so")
}
