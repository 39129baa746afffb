package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestACountMustAgreeWithItsResponse(t *testing.T) {
	for want, spoil := range map[string]func(*wire.Counted){
		"^$":             func(*wire.Counted) {},
		"and showed 2":   func(c *wire.Counted) { c.Total = 1 },
		"over the limit": func(c *wire.Counted) { c.Total = 10_001 },
		"lower bound":    func(c *wire.Counted) { c.IsLowerBound = true },
		"its total of 3": func(c *wire.Counted) { c.Facets[0].Counts[0] = 4 },
		"fit its values": func(c *wire.Counted) { c.Facets[0].Hashes = nil },
	} {
		line := &wire.Counted_Facet{Key: "line", Counts: []uint32{3}, Hashes: trail.AppendTextHash(nil, "marine")}
		entry := &wire.TrailEntry{
			Shown:   []*wire.TrailEntry_Shown{{Document: "a"}, {Document: "b"}, {Document: "a"}},
			Counted: &wire.Counted{Total: 3, Facets: []*wire.Counted_Facet{line}},
		}
		spoil(entry.Counted)
		require.Regexp(t, want, flawOfCount(entry))
	}
}

func TestOnlyATotalByWordsMayBeBelowWhatWasShown(t *testing.T) {
	line := &wire.Counted_Facet{Key: "line", Counts: []uint32{1}, Hashes: trail.AppendTextHash(nil, "marine")}
	entry := &wire.TrailEntry{
		Shown:   []*wire.TrailEntry_Shown{{Document: "a"}, {Document: "b"}},
		Counted: &wire.Counted{Total: 1, IsByWords: true, Facets: []*wire.Counted_Facet{line}},
	}
	require.Empty(t, flawOfCount(entry))
	line.Counts[0] = 2
	require.Contains(t, flawOfCount(entry), "its total of 1")
}

func TestACountForASuspendedUserIsALeak(t *testing.T) {
	v := &verifier{tally: newTally()}
	for total := range uint32(2) {
		v.checkCounted(response{TrailEntry: &wire.TrailEntry{Counted: &wire.Counted{Total: total}}, chain: &trail.Chain{}}, true)
		require.EqualValues(t, total, v.tally.r.Counts[Leak])
	}
}
