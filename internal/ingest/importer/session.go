package importer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/rules"
	"larkmoor.example/picket/internal/ingest/tracecache"
)

// Cluster is the part of the API that this package calls.
type Cluster interface {
	picketv1connect.ExportServiceClient
	picketv1connect.LoadServiceClient
	picketv1connect.PermissionServiceClient
	asker
	ListQuestions(context.Context, *picketv1.ListQuestionsRequest) (*picketv1.ListQuestionsResponse, error)
	PutDocuments(context.Context, *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error)
	PatchDocuments(context.Context, *picketv1.PatchDocumentsRequest) (*picketv1.PatchDocumentsResponse, error)
	RetractDocuments(context.Context, *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error)
	GetEmbedding(context.Context, *picketv1.GetEmbeddingRequest) (*picketv1.GetEmbeddingResponse, error)
}

// An asker is the part of the review queue that is only for loaders.
type asker interface {
	Ask(context.Context, *picketv1.AskRequest) (*picketv1.AskResponse, error)
	ListAnswers(context.Context, *picketv1.ListAnswersRequest) (*picketv1.ListAnswersResponse, error)
}

// Over returns the Cluster that a client reaches.
func Over(c *client.Client) Cluster {
	return struct {
		*client.Client
		picketv1connect.ExportServiceClient
		picketv1connect.LoadServiceClient
		asker
		historian
		identifier
	}{
		c, client.Service(c, picketv1connect.NewExportServiceClient), client.Service(c, picketv1connect.NewLoadServiceClient),
		client.Service(c, picketv1connect.NewReviewServiceClient), client.Service(c, picketv1connect.NewAuditServiceClient),
		client.Service(c, picketv1connect.NewCredentialServiceClient),
	}
}

// A session is one run's dealings with the cluster.
type session struct {
	cluster   Cluster
	progress  Progress
	embedding embedding
	// asOf is the date that the operator gave for the files, or zero.
	asOf  time.Time
	wrote atomic.Bool
	permissionWrites
	nameChecks
	confinement
	fileFacts
	// comingRows has an import's rows by their objects, once withComingRows needs them.
	comingRows map[string][]rules.Rule
	// traceCache is nil until cache is called. It is kept in cacheDir, or in memory if that is empty.
	traceCache *tracecache.Cache
	cacheDir   string
	openCache  sync.Once
	// confirmedRoots has the names of the roots that this run has closed to late puts.
	confirmedRoots map[string]bool
}

func newSession(cluster Cluster, progress Progress) *session {
	return &session{cluster: cluster, progress: progress, confirmedRoots: map[string]bool{}}
}

// patiently repeats a call for as long as the cluster is overloaded. The client paces the repeats.
func patiently[Req, Resp any](ctx context.Context, call func(context.Context, Req) (Resp, error), req Req) (Resp, error) {
	for {
		if resp, err := call(ctx, req); err == nil || connect.CodeOf(err) != connect.CodeResourceExhausted {
			return resp, err
		}
	}
}

func isConflict(err error) bool {
	return connect.CodeOf(err) == connect.CodeFailedPrecondition && refusal.ReasonOf(err) != refusal.NotUpgraded
}

// noteWrite records a write unless it was certainly refused.
func (s *session) noteWrite(err error) {
	refusals := []connect.Code{connect.CodeFailedPrecondition, connect.CodeInvalidArgument, connect.CodeUnauthenticated, connect.CodePermissionDenied}
	if !slices.Contains(refusals, connect.CodeOf(err)) {
		s.wrote.Store(true)
	}
}

// listingAttempts bounds how often a listing starts again after losing its replica.
const listingAttempts = 4

// list reads all pages, and returns the token of their revision. page gets "" for a first page.
func list[Page interface {
	GetNextPageToken() string
	GetToken() string
}](page func(token string) (Page, error)) (string, error) {
	for next, attempt := "", 1; ; {
		got, err := page(next)
		if connect.CodeOf(err) == connect.CodeAborted && attempt < listingAttempts {
			next, attempt = "", attempt+1
		} else if next = got.GetNextPageToken(); err != nil || next == "" {
			return got.GetToken(), err
		}
	}
}

// Await returns once the index has taken in a write.
func Await(ctx context.Context, cluster Cluster, token string) error {
	return newSession(cluster, nil).await(ctx, token)
}

// await returns once the index has taken in all that the tokens cover.
func (s *session) await(ctx context.Context, tokens ...string) error {
	tokens = slices.DeleteFunc(tokens, func(token string) bool { return token == "" })
	if len(tokens) == 0 {
		return nil
	}
	s.progress.begin("indexing", -1)
	req := &picketv1.AwaitIndexRequest{AtLeast: tokens}
	for deadline := time.Now().Add(indexPatience); ; {
		_, err := s.cluster.AwaitIndex(ctx, req)
		if refusal.ReasonOf(err) == refusal.Held {
			return nil // after a restore, nothing is searchable until an operator says so
		}
		if !refusal.MayPass(err) && connect.CodeOf(err) != connect.CodeDeadlineExceeded {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("all is saved, but is not searchable after %v (see picket status): %w", indexPatience, err)
		}
		if !clock.Sleep(ctx, 100*time.Millisecond) {
			return ctx.Err()
		}
	}
}

// indexPatience is how long the index gets to catch up.
const indexPatience = 10 * time.Minute
