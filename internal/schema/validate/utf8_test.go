package validate

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

func TestAStringThatIsNotUTF8IsNamed(t *testing.T) {
	check := func(second *picketv1.Document) error {
		req := &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{{Id: "é"}, second}}
		data, err := req.MarshalVT()
		require.NoError(t, err)
		return BinaryUTF8(data, req.ProtoReflect().Descriptor())
	}
	require.NoError(t, check(&picketv1.Document{Chunks: []*picketv1.Chunk{{Text: "😀", Vector: []float32{-1}}}}))
	for path, bad := range map[string]*picketv1.Document{
		"documents[1].chunks[1].text is": {Chunks: []*picketv1.Chunk{{Text: "a"}, {Text: "😀"[:2]}}},
		"documents[1].metadata.value is": {Metadata: map[string]string{"a": "\xff"}},
		"documents[1].moved_from[0] is":  {MovedFrom: []string{"\xff"}},
	} {
		require.ErrorContains(t, check(bad), path)
	}
}
