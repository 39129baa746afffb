package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
)

// FuzzScanPage holds the quick decoder to the generated one.
func FuzzScanPage(f *testing.F) {
	seed, err := (&wire.ScanResponse{Position: &wire.Position{KeptAfter: 3}, Cursor: 7, Next: []byte("next"),
		Ops: []*wire.Op{{Key: []byte("key"), Value: []byte("value")}, {Key: []byte("bare")}, {Key: []byte("gone"), Deleted: true}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		quick, plain := new(scanPage), new(wire.ScanResponse)
		err := quick.UnmarshalVT(data)
		if err == nil {
			_, err = quick.whole()
		}
		if plain.UnmarshalVT(data) != nil {
			require.Error(t, err)
		} else if proto.Unmarshal(data, new(wire.ScanResponse)) == nil { // the generated code lets some malformed input through
			require.NoError(t, err)
			require.True(t, proto.Equal(plain, &quick.ScanResponse))
		}
	})
}

func TestAPageInPiecesHasEachOpOnce(t *testing.T) {
	ops := []*wire.Op{{Key: []byte("a"), Deleted: true}, {Key: []byte("b"), Value: []byte("value")}, {Key: []byte("c")}}
	encoded, err := (&wire.ScanResponse{Position: &wire.Position{}, Ops: ops, Next: []byte("d")}).MarshalVT()
	require.NoError(t, err)
	for size := 1; size <= len(ops)+1; size++ {
		var page scanPage
		require.NoError(t, page.UnmarshalVT(encoded))
		left := ops
		require.NoError(t, page.inPieces(size, func(piece []*wire.Op) error {
			require.Len(t, piece, min(size, len(left)))
			for _, op := range piece {
				require.True(t, proto.Equal(left[0], op))
				left = left[1:]
			}
			return nil
		}))
		require.Empty(t, left)
	}
}
