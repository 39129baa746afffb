package write

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// An endpoint may be slow or silent. So a request waits for it before its fence or its staging epoch, holds no place
// among those that work, and is counted in a lane of its own. It sends out only text that is going to be stored.
const putEmbeddingTimeout = 4 * time.Minute

// A putEmbedder gives the chunks of one put their vectors, and keeps those for its further attempts.
type putEmbedder struct {
	*Service
	vectors map[string][]float32
}

// newPutEmbedder checks that a valid request will still fit once it has its vectors.
func (svc *Service) newPutEmbedder(req *picketv1.PutDocumentsRequest) (*putEmbedder, error) {
	if svc.Endpoint == nil {
		return &putEmbedder{Service: svc}, nil
	}
	return &putEmbedder{svc, map[string][]float32{}}, validate.EmbeddedSize(req, svc.Space.Dimensions)
}

// withVectors returns the documents as they are to be stored. It embeds only what the command will store, so nothing
// that is unchanged, held back or refused. The request stays as it is, since a repeat of it is known by its bytes.
func (e *putEmbedder) withVectors(
	ctx context.Context, cmd *wire.VersionCommand, docs []*picketv1.Document,
) ([]*picketv1.Document, error) {
	if e.Endpoint == nil {
		return docs, nil
	}
	docs = slices.Clone(docs)
	var chunks []*picketv1.Chunk
	for i, put := range cmd.Puts {
		if put.Version == nil || put.Version.Retracted {
			continue
		}
		docs[i] = proto.CloneOf(docs[i])
		for position, chunk := range docs[i].Chunks {
			_, heldBack := slices.BinarySearch(put.Version.RetractedChunks, uint32(position))
			if !heldBack && needsVector(chunk) {
				chunks = append(chunks, chunk)
			}
		}
	}
	if err := e.embed(ctx, chunks); err != nil {
		return nil, err
	}
	for _, chunk := range chunks {
		chunk.Vector = e.vectors[chunk.Text]
	}
	return docs, nil
}

func needsVector(chunk *picketv1.Chunk) bool {
	return len(chunk.Vector) == 0 && embed.HasWords(chunk.Text)
}

// embed adds the vectors of the chunks' texts to those that it has.
func (e *putEmbedder) embed(ctx context.Context, chunks []*picketv1.Chunk) error {
	var texts []string
	for _, chunk := range chunks {
		if _, asked := e.vectors[chunk.Text]; !asked {
			texts, e.vectors[chunk.Text] = append(texts, chunk.Text), nil
		}
	}
	if len(texts) == 0 {
		return nil
	}
	ticket := lanes.TicketOf(ctx)
	if err := ticket.Charge(len(chunks) * 4 * e.Space.Dimensions); err != nil {
		return err
	}
	ticket.End()
	vectors, err := e.CallEndpoint(ctx, e.Lanes.PutEmbeddings, putEmbeddingTimeout, texts)
	if err != nil {
		return err
	}
	for i, text := range texts {
		e.vectors[text] = vectors[i]
	}
	return ticket.Begin(ctx, 1+ticket.Bytes()/lanes.ContentBytesPerCost)
}
