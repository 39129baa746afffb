package loading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/loadingtest"
)

const (
	flood = "Flood damage from rivers is covered in full."
	fire  = "Fire in a garage needs its own policy."
	theft = "Theft of bicycles is covered up to the limit."
)

// A feed loads documents into a real version store.
type feed struct {
	*loadingtest.Store
	t *testing.T
}

func newFeed(t *testing.T) feed { return feed{loadingtest.New(t), t} }

func document(id string, texts ...string) *picketv1.Document {
	doc := &picketv1.Document{Id: id}
	for _, text := range texts {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: text})
	}
	return doc
}

func loadOf(source string, docs ...*picketv1.Document) *picketv1.PutDocumentsRequest {
	return &picketv1.PutDocumentsRequest{Documents: docs, Load: &picketv1.Load{Source: source, ReportsEnded: true}}
}

func (f feed) send(req *picketv1.PutDocumentsRequest) *picketv1.PutDocumentsResponse {
	f.t.Helper()
	resp, err := f.PutDocuments(f.t.Context(), req)
	require.NoError(f.t, err)
	return resp
}

func (f feed) load(doc *picketv1.Document) *picketv1.LoadOutcome {
	f.t.Helper()
	return f.send(loadOf("feed", doc)).Outcomes[0]
}

func (f feed) stored(id string) *picketv1.StoredDocument {
	f.t.Helper()
	resp, err := f.DescribeDocuments(f.t.Context(), &picketv1.DescribeDocumentsRequest{DocumentIds: []string{id}})
	require.NoError(f.t, err)
	require.Len(f.t, resp.Documents, 1)
	resp.Documents[0].Sketch, resp.Documents[0].RetractedSketch = nil, nil // a withdrawal notes them, even if it is passed over
	return resp.Documents[0]
}
