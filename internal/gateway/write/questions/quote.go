package questions

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/traceset"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/text/traces"
)

// QuoteTraces finds sentences in what a document serves now. Questions keep only hashes, so that no retraction or purge
// has another place to erase text from.
func (s Service) QuoteTraces(ctx context.Context, req *picketv1.QuoteTracesRequest) (*picketv1.QuoteTracesResponse, error) {
	if err := validate.QuoteTraces(req); err != nil {
		return nil, err
	}
	fetched, err := s.Backend.FetchDocuments(ctx, &picketv1.FetchDocumentsRequest{DocumentIds: []string{req.DocumentId}})
	if err != nil {
		return nil, err
	}
	resp, wanted := &picketv1.QuoteTracesResponse{Token: fetched.Token}, traceset.OfNumbers(req.Traces)
	for _, stored := range fetched.Documents {
		if stored.Id == req.DocumentId && stored.Content != nil {
			resp.Document, resp.Version = stored.Content, stored.Version
		}
	}
	for _, source := range traces.SourcesOfText(resp.Document.GetChunks()) {
		if wanted.Has(source.Trace) {
			resp.Quotes = append(resp.Quotes, &picketv1.QuoteTracesResponse_Quote{Trace: uint64(source.Trace), Text: source.Text})
		}
	}
	return resp, nil
}
