package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRowsThatShareACellWithARetractedOneStayServedUnderANewID(t *testing.T) {
	rows := []string{"Claim 17 | Escape of water | " + remark, "Claim 18 | Escape of water | The carpets have been dried."}
	for _, isEarlier := range []bool{false, true} {
		f := newFeed(t)
		old := document("old", rows[1], rows[0])
		if isEarlier {
			retractAsEarlier(f, old, "Escape of water | "+remark)
		} else {
			f.load(old)
			require.NoError(t, f.Retract("old", 1))
		}
		require.Equal(t, []uint32{1}, f.load(old).HeldChunks)
		moved := document("new", rows[1], rows[0])
		moved.MovedFrom = []string{"old"}
		for range 2 {
			require.Equal(t, []uint32{1}, f.load(moved).HeldChunks)
		}
	}
}
