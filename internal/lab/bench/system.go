package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// A Reader answers the reads that are timed.
type Reader interface {
	Search(context.Context, *picketv1.SearchRequest) (*picketv1.SearchResponse, error)
	GetDocument(context.Context, *picketv1.GetDocumentRequest) (*picketv1.GetDocumentResponse, error)
}

// A Caller makes the reads and the writes of a run.
type Caller interface {
	Reader
	WritePermissions(context.Context, *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error)
	PutDocuments(context.Context, *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error)
	RetractDocuments(context.Context, *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error)
}

// A System is what is measured: a cluster, or a peer dressed in the same API.
type System interface {
	Caller

	// Decode spells out a token, without a call.
	Decode(token string) (model.Snapshot, error)
	// AwaitSearchable returns once every acknowledged write can be found.
	AwaitSearchable(context.Context) error
	// AwaitTitles returns once the documents have their titles, or model.TitleDelay has passed.
	AwaitTitles(ctx context.Context, ids []string) error
	// AwaitSettled returns once the index has no merge left to do.
	AwaitSettled(context.Context) error
	// Usage asks each node that answers what it has used so far.
	Usage(context.Context) []Usage
}

// A pauser is a System whose nodes can be stopped for a while. With no time, it only checks their names.
type pauser interface {
	Pause(ctx context.Context, names []string, d time.Duration) error
}

// writeTimeout is how long a write is repeated. Until its outcome is known, no answer can be checked.
const writeTimeout = 5 * time.Minute

// persist repeats a call until it succeeds or is rejected for good.
func persist[Req, Resp any](ctx context.Context, call func(context.Context, Req) (Resp, error), req Req) (Resp, error) {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	for {
		resp, err := call(ctx, req)
		if !refusal.MayPass(err) {
			return resp, err
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return resp, err
		}
	}
}

func writePermissions(ctx context.Context, system System, changes larkmoor.Changes) (*picketv1.WritePermissionsResponse, error) {
	req := &picketv1.WritePermissionsRequest{Changes: changes, AllowUnknown: true, RequestId: rand.Text()}
	resp, err := persist(ctx, system.WritePermissions, req)
	if err != nil {
		return nil, fmt.Errorf("writing permissions: %w", err)
	}
	return resp, nil
}

func putDocuments(ctx context.Context, system System, documents ...*picketv1.Document) (*picketv1.PutDocumentsResponse, error) {
	resp, err := persist(ctx, system.PutDocuments, &picketv1.PutDocumentsRequest{Documents: documents, RequestId: rand.Text()})
	if err != nil {
		return nil, fmt.Errorf("putting documents: %w", err)
	}
	return resp, nil
}
