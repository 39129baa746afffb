package keys_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/wire"
)

func cutOf(first, count uint64) *wire.Transfer {
	var some []traceset.Trace
	for n := first; n < first+count; n++ {
		some = append(some, traceset.Trace(n<<32|n))
	}
	cut := &wire.Transfer{LostAt: int64(first)}
	cut.Passages, cut.HighBits = traceset.NewSet(some...).Split()
	return cut
}

func TestAFileRemembersItsLastEditAndSomeBefore(t *testing.T) {
	v := &wire.Version{}
	for _, cut := range []*wire.Transfer{cutOf(1, 10), cutOf(100, 3000), cutOf(10_000, 3000), cutOf(20_000, 9000)} {
		v.Number++
		keys.AddTransfer(v, cut)
	}
	require.Len(t, v.Transfers, 3)
	require.Equal(t, traceset.OfTransfer(cutOf(100, keys.EarlierCuts-3000)), traceset.OfTransfer(v.Transfers[0]))
	require.Equal(t, traceset.OfTransfer(cutOf(10_000, 3000)), traceset.OfTransfer(v.Transfers[1]))
	require.Equal(t, traceset.OfTransfer(cutOf(20_000, 9000)), traceset.OfTransfer(v.Transfers[2]))
	require.EqualValues(t, []int64{100, 10_000, 20_000}, []int64{v.Transfers[0].LostAt, v.Transfers[1].LostAt, v.Transfers[2].LostAt})
}

func TestTransfersOfThirtyTwoBitsStayAsTheyWere(t *testing.T) {
	v := &wire.Version{Number: 1}
	keys.AddTransfer(v, &wire.Transfer{Passages: []uint32{9, 3, 3, 5}})
	keys.AddTransfer(v, &wire.Transfer{To: "b", Passages: []uint32{7}})
	v.Number++
	keys.AddTransfer(v, &wire.Transfer{Passages: []uint32{5}})
	keys.AddTransfer(v, &wire.Transfer{To: "b", Passages: []uint32{2}, Left: true})
	require.True(t, proto.Equal(v, &wire.Version{Number: 2, Transfers: []*wire.Transfer{
		{Passages: []uint32{3, 9}, Last: 1}, {To: "b", Passages: []uint32{2, 7}, Left: true}, {Passages: []uint32{5}, Last: 2},
	}}), v)

	keys.AddTransfer(v, &wire.Transfer{To: "b", Passages: []uint32{4}, HighBits: []uint32{1}})
	require.Equal(t, traceset.Set{2, 1<<32 | 4, 7}, traceset.OfTransfer(v.Transfers[1]))
}
