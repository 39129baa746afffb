package versions

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/state"
)

// feedsLine is the put of a line whose moves have no time.
func feedsLine(id string, from ...string) *wire.VersionCommand {
	p := &wire.VersionCommand_Put{Id: id, MovedFrom: from, Version: &wire.Version{Chunks: 1, Origin: wire.Version_ORIGIN_NAMED, Digest: []byte("text")}}
	for _, old := range from {
		p.Moves = append(p.Moves, &wire.VersionCommand_Move{From: old})
	}
	return &wire.VersionCommand{Puts: []*wire.VersionCommand_Put{p}}
}

func (a *archive) presentIDs(id string) []string {
	var v wire.Version
	a.read(keys.VersionKey(id), &v)
	return v.PresentIds
}

func TestTheLastReleasesOldIDsGetTheirPresentOnesOnceAnUpgradeIsFinal(t *testing.T) {
	a := newEarlierArchive(t)
	a.protocol = wire.LoadsProtocol - 1
	for _, line := range []*wire.VersionCommand{feedsLine("a"), feedsLine("x"), feedsLine("b", "a"), feedsLine("c", "b", "x"), feedsLine("y")} {
		a.apply(line)
	}
	require.Zero(t, a.upgrade())
	require.Empty(t, a.presentIDs("a"))

	require.NoError(t, a.log(&wire.Command{RaiseProtocol: wire.LoadsProtocol}))
	a.protocol = wire.LoadsProtocol
	a.apply(feedsLine("z", "y"))
	require.Equal(t, 1, a.upgrade())
	for id, want := range map[string][]string{"a": {"c"}, "b": {"c"}, "x": {"c"}, "c": nil, "y": {"z"}} {
		require.Equal(t, want, a.presentIDs(id), id)
	}
}

// scanCounter is a Machine that counts a command's scans.
type scanCounter struct {
	state.Txn
	scans int
}

func (c *scanCounter) Apply(tx state.Txn, body []byte) ([]byte, error) {
	c.Txn = tx
	return Machine{}.Apply(c, body)
}

func (c *scanCounter) Scan(prefix []byte, visit func(key, value []byte)) error {
	c.scans++
	return c.Txn.Scan(prefix, visit)
}

func TestARenameReadsEachOldIDInServiceOnce(t *testing.T) {
	const renames = 100
	a := newEarlierArchive(t)
	a.apply(feedsLine("0"))
	for i := range renames {
		a.apply(feedsLine(fmt.Sprint(i+1), fmt.Sprint(i)))
	}
	require.Equal(t, []string{fmt.Sprint(renames)}, a.presentIDs("0"))
	body, _ := feedsLine("last", fmt.Sprint(renames)).MarshalVT()
	a.view(func(view *state.View) {
		counter := &scanCounter{}
		_, _, err := view.DryRun(counter, body)
		require.NoError(t, err)
		require.Less(t, counter.scans, 3*renames)
	})
}

func TestAMergeAndThenASplitWriteNoKeyForEachPairOfIDs(t *testing.T) {
	const many = 100
	a, split := newEarlierArchive(t), &wire.VersionCommand{}
	var letters []string
	for i := range many {
		letters, split.Puts = append(letters, fmt.Sprint("letter", i)), append(split.Puts, feedsLine(fmt.Sprint("part", i), "all").Puts...)
		a.apply(feedsLine(letters[i]))
	}
	a.apply(feedsLine("all", letters...))
	a.apply(split)
	require.Len(t, a.presentIDs("all"), many)
	require.Equal(t, []string{""}, a.presentIDs("letter0"))
}

// Release 0.3.0 stored the rest of a split as it did any other line of an old id.
func TestTheLastReleasesRestOfASplitIsListedUntilItsLineComesAgain(t *testing.T) {
	a, part := newEarlierArchive(t), feedsLine("annex", "claim")
	a.protocol = wire.LoadsProtocol - 1
	part.Puts[0].Version.Digest, part.Puts[0].Moves[0].At = []byte("annex"), 1
	for _, line := range []*wire.VersionCommand{feedsLine("claim"), part, feedsLine("claim")} {
		a.apply(line)
	}
	require.NoError(t, a.log(&wire.Command{RaiseProtocol: wire.LoadsProtocol}))
	a.protocol = wire.LoadsProtocol
	a.upgrade()
	isListed := func() (found bool) {
		a.view(func(view *state.View) {
			ops, err := view.Get([][]byte{keys.Under(keys.OldIDLinePrefix, "claim")}, nil)
			require.NoError(t, err)
			found = len(ops) > 0
		})
		return found
	}
	require.Equal(t, []string{"annex"}, a.presentIDs("claim"))
	require.True(t, isListed())

	a.apply(&wire.VersionCommand{Puts: []*wire.VersionCommand_Put{{Id: "claim", StaysAt: 1}}})
	require.Empty(t, a.presentIDs("claim"))
	require.False(t, isListed())
}
