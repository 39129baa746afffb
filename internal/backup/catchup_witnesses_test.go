package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestASurvivorIsOutrunOnlyByAWriteOfItsStoreThatItLacks(t *testing.T) {
	f := newFirm(t)
	const history, term = uint64(7), 1
	last := &wire.EntryID{Term: term, Index: 1}
	mint, _ := (&wire.LogEntry{Mint: history, Protocol: wire.Protocol}).MarshalVT()
	_, err := f.Apply(machines[token.Permissions], last, mint)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		seen   *wire.Point
		outrun bool
	}{
		"its last write":               {&wire.Point{History: history, Revision: last.Index, Term: term}, false},
		"another cluster's":            {&wire.Point{History: ^history, Revision: last.Index + 1, Term: term}, false},
		"the same leader's next write": {&wire.Point{History: history, Revision: last.Index + 1, Term: term}, true},
		"a later leader's":             {&wire.Point{History: history, Revision: last.Index + 1, Term: term + 1}, true},
		"another of the same number":   {&wire.Point{History: history, Revision: last.Index, Term: term + 1}, true},
		"a later history's":            {&wire.Point{History: token.Successor(history, 8), Revision: last.Index, Term: term}, true},
	} {
		old := &survivor{View: f.survivor().View, state: f.State, end: logEnd{term, last.Index}, voters: 1, owners: []uint64{1}}
		c := &catchUp{origin: &origin{Backup: &Manifest{Permissions: Part{History: history}}}}
		c.best[token.Permissions] = []*survivor{old}
		c.hear(token.Permissions, "file", test.seen)
		require.Equal(t, test.outrun, len(c.problems) > 0, name)
		require.Equal(t, test.outrun, !old.isMajority(), name)
		if test.outrun && test.seen.History == history {
			advice := map[bool]string{true: "made since", false: "made after revision"}[test.seen.Revision <= last.Index]
			require.ErrorContains(t, c.reach(token.Permissions), advice, name)
		}

		c.problems = nil
		c.hearWitnesses()
		require.Equal(t, test.outrun, len(c.problems) > 0, "%s, in a later run without the witness", name)

		lineage, err := f.Lineage().MarshalVT()
		require.NoError(t, err)
		c = &catchUp{origin: &origin{
			Backup: c.origin.Backup, Lineages: map[uint64][]byte{history: lineage},
			CaughtUp: map[uint64]progress{history: {End: old.end, Committed: last.Index}},
		}}
		c.hear(token.Permissions, "file", test.seen)
		require.Equal(t, test.outrun, len(c.problems) > 0, "%s, in a later run with the witness alone", name)
	}
}
