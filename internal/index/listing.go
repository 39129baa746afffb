package index

import (
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/metadata"
)

// readValues is a shard.ReadValues. It returns none if the label can't be read.
func (n *node) readValues(of shard.Hit, key string) []string {
	values, lists, _ := source{n}.Metadata(of.Key, of.Chunk)
	return metadata.ValuesOf(key, values, lists)
}

func (s source) Metadata(key content.Key, chunk uint32) (values map[string]string, lists metadata.Lists, ok bool) {
	err := s.blobs.Chunk(key, int(chunk), func(blob content.Blob) { values, lists = blob.AllMetadata() })
	return values, lists, err == nil
}
