package client

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
)

// Documents yields the records of all documents, or of those in the request's folders that meet its filters. An error ends it.
// Before retracting them, leave out those with a MovedTo, and those whose LeadsTo has an id that isn't among them.
func (c *Client) Documents(ctx context.Context, req *picketv1.ListDocumentsRequest) iter.Seq2[*picketv1.StoredDocument, error] {
	service := Service(c, picketv1connect.NewExportServiceClient)
	return func(yield func(*picketv1.StoredDocument, error) bool) {
		for next := proto.CloneOf(req); ; {
			page, err := service.ListDocuments(ctx, next)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, doc := range page.Documents {
				if !yield(doc, nil) {
					return
				}
			}
			if next.PageToken = page.NextPageToken; next.PageToken == "" {
				return
			}
		}
	}
}
