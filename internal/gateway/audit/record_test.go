package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/trail"
)

func TestTheTrailRecordsCountsWithoutTheirValues(t *testing.T) {
	require.Nil(t, counted(&picketv1.SearchResponse{}))
	line := &picketv1.Facet{Key: "line", Values: []*picketv1.FacetValue{{Value: "marine", Count: 2}}}
	recorded := counted(&picketv1.SearchResponse{Total: new(uint32(3)), Facets: []*picketv1.Facet{line}})
	require.EqualValues(t, 3, recorded.Total)
	require.Equal(t, []uint32{2}, recorded.Facets[0].Counts)
	require.Equal(t, trail.AppendTextHash(nil, "marine"), recorded.Facets[0].Hashes)
	require.NotContains(t, recorded.String(), "marine")
}

func TestARequestIsDatedByTheSettingOfTheClockThatItsSnapshotHas(t *testing.T) {
	const right, hour, took = int64(1e15), int64(3600e6), int64(1000)
	for name, ends := range map[string][2]int64{
		"never set": {right, right + took}, "slow, and set right": {right - hour, right + took},
		"fast, and set right": {right + hour, right + took}, "right, and set ahead": {right, right + hour + took},
	} {
		require.Equal(t, right, startOf(ends[0], ends[1], time.Millisecond, right+took/2), name)
	}
}
