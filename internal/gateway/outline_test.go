package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/validate"
)

func putOf(documents int) (whole, outline *picketv1.PutDocumentsRequest) {
	whole = &picketv1.PutDocumentsRequest{RequestId: "r-1", BasedOn: "t", Load: &picketv1.Load{Source: "s", OnlyExpiries: true}}
	outline = &picketv1.PutDocumentsRequest{RequestId: "r-1", Load: &picketv1.Load{OnlyExpiries: true}}
	for i := range documents {
		doc := &picketv1.Document{Id: fmt.Sprint("é\"", i), Title: "id", Metadata: map[string]string{"id": "x", "requestId": "y"}}
		for range 14 {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: strings.Repeat("flood cover ", 9), Vector: make([]float32, 64)})
		}
		whole.Documents, outline.Documents = append(whole.Documents, doc), append(outline.Documents, &picketv1.Document{Id: doc.Id})
	}
	return whole, outline
}

func TestAnOutlineHasThePutsIDsInEveryEncoding(t *testing.T) {
	whole, want := putOf(5)
	for _, c := range codecs {
		data, err := c.Marshal(whole)
		require.NoError(t, err)
		putOff := &picketv1.PutDocumentsRequest{}
		require.NoError(t, c.Unmarshal(data, putOff))
		require.True(t, proto.Equal(want, outlineOf(putOff)), c.name)
		require.Nil(t, c.outline(data[:len(data)/2]), c.name)
	}
	snakeCase, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(whole)
	require.NoError(t, err)
	require.True(t, proto.Equal(want, outlineJSON(snakeCase)))
}

func TestAnOutlineIsNoLargerThanARequestMayBe(t *testing.T) {
	const many = 2 * validate.MaxItems
	require.Len(t, outlineJSON([]byte(`{"documents":[`+strings.Repeat("{},", many)+`{}]}`)).Documents, validate.MaxItems)
	require.Len(t, outlineBinary([]byte(strings.Repeat("\x0a\x00", many))).Documents, validate.MaxItems)
}

func BenchmarkRefusingALargePut(b *testing.B) {
	whole, _ := putOf(1000)
	for _, c := range codecs[:2] {
		data, _ := c.Marshal(whole)
		b.Run(c.name+"/outline", func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				c.outline(data)
			}
		})
		b.Run(c.name+"/decode", func(b *testing.B) {
			b.SetBytes(int64(len(data)))
			for b.Loop() {
				c.count(data, whole.ProtoReflect().Descriptor())
				_ = c.unmarshal(data, &picketv1.PutDocumentsRequest{})
			}
		})
	}
}
