package index

import (
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/content"
)

// readValues is a shard.ReadValues. It returns none if the label can't be read.
func (n *node) readValues(of shard.Hit, key string) (values []string) {
	_ = n.blobs.Chunk(of.Key, int(of.Chunk), func(blob content.Blob) { values = blob.Values(key) })
	return values
}
