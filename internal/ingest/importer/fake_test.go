package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/lab/loadingtest"
	"larkmoor.example/picket/internal/lab/permissionstest"
	"larkmoor.example/picket/internal/lab/questionstest"
	"larkmoor.example/picket/internal/schema/validate"
)

// A fake records the order of writes. Its version store is real, and it only adds permissions.
type fake struct {
	picketv1connect.ExportServiceClient // nil: an import must not need FetchDocuments
	*loadingtest.Store
	*questionstest.Queue

	mu          sync.Mutex
	permissions []*picketv1.PermissionChange
	log         []string
	// beforePut and beforePage run once, and may fail the call.
	beforePut, beforePage func() error
}

func newFake(t *testing.T) *fake {
	f := &fake{Store: loadingtest.New(t)}
	f.Queue = questionstest.New(permissionstest.New(t), f.Store)
	f.BeforeCommit = func() error { return once(&f.beforePut) }
	return f
}

func once(hook *func() error) error {
	if run := *hook; run != nil {
		*hook = nil
		return run()
	}
	return nil
}

func (f *fake) WritePermissions(_ context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	for _, change := range req.Changes {
		rule, err := rules.Listed(change)
		if err != nil {
			return nil, err
		}
		f.permissions, f.log = append(f.permissions, change), append(f.log, rule.String())
	}
	changed := slices.Repeat([]bool{true}, len(req.Changes))
	return &picketv1.WritePermissionsResponse{Token: "p", Changed: changed}, validate.WritePermissions(req)
}

// CheckNames knows every name.
func (*fake) CheckNames(context.Context, *picketv1.CheckNamesRequest) (*picketv1.CheckNamesResponse, error) {
	return &picketv1.CheckNamesResponse{}, nil
}

func (f *fake) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	resp, err := f.Store.PutDocuments(ctx, req)
	for i, version := range resp.GetVersions() {
		if version > 0 {
			f.log = append(f.log, fmt.Sprintf("put %s v%d", req.Documents[i].Id, version))
		}
	}
	return resp, err
}

// ListPermissions gives everything on a first page, and then an empty one.
func (f *fake) ListPermissions(_ context.Context, req *picketv1.ListPermissionsRequest) (*picketv1.ListPermissionsResponse, error) {
	if req.PageToken == "" {
		return &picketv1.ListPermissionsResponse{Permissions: f.permissions, NextPageToken: "more"}, nil
	}
	if err := once(&f.beforePage); err != nil {
		return nil, err
	}
	return &picketv1.ListPermissionsResponse{Token: "p"}, nil
}

func (f *fake) ListDocuments(ctx context.Context, req *picketv1.ListDocumentsRequest) (*picketv1.ListDocumentsResponse, error) {
	return f.Store.ListDocuments(ctx, req)
}

// AwaitIndex logs the store of each token.
func (f *fake) AwaitIndex(ctx context.Context, req *picketv1.AwaitIndexRequest) (*picketv1.AwaitIndexResponse, error) {
	var stores []string
	for _, token := range req.AtLeast {
		stores = append(stores, token[:1])
	}
	f.log = append(f.log, fmt.Sprint("await ", stores))
	return f.Store.AwaitIndex(ctx, req)
}

func (*fake) RetractDocuments(
	context.Context, *picketv1.RetractDocumentsRequest,
) (*picketv1.RetractDocumentsResponse, error) {
	return nil, errors.ErrUnsupported
}
