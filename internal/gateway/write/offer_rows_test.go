package write

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestWhatTakesADocumentOutOfServiceGoesFirstAndNeedsNoDate(t *testing.T) {
	for name, cmd := range map[string]*wire.VersionCommand{
		"a feed's row": {Rows: []*wire.FeedRow{{Id: "a"}}},
		"a file":       {Withdrawals: []*wire.VersionCommand_Withdraw{{Id: "a"}}},
		"a retraction": {Retracts: []*wire.VersionCommand_Retract{{Id: "a"}}},
		"a past end":   {Time: 5, Expire: &wire.VersionCommand_Expire{Ids: []string{"a"}, Expires: new(int64(4))}},
	} {
		require.True(t, restrictsDocuments(cmd), name)
		require.False(t, mayOpenDocuments(cmd), name)
	}
	require.True(t, mayOpenDocuments(&wire.VersionCommand{Time: 5, Expire: &wire.VersionCommand_Expire{Ids: []string{"a"}}}))
}
