package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

func encodedSearch(tb testing.TB, principals int) []byte {
	req := &wire.ShardSearchRequest{Vector: make([]float32, 64), Limit: 10, Level: 2, Skip: []uint64{7}}
	for i := range principals {
		req.Principals = append(req.Principals, fmt.Append(nil, "group:department-", i))
	}
	body, err := req.MarshalVT()
	require.NoError(tb, err)
	return body
}

func TestSearchesAreDecodedAsByTheGeneratedCode(t *testing.T) {
	var decoder requestDecoder
	body := encodedSearch(t, 5)
	for size := len(body); size >= 0; size-- { // most are cut short in the middle of a field
		var got, want wire.ShardSearchRequest
		err := decoder.decode(body[:size], &got)
		require.Equal(t, want.UnmarshalVT(body[:size]) == nil, err == nil)
		require.True(t, err != nil || proto.Equal(&got, &want))
	}
}

func BenchmarkDecodeSearch(b *testing.B) {
	for _, principals := range []int{60, 1000} {
		body := encodedSearch(b, principals)
		b.Run(fmt.Sprint("generated/", principals), func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, new(wire.ShardSearchRequest).UnmarshalVT(body))
			}
		})
		b.Run(fmt.Sprint("inPlace/", principals), func(b *testing.B) {
			var decoder requestDecoder
			for b.Loop() {
				require.NoError(b, decoder.decode(body, new(wire.ShardSearchRequest)))
			}
		})
	}
}

func TestTheChunksOfTheBestDocumentsBringTheirText(t *testing.T) {
	var hits []shard.Hit
	for _, doc := range "aabacbd" {
		hits = append(hits, shard.Hit{Key: content.Key{Doc: string(doc)}})
	}
	for documents, want := range []int{0, 2, 4, 6, 7, 7} {
		require.Equal(t, want, countWithKin(hits, documents))
	}
}
