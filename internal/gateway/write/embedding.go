package write

import (
	"context"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/view"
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
	// unembedded is the chunks that withVectors last had to leave without one.
	unembedded []chunkPlace
}

// newPutEmbedder checks that a valid request will still fit once it has its vectors.
func (svc *Service) newPutEmbedder(req *picketv1.PutDocumentsRequest) (*putEmbedder, error) {
	if svc.Endpoint == nil {
		return &putEmbedder{Service: svc}, nil
	}
	return &putEmbedder{Service: svc, vectors: map[string][]float32{}}, validate.EmbeddedSize(req, svc.Space.Dimensions)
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
	var places []chunkPlace
	for i, put := range cmd.Puts {
		if put.Version == nil || put.Version.Retracted {
			continue
		}
		docs[i] = proto.CloneOf(docs[i])
		for position, chunk := range docs[i].Chunks {
			_, heldBack := slices.BinarySearch(put.Version.RetractedChunks, uint32(position))
			if !heldBack && needsVector(chunk) {
				chunks, places = append(chunks, chunk), append(places, chunkPlace{i, uint32(position)})
			}
		}
	}
	if err := e.embed(ctx, chunks); err != nil {
		return nil, err
	}
	e.unembedded = nil
	for i, chunk := range chunks {
		if chunk.Vector = e.vectors[chunk.Text]; chunk.Vector == nil {
			e.unembedded = append(e.unembedded, places[i])
		}
	}
	return docs, nil
}

// A chunkPlace is a position in one of a request's documents.
type chunkPlace struct {
	document int
	position uint32
}

// nameUnembedded deals with the chunks that the model gives no vector. A load stores them without, and lists them in
// its outcomes, since a refusal would leave every old version in service. A plain put has no outcomes, so it is refused.
func (e *putEmbedder) nameUnembedded(cmd *wire.VersionCommand, req *picketv1.PutDocumentsRequest) error {
	if len(e.unembedded) == 0 {
		return nil
	}
	var names []string
	for _, at := range e.unembedded {
		names = append(names, fmt.Sprintf("chunk %d of %q", at.position, req.Documents[at.document].Id))
	}
	if req.Load == nil {
		return refusal.New(connect.CodeFailedPrecondition, refusal.EmbeddingFailed, "the embedding endpoint gives no vector for %s, "+
			"though it does for other text; nothing was done. Reword that, or put it as a load, which stores it to be found by its words",
			refusal.List(names))
	}
	e.Log.Warn("the embedding endpoint gives no vector for some chunks, which are found only by their words", "chunks", refusal.List(names))
	var answer picketv1.PutDocumentsResponse
	err := answer.UnmarshalVT(cmd.Outcomes)
	if err != nil {
		return err
	}
	for _, at := range e.unembedded {
		outcome := answer.Outcomes[at.document]
		outcome.UnembeddedChunks = append(outcome.UnembeddedChunks, at.position)
	}
	cmd.Outcomes, err = answer.MarshalVT()
	return err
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
	began := time.Now()
	timed, cancel := context.WithTimeout(ctx, putEmbeddingTimeout)
	defer cancel()
	vectors, err := view.CallEndpoint(timed, e.Lanes.PutEmbeddings, e.Endpoint.Vectors, texts)
	e.pacing.excuseSince(ctx, began)
	if err != nil {
		return err
	}
	for i, text := range texts {
		e.vectors[text] = vectors[i]
	}
	return ticket.Begin(ctx, 1+ticket.Bytes()/lanes.ContentBytesPerCost)
}
