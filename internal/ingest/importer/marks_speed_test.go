package importer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/loadingtest"
)

// BenchmarkPutAfterManyRetractions times a put into a document that has been retracted 1,000 times, with 48,000 marks.
func BenchmarkPutAfterManyRetractions(b *testing.B) {
	s, edition := loadingtest.New(b), 0
	put := func() {
		edition++
		doc := &picketv1.Document{Id: "a", Title: "A busy claim", Reinstate: true}
		for _, name := range paragraphs(fmt.Sprint("v", edition, "p"), 16) {
			doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: prose(name)})
		}
		_, err := s.PutDocuments(b.Context(), &picketv1.PutDocumentsRequest{Documents: []*picketv1.Document{doc}})
		require.NoError(b, err)
	}
	for range 1000 {
		put()
		require.NoError(b, s.Retract("a"))
	}
	for b.Loop() {
		put()
	}
}
