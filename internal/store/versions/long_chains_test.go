package versions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// A feed gives each day's edition a new id. One request then names them all, and may take 100 steps for each.
func TestClosingAllOfADocumentsIDsTakesStepsInProportion(t *testing.T) {
	const editions = 300
	var ids []string
	retraction, ofChunks := &wire.VersionCommand{}, &wire.VersionCommand{}
	for i := range editions {
		ids = append(ids, fmt.Sprint("rates-", i))
		retraction.Retracts = append(retraction.Retracts, &wire.VersionCommand_Retract{Id: ids[i]})
		ofChunks.Retracts = append(ofChunks.Retracts, &wire.VersionCommand_Retract{Id: ids[i], Chunks: []uint32{0}})
	}
	a := newArchive(t)
	for i, id := range ids {
		a.feed(id, a.text(2), ids[max(i-1, 0):i]...)
	}
	within := func(cmd *wire.VersionCommand) error {
		body, err := cmd.MarshalVT()
		require.NoError(t, err)
		return a.log(&wire.Command{Body: body, MostSteps: 100 * editions})
	}
	require.ErrorContains(t, within(ofChunks), "whose chunks may differ")

	old := ids[:editions-1]
	require.NoError(t, within(&wire.VersionCommand{Expire: &wire.VersionCommand_Expire{Ids: old, Expires: new(int64(5))}}))
	require.EqualValues(t, 5, a.record(ids[editions-1]).GetExpires())

	retraction.Retracts = retraction.Retracts[:len(old)]
	require.NoError(t, within(retraction))
	require.True(t, a.record(ids[editions-1]).Retracted)
}
