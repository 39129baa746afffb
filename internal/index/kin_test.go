package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/content"
)

func TestTextComesWithTheHitsOfTheFirstFewDocuments(t *testing.T) {
	var hits []shard.Hit
	for _, doc := range "aabacad" {
		hits = append(hits, shard.Hit{Key: content.Key{Doc: string(doc), ID: uint64(doc)}})
	}
	for documents, want := range []int{0, 2, 4, 6, 7, 7} {
		require.Equal(t, want, countWithKin(hits, documents), "%d documents", documents)
	}
}
