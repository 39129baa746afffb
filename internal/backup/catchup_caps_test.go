package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Each folder keeps the parent that a person has given it here, so the wall comes down the survivor's chain a link at a time.
func TestAWallComesDownAChainOfAnyLength(t *testing.T) {
	for seed := range uint64(5) {
		ours, theirs, edited := newFirm(t), newFirm(t), newEdits()
		add := func(f firm, key []byte, value string) {
			fact, err := keys.ParseFact(key, []byte(value))
			require.NoError(t, err)
			require.NoError(t, f.write(fact.Change(true), true))
		}
		add(ours, keys.FactKey("doc:0", keys.Viewer, "user:0"), "")
		name := "doc:0"
		for _, folder := range rand.New(rand.NewPCG(seed, 4)).Perm(16) {
			add(ours, keys.FactKey(name, keys.Parent, ""), "elsewhere")
			add(theirs, keys.FactKey(name, keys.Parent, ""), fmt.Sprint(folder))
			name = fmt.Sprint("folder:", folder)
		}
		add(theirs, keys.FactKey(name, keys.Blocked, "user:0"), "")
		ours.note(edited, 0, true)
		require.NotEmpty(t, ours.visible())
		ours.restrictAfter(theirs, edited)
		require.Empty(t, ours.visible(), "seed %d", seed)
	}
}

func TestTwoReplicasOfAnUnknownNumberAreNoMajority(t *testing.T) {
	old := replicaOf(t, 0, incarnation{})
	old.voters, old.owners = 0, []uint64{0, 0}
	require.False(t, old.isMajority())
	c := &catchUp{Session: &operator.Session{}, origin: &origin{Backup: &Manifest{}}}
	c.best[token.Permissions] = []*survivor{old}
	require.ErrorContains(t, c.reach(token.Permissions), "nothing says how many replicas")
	require.Equal(t, map[uint64]extent{old.history(): {Of: token.Permissions}}, c.origin.Extents)
	old.owners = append(old.owners, 0)
	require.True(t, old.isMajority())
}

func TestACatchUpsRecordsAreWrittenByTheirBytes(t *testing.T) {
	out, writes := (&catchUp{}).writer(t.Context(), token.Versions), 0
	out.send = func([]*wire.RawWrite_Entry) error { writes++; return nil }
	half := &wire.RawWrite_Entry{Value: make([]byte, batchBytes/2)}
	require.NoError(t, out.add(half, half, half, half))
	require.Equal(t, 2, writes)
}
