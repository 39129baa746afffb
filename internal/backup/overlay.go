package backup

import (
	"context"
	"maps"
	"slices"

	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// An overlay has the last value that some changes give each key, and the content that they bring.
type overlay struct {
	ops   [2]map[string]*wire.Op
	blobs map[content.Key]content.Blob
	// reached has the highest revisions so far, and bytes is about how much memory it all takes.
	reached [2]uint64
	bytes   int
}

func newOverlay() *overlay {
	return &overlay{ops: [2]map[string]*wire.Op{{}, {}}, blobs: map[content.Key]content.Blob{}}
}

// add takes those of a part's changes that are wanted.
func (o *overlay) add(part *wire.ArchivePart, wanted func(token.Store, *wire.Change) bool) {
	for _, of := range token.Stores {
		for _, change := range *changesOf(part, of) {
			if !wanted(of, change) {
				continue
			}
			o.reached[of] = max(o.reached[of], change.Revision)
			for _, op := range change.Ops {
				o.ops[of][string(op.Key)] = op
			}
		}
	}
	for _, blob := range part.Blobs {
		if key, ok := content.KeyOf(blob); ok {
			o.blobs[key] = blob
		}
	}
	o.bytes += part.SizeVT()
}

// writeTo replays the overlay.
func (o *overlay) writeTo(ctx context.Context, p *replay, mayReplace bool) error {
	for _, of := range token.Stores {
		err := p.load(ctx, of, func(_ context.Context, take func(entry) error) error {
			for _, key := range slices.Sorted(maps.Keys(o.ops[of])) {
				op := o.ops[of][key]
				e := entry{key: op.Key, value: op.Value, deleted: op.Deleted, mayReplace: mayReplace}
				if of == token.Versions && isDocument(e.key) {
					e.blob = o.blobs[content.Key{Doc: string(keys.Name(e.key)), ID: recordOf(e).GetContent()}]
				}
				if err := take(e); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findContent gives take the wanted records whose content the overlay has, and leaves the rest.
func (o *overlay) findContent(wanted map[content.Key]entry, take func(entry) error) error {
	for key, e := range wanted {
		if e.blob = o.blobs[key]; e.blob == nil {
			continue
		}
		delete(wanted, key)
		if err := take(e); err != nil {
			return err
		}
	}
	return nil
}

// compare adds the overlay's records of one store to the news.
func (o *overlay) compare(read recordReader, n *news) error {
	n.findContent = o.findContent
	for ops := range slices.Chunk(slices.Collect(maps.Values(o.ops[n.of])), batchRecords) {
		ours, err := read(n.of, ops)
		if err != nil {
			return err
		}
		for i, op := range ops {
			p := pair{key: op.Key, ours: ours[i], theirs: op}
			if op.Deleted {
				p.theirs = nil
			}
			n.add(p)
		}
		n.noteRewritten(ops)
	}
	return nil
}
