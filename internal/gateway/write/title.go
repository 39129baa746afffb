package write

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
)

// seal makes a version's content. What is retracted from the start, a chunk, the title or a value, is never stored.
func (svc *Service) seal(v *wire.Version, doc *picketv1.Document) content.Blob {
	return svc.Sealer.Encode(v.Content, asStored(v, doc)).Blank(v.RetractedChunks)
}

// asStored leaves out the title and the values that are known to have retracted text.
func asStored(v *wire.Version, doc *picketv1.Document) *picketv1.Document {
	return loading.Erasable(v).From(doc)
}

func (b loadBackend) SealErasure(ctx context.Context, id string, v *wire.Version, e *wire.LabelErasure) error {
	blob, err := b.remains(ctx, id, v)
	if err != nil {
		return err
	}
	return b.Sealer.SealErasure(blob, e)
}
