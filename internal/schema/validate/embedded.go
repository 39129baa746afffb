package validate

import (
	"fmt"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// SizeWithVectors returns how many bytes a document will have, at most, once each of its chunks has a vector.
func SizeWithVectors(doc *picketv1.Document, dimensions int) int {
	const framing = 8
	size := doc.SizeVT() + framing
	for _, chunk := range doc.GetChunks() {
		if len(chunk.GetVector()) == 0 {
			size += 4*dimensions + framing
		}
	}
	return size
}

// EmbeddedSize checks that a request would be within the limit if it had brought its own vectors.
func EmbeddedSize(req *picketv1.PutDocumentsRequest, dimensions int) error {
	size := 0
	for _, doc := range req.GetDocuments() {
		size += SizeWithVectors(doc, dimensions)
	}
	if size > MaxRequestBytes {
		return invalid(fmt.Errorf("with a vector of %d dimensions for each chunk, the documents have %d bytes; "+
			"the limit is %d, so send fewer chunks at a time", dimensions, size, MaxRequestBytes))
	}
	return nil
}
