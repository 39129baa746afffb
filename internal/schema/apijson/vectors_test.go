package apijson

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const mixedChunks = `{"documents": [
	{"id": "a", "metadata": {"vector": [7]}, "chunks": [{"text": "none"}, {"vector": [ 1 , -2.5e-1 ], "text": "\"vector\""}]},
	{"id": "b"},
	{"chunks": [{"vector": []}, {"vector": null}, {"metadata": {"vector": 3}, "v\u0065ctor": [4]}], "id": "c"}]}`

func TestEachVectorReachesItsOwnChunk(t *testing.T) {
	var put picketv1.PutDocumentsRequest
	require.True(t, unmarshalVectorsApart([]byte(mixedChunks), &put))
	var got [][]float32
	for _, doc := range put.Documents {
		for _, chunk := range doc.Chunks {
			got = append(got, chunk.Vector)
		}
	}
	require.Equal(t, [][]float32{nil, {1, -0.25}, nil, nil, {4}}, got)
}

func FuzzVectorsReadApartAreThoseOfProtojson(f *testing.F) {
	f.Add(mixedChunks)
	for _, vector := range []string{
		`[0.1,-0,1e-50,16777217]`, `[1e39]`, `["NaN"]`, `["1",2]`, `[[1],2]`, `[1,]`, `[01]`, `[+1]`, `[0x1]`, `[Infinity]`,
		`[null]`, `[ ]`, `1`, `[1],"vector":[2]`, `[1]}{`, `[1],"limt":1`, `[1],"where":{"n":{"eq":9007199254740993}}`,
	} {
		f.Add(`{"vector":` + vector + `}`)
		f.Add(`{"chunks":[{},{"vector":` + vector + `}]}`)
		f.Add(`{"documents":[null,{"chunks":[null,{"vector":` + vector + `}]}]}`)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, got := range []proto.Message{&picketv1.SearchRequest{}, &picketv1.Document{}, &picketv1.PutDocumentsRequest{}} {
			if want := proto.Clone(got); unmarshalVectorsApart([]byte(text), got) {
				require.NoError(t, unmarshal([]byte(text), want))
				require.True(t, proto.Equal(want, got), "got %v, want %v", got, want)
			}
		}
	})
}

func BenchmarkSearchOf768Dimensions(b *testing.B) {
	req := &picketv1.SearchRequest{User: "ana"}
	for range 768 {
		req.Vector = append(req.Vector, float32(rand.NormFloat64()/28))
	}
	data, err := protojson.Marshal(req)
	require.NoError(b, err)
	for name, read := range map[string]func([]byte, proto.Message) error{"apart": Unmarshal, "protojson": unmarshal} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, read(data, req))
			}
		})
	}
}
