package versions_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/feed"
	"larkmoor.example/picket/internal/store/versions"
)

// Otherwise every search would wait while its gateway fetched the change apart.
func TestAFenceBringsAVersionHoweverManyItsMarks(t *testing.T) {
	record, err := (&wire.Version{Number: 4, Marks: make([]byte, 1<<20)}).MarshalVT()
	require.NoError(t, err)
	change := &wire.Change{Revision: 2, Ops: []*wire.Op{{Key: keys.VersionKey("policy"), Value: record}}}
	f, lineage := feed.New(time.Now), &wire.Lineage{History: 7}
	f.Reset(lineage, 1)
	f.SetServing(true)
	f.Publish(lineage, 2, feed.Abridged(change, versions.Machine{}))

	var brought wire.Version
	f.Poll(&wire.PollRequest{BringAfter: &wire.Point{History: 7, Revision: 1}}, 0, func(resp *wire.PollResponse, err error) {
		require.NoError(t, err)
		require.Len(t, resp.Batch.GetChanges(), 1)
		require.NoError(t, brought.UnmarshalVT(resp.Batch.Changes[0].Ops[0].Value))
	})
	require.Equal(t, uint64(4), brought.Number)
	require.Equal(t, record, change.Ops[0].Value, "the history keeps the whole record")
}
