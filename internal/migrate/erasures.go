package migrate

import (
	"cmp"
	"context"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Releases up to 0.3.1 erased a withheld value from a document's metadata, and left it in its chunks' own. So did every
// gateway until protocol 8 was in force.

// erasedInChunksKey exists once those values have been given to the index nodes to erase.
var erasedInChunksKey = keys.Derived.Key("erased in chunks")

// EraseInChunks does that once for each cluster, by calling erase with each of the documents that have withheld values.
// It returns those that are to be tried again. Gateways may race, which only wastes work.
func (s Versions) EraseInChunks(ctx context.Context, ids []string, erase func(context.Context, string) error) (left []string, _ error) {
	if len(ids) == 0 { // so a new cluster gets no write
		return nil, nil
	}
	found, err := s.Read(ctx, &wire.GetRequest{Keys: [][]byte{erasedInChunksKey}})
	if err != nil {
		return ids, err
	}
	if len(found.Ops) > 0 {
		return nil, nil
	}
	var first error
	for _, id := range ids {
		if err := erase(ctx, id); err != nil {
			left, first = append(left, id), cmp.Or(first, err)
		}
	}
	if first != nil {
		return left, first
	}
	if err := s.Write(ctx, &wire.RawWrite{Entries: []*wire.RawWrite_Entry{{Key: erasedInChunksKey, Value: []byte{1}}}}); err != nil {
		return ids[:1], err
	}
	return nil, nil
}
