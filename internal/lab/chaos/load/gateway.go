package load

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// gateway is a plain client of one gateway. It never retries or fails over, so
// the record shows every attempt.
type gateway struct {
	name, url string
	open      atomic.Int64
	http      *http.Client

	picketv1connect.PermissionServiceClient
	picketv1connect.DocumentServiceClient
	picketv1connect.SearchServiceClient
	picketv1connect.TokenServiceClient
	picketv1connect.AuditServiceClient
	picketv1connect.CredentialServiceClient
	picketv1connect.ExportServiceClient
	picketv1connect.RetentionServiceClient
	picketv1connect.SynonymServiceClient
}

func newGateway(name, url string, trust *tls.Config) *gateway {
	client := &http.Client{Transport: &http.Transport{
		TLSClientConfig: trust, MaxIdleConnsPerHost: 4 * crowded,
		IdleConnTimeout: 10 * time.Second, DisableCompression: true,
	}}
	plain := connect.WithAcceptCompression("gzip", nil, nil)
	return &gateway{
		name: name, url: url, http: client,
		PermissionServiceClient: picketv1connect.NewPermissionServiceClient(client, url, plain),
		DocumentServiceClient:   picketv1connect.NewDocumentServiceClient(client, url, plain),
		SearchServiceClient:     picketv1connect.NewSearchServiceClient(client, url, plain),
		TokenServiceClient:      picketv1connect.NewTokenServiceClient(client, url, plain),
		AuditServiceClient:      picketv1connect.NewAuditServiceClient(client, url, plain),
		CredentialServiceClient: picketv1connect.NewCredentialServiceClient(client, url, plain),
		ExportServiceClient:     picketv1connect.NewExportServiceClient(client, url, plain),
		SynonymServiceClient:    picketv1connect.NewSynonymServiceClient(client, url, plain),
		RetentionServiceClient:  picketv1connect.NewRetentionServiceClient(client, url, plain),
	}
}

// call makes one attempt. The response is nil unless it succeeded.
func (g *gateway) call(
	ctx context.Context, k *key, request proto.Message, timeout time.Duration,
) (proto.Message, history.Outcome) {
	g.open.Add(1)
	defer g.open.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ctx, info := connect.NewClientContext(ctx)
	info.RequestHeader().Set("Authorization", "Bearer "+k.secret)

	response, err := g.send(ctx, request)
	outcome := history.Outcome{Gateway: g.name}
	if err == nil {
		outcome.Caller, outcome.ResponseID = k.caller, info.ResponseHeader().Get("Picket-Response-Id")
		return response, outcome
	}
	if refused, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(err) {
		outcome.Code, outcome.Message = refused.Code(), refused.Message()
		outcome.Reason = refused.Meta().Get("Picket-Reason")
	} else {
		outcome.Code, outcome.Reason, outcome.Message = connect.CodeUnavailable, history.NoAnswer, err.Error()
	}
	return nil, outcome
}

func (g *gateway) send(ctx context.Context, request proto.Message) (proto.Message, error) {
	switch req := request.(type) {
	case *picketv1.SearchRequest:
		return g.Search(ctx, req)
	case *picketv1.GetDocumentRequest:
		return g.GetDocument(ctx, req)
	case *picketv1.CheckRequest:
		return g.Check(ctx, req)
	case *picketv1.DecodeTokenRequest:
		return g.DecodeToken(ctx, req)
	case *picketv1.ExplainRequest:
		return g.Explain(ctx, req)
	case *picketv1.WhoSawRequest:
		return g.WhoSaw(ctx, req)
	case *picketv1.CreateKeyRequest:
		return g.CreateKey(ctx, req)
	case *picketv1.RevokeKeyRequest:
		return g.RevokeKey(ctx, req)
	case *picketv1.SetSignInRequest:
		return g.SetSignIn(ctx, req)
	case *picketv1.ListKeysRequest:
		return g.ListKeys(ctx, req)
	case *picketv1.ListPermissionsRequest:
		return g.ListPermissions(ctx, req)
	case *picketv1.ListDocumentsRequest:
		return g.ListDocuments(ctx, req)
	case *picketv1.FetchDocumentsRequest:
		return g.FetchDocuments(ctx, req)
	case *picketv1.WriteSynonymsRequest:
		return g.WriteSynonyms(ctx, req)
	case *picketv1.HoldRequest:
		return g.Hold(ctx, req)
	case *picketv1.ReleaseHoldRequest:
		return g.ReleaseHold(ctx, req)
	case *picketv1.ListKeptRequest:
		return g.ListKept(ctx, req)
	case *picketv1.ReadKeptRequest:
		return g.ReadKept(ctx, req)
	case *picketv1.PurgeRequest:
		return g.Purge(ctx, req)
	}
	return sendWrite(ctx, g, request)
}

// object is a JSON object.
type object = map[string]any

// callJSON makes one attempt at a call of MCP or SCIM, and returns its status, or 0 if there was no whole answer.
func (g *gateway) callJSON(ctx context.Context, k *key, method, path string, body object, answer any) (status int) {
	g.open.Add(1)
	defer g.open.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, patience())
	defer cancel()
	encoded, _ := json.Marshal(body) // it has only maps, lists, strings and numbers
	request, err := http.NewRequestWithContext(ctx, method, g.url+path, bytes.NewReader(encoded))
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+k.secret)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Accept", "application/json, text/event-stream")
	response, err := g.http.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent && json.NewDecoder(response.Body).Decode(answer) != nil {
		return 0
	}
	return response.StatusCode
}

// writer is what the plain client and the Go client have in common.
type writer interface {
	WritePermissions(context.Context, *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error)
	PutDocuments(context.Context, *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error)
	RetractDocuments(context.Context, *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error)
	SetExpiry(context.Context, *picketv1.SetExpiryRequest) (*picketv1.SetExpiryResponse, error)
}

func sendWrite(ctx context.Context, w writer, request proto.Message) (proto.Message, error) {
	switch req := request.(type) {
	case *picketv1.WritePermissionsRequest:
		return w.WritePermissions(ctx, req)
	case *picketv1.PutDocumentsRequest:
		return w.PutDocuments(ctx, req)
	case *picketv1.RetractDocumentsRequest:
		return w.RetractDocuments(ctx, req)
	case *picketv1.SetExpiryRequest:
		return w.SetExpiry(ctx, req)
	}
	panic(fmt.Sprintf("the load has no way to send a %T", request))
}
