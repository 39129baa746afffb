package loading

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/text/embed"
)

// DropStaleVectors takes away each vector that is stored with another text, in its own document or one that it comes
// from. It is for clients that edit a copy and keep only the fields that they know, which loses Chunk.vector_of.
func (s Service) DropStaleVectors(ctx context.Context, docs []*picketv1.Document) error {
	docs = slices.DeleteFunc(slices.Clone(docs), func(doc *picketv1.Document) bool {
		return !slices.ContainsFunc(doc.GetChunks(), func(chunk *picketv1.Chunk) bool { return len(chunk.GetVector()) > 0 })
	})
	if len(docs) == 0 {
		return nil
	}
	var ids []string
	for _, doc := range docs {
		ids = append(append(ids, doc.GetId()), giversOf(doc)...)
	}
	slices.Sort(ids)
	stored, err := s.readDocuments(ctx, slices.Compact(ids))
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDocuments)
	for _, doc := range docs {
		group.Go(func() error { return s.dropStaleVectorsOf(ctx, doc, stored) })
	}
	return group.Wait()
}

func (s Service) dropStaleVectorsOf(ctx context.Context, doc *picketv1.Document, stored records) error {
	for _, id := range append(giversOf(doc), doc.GetId()) {
		v := stored.of[id]
		if v == nil || v.Retracted {
			continue
		}
		was, err := s.Backend.Content(ctx, id, v)
		if errors.Is(err, ErrErased) {
			continue
		}
		if err != nil {
			return err
		}
		err = admission.Compute(ctx, was.SizeVT(), func(context.Context) error {
			embed.TieAsStored(doc, was)
			embed.DropStaleVectors(doc)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
