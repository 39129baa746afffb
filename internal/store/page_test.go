package store

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/wire"
)

// FuzzScanPage holds the quick decoder to the generated one.
func FuzzScanPage(f *testing.F) {
	seed, err := (&wire.ScanResponse{Position: &wire.Position{KeptAfter: 3}, Cursor: 7, Next: []byte("next"),
		Ops: []*wire.Op{{Key: []byte("key"), Value: []byte("value")}, {Key: []byte("bare")}, {Key: []byte("gone"), Deleted: true}}}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		quick, plain := scanPage{new(wire.ScanResponse)}, new(wire.ScanResponse)
		err := quick.UnmarshalVT(data)
		if plain.UnmarshalVT(data) != nil {
			require.Error(t, err)
		} else if proto.Unmarshal(data, new(wire.ScanResponse)) == nil { // the generated code lets some malformed input through
			require.NoError(t, err)
			require.True(t, proto.Equal(plain, quick.ScanResponse))
		}
	})
}
