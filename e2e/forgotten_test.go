package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/lab/rig"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Release 0.1.1 dropped a retraction that had no marks yet, if the correction couldn't read its text.
func TestARetractionThatAnEarlierReleaseDroppedIsFoundInTheHistory(t *testing.T) {
	c, _ := start(t, smallest)
	c.Stop("gateway-0")
	o := operate(t, c)
	unmarked := &wire.Version{Number: 1, Chunks: 1, Retracted: true, RetractedAt: 1}
	marks := fingerprint.Mark(doc("", wrongClause).Chunks, nil)
	histories := map[string][2]*wire.Version{
		"dropped":     {unmarked, {Number: 2}},
		"marked late": {unmarked, {Number: 2, Marks: marks}},
		"in 0.1.2":    {unmarked, {Number: 2, TitleCheck: &wire.TitleCheck{}}},
		"in 0.1.0":    {{Number: 1, Chunks: 1, Retracted: true}, {Number: 2}},
		"edited":      {{Number: 1, Chunks: 1}, {Number: 2}},
	}
	var entries []*wire.RawWrite_Entry
	for id, history := range histories {
		entries = append(entries, versionEntry(t, id, history[0]), versionEntry(t, id, history[1]))
	}
	writeAsEarlierRelease(t, o, append(entries,
		versionEntry(t, "dropped", &wire.Version{Number: 2, Retracted: true, Withdrawn: true, MovedTo: "moved"}),
		versionEntry(t, "moved", &wire.Version{Number: 1, Retracted: true, Withdrawn: true}),
	)...)
	c.Start("gateway-0")
	isForgotten := func(id string) bool {
		found, err := o.Stores[token.Versions].Get(t.Context(), &wire.GetRequest{Keys: [][]byte{keys.VersionKey(id)}})
		var v wire.Version
		return err == nil && len(found.Ops) == 1 && v.UnmarshalVT(found.Ops[0].Value) == nil && v.Forgotten
	}
	rig.Eventually(t, "the retraction is known to be forgotten", func() bool { return isForgotten("dropped") && isForgotten("moved") })
	for id := range histories {
		require.Equal(t, id == "dropped", isForgotten(id), id)
	}
}
