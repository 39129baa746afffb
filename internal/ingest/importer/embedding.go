package importer

import (
	"context"
	"sync"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/validate"
)

// embeddedBatchBytes bounds a put whose chunks the cluster has yet to embed, so that it is answered in good time.
const embeddedBatchBytes = 8 << 20

// embedding is what an import needs to know of the cluster's vectors.
type embedding struct {
	asked sync.Once
	err   error

	dimensions int
	// added says that the cluster stores a vector with each chunk that brings none.
	added bool
}

// learnEmbedding asks the cluster, the first time that it is called. A load of permissions alone never needs to.
func (s *session) learnEmbedding(ctx context.Context) error {
	e := &s.embedding
	e.asked.Do(func() {
		var resp *picketv1.GetEmbeddingResponse
		resp, e.err = patiently(ctx, s.cluster.GetEmbedding, &picketv1.GetEmbeddingRequest{})
		e.dimensions, e.added = int(resp.GetDimensions()), resp.GetEmbedder() == picketv1.Embedder_EMBEDDER_ENDPOINT
	})
	return e.err
}

// sizeOf returns what a document counts for in a request.
func (e *embedding) sizeOf(doc *picketv1.Document) int {
	if e.added {
		return validate.SizeWithVectors(doc, e.dimensions)
	}
	return doc.SizeVT()
}

// fitInPut returns how many of the first entries of a batch to send together.
func (e *embedding) fitInPut(entries []entry) int {
	size, most := 0, validate.MaxRequestBytes/2 // a file's size says little of its text's
	if e.added {
		most = embeddedBatchBytes
	}
	for i, next := range entries {
		if size += e.sizeOf(next.doc); size > most {
			return max(i, 1)
		}
	}
	return len(entries)
}
