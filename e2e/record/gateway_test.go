package record

import (
	"context"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	api "larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/clustertest"
)

// A gateway is called with the generated clients alone, so that nothing retries behind the record's back.
type gateway struct {
	name string
	api.SearchServiceClient
	api.PermissionServiceClient
	api.DocumentServiceClient
	api.TokenServiceClient
	api.AuditServiceClient
	api.CredentialServiceClient
	api.ExportServiceClient
}

func dial(t *testing.T, c *clustertest.Cluster) (gateways []gateway, admin *key) {
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}}
	t.Cleanup(web.CloseIdleConnections)
	plain := connect.WithAcceptCompression("gzip", nil, nil)
	for _, node := range c.ByRole(cluster.Gateway) {
		gateways = append(gateways, gateway{
			node.Name, api.NewSearchServiceClient(web, node.URL, plain), api.NewPermissionServiceClient(web, node.URL),
			api.NewDocumentServiceClient(web, node.URL), api.NewTokenServiceClient(web, node.URL), api.NewAuditServiceClient(web, node.URL, plain),
			api.NewCredentialServiceClient(web, node.URL), api.NewExportServiceClient(web, node.URL),
		})
	}
	secret, err := c.AdminKey()
	require.NoError(t, err)
	return gateways, &key{secret: secret}
}

// call makes one call with a key, and returns when it ran and its response's id.
func (k *key) call(patience time.Duration, send func(context.Context) error) (when span, id string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", "Bearer "+k.secret)
	when.start = time.Now()
	err = send(ctx)
	when.end = time.Now()
	return when, info.ResponseHeader().Get("Picket-Response-Id"), err
}

// must makes a call to a healed cluster.
func must[Request, Response any](t *testing.T, k *key, method func(context.Context, Request) (Response, error), request Request) (response Response) {
	t.Helper()
	_, _, err := k.call(clustertest.Patience, func(ctx context.Context) (err error) {
		response, err = method(ctx, request)
		return err
	})
	require.NoError(t, err)
	return response
}

func (k *key) caller() string {
	if k.name == "" {
		return "admin"
	}
	return "key:" + k.name
}

// transient reports whether a fault explains an error.
func transient(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeResourceExhausted:
		return true
	}
	return !connect.IsWireError(err) // the connection broke
}

func (g gateway) search(k *key, patience time.Duration, request *pb.SearchRequest) (r read, err error) {
	r = read{gateway: g.name, caller: k.caller(), user: request.User, search: request}
	r.span, r.id, err = k.call(patience, func(ctx context.Context) error {
		found, err := g.Search(ctx, request)
		r.snapshot, r.partial, r.results = found.GetSnapshot(), found.GetPartial(), found.GetResults()
		return err
	})
	return r, err
}

func (g gateway) get(k *key, patience time.Duration, user, document string) (r read, err error) {
	r = read{gateway: g.name, caller: k.caller(), user: user, document: document}
	r.span, r.id, err = k.call(patience, func(ctx context.Context) error {
		got, err := g.GetDocument(ctx, &pb.GetDocumentRequest{User: user, DocumentId: document})
		if r.notFound = connect.CodeOf(err) == connect.CodeNotFound; r.notFound {
			return nil
		}
		r.snapshot = got.GetSnapshot()
		for i, chunk := range got.GetDocument().GetChunks() {
			if chunk.Text != "" || len(chunk.Vector) > 0 {
				r.results = append(r.results, &pb.Result{
					DocumentId: document, Version: got.Version, Chunk: uint32(i), Text: chunk.Text, Title: got.Document.Title, Snapshot: got.Snapshot,
				})
			}
		}
		return err
	})
	return r, err
}

func (g gateway) decode(t *testing.T, k *key, token string) point {
	d := must(t, k, g.DecodeToken, &pb.DecodeTokenRequest{Token: token})
	return point{[2]uint64{d.PermissionRevision, d.VersionRevision}, d.Time.AsTime()}
}

func (g gateway) listRules(t *testing.T, k *key) map[string]uint32 {
	listed := rules{}
	for request := (&pb.ListPermissionsRequest{}); ; {
		page := must(t, k, g.ListPermissions, request)
		for _, change := range page.Permissions {
			listed.apply(change)
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return listed.flat()
		}
	}
}
