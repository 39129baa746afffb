package importer

import (
	"context"
	"crypto/rand"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
)

// retractOutside stops serving the retracted text that has moved to files outside the import. Where it can't, it
// warns: their documents have the marks by now, and their next import applies those.
func (l *loader) retractOutside(ctx context.Context) error {
	var done []string
	unreached := l.plannedMoves.Unreached
	for _, r := range l.plannedMoves.Retractions { // one by one, since a conflict refuses a whole request
		req := &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{r}, RequestId: keys.FeedRequestID(l.sourceName(), rand.Text())}
		_, err := patiently(ctx, l.cluster.RetractDocuments, req)
		switch l.noteWrite(err); {
		case err == nil:
			done = append(done, r.GetDocumentId())
		case isConflict(err), connect.CodeOf(err) == connect.CodePermissionDenied:
			unreached = append(unreached, r.GetDocumentId())
		default:
			return err
		}
	}
	l.warn("retracted text has moved to these files outside the import, and is now retracted there too", done)
	l.warn("retracted text has moved to these files outside the import, and is served until you import them", unreached)
	return nil
}
