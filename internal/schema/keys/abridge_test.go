package keys

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
)

func TestOnlyFingerprintsAreLeftOut(t *testing.T) {
	version := &wire.Version{Number: 3, Chunks: 9, RetractedChunks: []uint32{1}, Marked: 1, ExpirySource: "feed"}
	want, err := version.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, want, WithoutFingerprints(want))

	version.Marks, version.Sketch, version.RetractedSketch = make([]byte, 1<<20), []byte("a"), []byte("b")
	whole, err := version.MarshalVT()
	require.NoError(t, err)
	var abridged wire.Version
	require.NoError(t, abridged.UnmarshalVT(WithoutFingerprints(whole)))
	version.Marks, version.Sketch, version.RetractedSketch, version.MarkPages = nil, nil, nil, 1
	require.True(t, proto.Equal(version, &abridged), &abridged)
	require.Equal(t, whole[:100], WithoutFingerprints(whole[:100]), "a malformed record is left for its reader to refuse")
}
