package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestAnIDIsWithdrawnIfOnlyTheOldClusterKnowsWhereItsDocumentIs(t *testing.T) {
	at := func(present ...string) *wire.Version {
		return &wire.Version{Number: 1, Content: 7, Chunks: 1, PresentIds: present}
	}
	for _, wantsEarlier := range []bool{false, true} {
		require.True(t, documentChange{base: at(), ours: at(), theirs: at("b")}.mustWithdraw(wantsEarlier))
		require.True(t, documentChange{base: at("b"), ours: at("b"), theirs: at("c")}.mustWithdraw(wantsEarlier))
		require.False(t, documentChange{base: at(), ours: at("b"), theirs: at("b")}.mustWithdraw(wantsEarlier))
		require.False(t, documentChange{base: at("b"), ours: at("c"), theirs: at("b")}.mustWithdraw(wantsEarlier))
	}
}

func TestAMoveIsKnownByItsLinkAlone(t *testing.T) {
	n, l := &news{changed: map[string]difference{}}, &lister{origin: &origin{}}
	move := &wire.MoveRecord{Kind: wire.MoveRecord_KIND_NAMED, Last: 1, First: 1}
	value, err := move.MarshalVT()
	require.NoError(t, err)
	for from, to := range map[string]string{"a": "b", "b": "c"} {
		key := keys.LinkKeys(from, to, move)[0]
		n.changed[string(key)] = difference{pair: pair{key: key, theirs: &wire.Op{Value: value}}}
	}
	require.NoError(t, l.noteMovedAway(n))
	var found []string
	for _, doc := range l.movedAway {
		for _, end := range doc.ends {
			found = append(found, doc.id+" is "+end.id)
		}
	}
	require.Equal(t, []string{"a is c", "b is c"}, found)
}
