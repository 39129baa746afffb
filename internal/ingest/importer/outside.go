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
	done, refused, err := l.retractEach(ctx, l.plannedMoves.Retractions)
	l.warn("retracted text has moved to these files outside the import, and is now retracted there too", done)
	l.warn("retracted text has moved to these files outside the import, and is served until you import them", append(l.plannedMoves.Unreached, refused...))
	if err != nil {
		return err
	}
	done, _, err = l.retractEach(ctx, l.plannedMoves.TwinRetractions) // after a conflict the next import sees the new version
	l.warn("these files have been retracted under another of their paths, and now are here too", done)
	return err
}

// retractEach goes one by one, since a conflict refuses a whole request.
func (l *loader) retractEach(ctx context.Context, retractions []*picketv1.Retraction) (done, refused []string, _ error) {
	for _, r := range retractions {
		req := &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{r}, RequestId: keys.FeedRequestID(l.sourceName(), rand.Text())}
		_, err := patiently(ctx, l.cluster.RetractDocuments, req)
		switch l.noteWrite(err); {
		case err == nil:
			done = append(done, r.GetDocumentId())
		case isConflict(err), connect.CodeOf(err) == connect.CodePermissionDenied:
			refused = append(refused, r.GetDocumentId())
		default:
			return nil, nil, err
		}
	}
	return done, refused, nil
}
