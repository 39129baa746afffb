package importer

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// markedAtOnce is how many documents' marks one request asks for.
const markedAtOnce = 1000

// Marks asks again for the documents that a request had no time or room for, until one round finishes none of them.
func (c catalog) Marks(ctx context.Context, ids []string) (found tree.Marked, _ error) {
	found.Of, found.Titles, found.Unread = map[string]fingerprint.Marks{}, map[string]fingerprint.Marks{}, ids
	for progress := true; len(found.Unread) > 0 && progress; {
		var again []string
		for some := range slices.Chunk(found.Unread, markedAtOnce) {
			resp, err := patiently(ctx, c.cluster.DescribeDocuments, &picketv1.DescribeDocumentsRequest{DocumentIds: some, WithMarks: true})
			if connect.CodeOf(err) == connect.CodeInvalidArgument { // a gateway of release 0.4.0, which follows only exact sentences
				return tree.Marked{}, nil
			} else if err != nil {
				return found, err
			}
			found.TakesQuotations = resp.GetTakesQuotations()
			for _, doc := range resp.GetDocuments() {
				found.Of[doc.GetId()], found.Titles[doc.GetId()] = doc.GetMarks(), doc.GetTitleMarks()
				if doc.GetUnread() {
					again = append(again, doc.GetId())
				}
			}
		}
		found.Unread, progress = again, len(again) < len(found.Unread)
	}
	return found, nil
}
