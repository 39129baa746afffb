// Package client is the Go client of Picket.
//
// A Client spreads calls over a cluster's gateways, and moves a call to another
// gateway when one is down, refuses as unavailable, or has gone silent. Writes
// get a request id, so that a repeat is applied once, and a basis, so that a copy
// that arrives after the call has returned undoes no later restriction.
//
//	c, err := client.New(client.Config{URLs: []string{"https://gateway:7400"}, Key: key, CAFile: "ca.pem"})
//	...
//	defer c.Close()
//	found, err := c.Search(ctx, &picketv1.SearchRequest{User: "ana", Text: "flood exclusion"})
//
// Errors are *connect.Error: use connect.CodeOf and Reason. A write that ends in
// connect.CodeUnavailable, or whose context ended, may or may not have happened.
// To be able to repeat it later, set its RequestId yourself.
package client

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"time"
	"unicode"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
)

// Config says where a cluster is and how to call it.
type Config struct {
	// URLs are the gateways', such as "https://host:7400".
	URLs []string
	// Key is the bearer credential. Spaces and line ends around it are dropped.
	Key string
	// CAFile is a PEM file of the certificates to trust. It is read for each new connection. Empty means the system's.
	CAFile string

	// JSON sends JSON instead of binary protobuf.
	JSON bool
	// GRPC speaks gRPC over HTTP/2 instead of the Connect protocol over HTTP/1.1.
	GRPC bool

	// RetryFor is how long a call goes on after every gateway has failed it.
	// The default is 2 s for reads and 30 s for writes. If it is negative, no
	// gateway is asked twice.
	RetryFor time.Duration
	// Patience is how long a gateway may answer nothing at all, not even a
	// health check, before a read is also sent to another. The default is 20 ms:
	// raise it above twice the round trip. Writes wait a second longer.
	Patience time.Duration
	// MaxReads bounds the reads under way, and the rest wait for up to a second. If many
	// keep waiting, the cluster is overloaded: fewer are then sent at a time, the newest
	// first, and the oldest are refused. The default is 256 for each gateway.
	MaxReads int
}

// Client calls a cluster. It is safe for concurrent use, and one is enough.
type Client struct {
	balancer    *balancer
	options     connect.ClientOption
	search      picketv1connect.SearchServiceClient
	permissions picketv1connect.PermissionServiceClient
	documents   picketv1connect.DocumentServiceClient
	tokens      picketv1connect.TokenServiceClient
	review      picketv1connect.ReviewServiceClient
}

// New returns a Client. It connects on first use.
func New(config Config) (*Client, error) {
	switch config.Key = strings.TrimSpace(config.Key); {
	case config.Key == "":
		return nil, errors.New("client: Config.Key is empty, and every call needs a credential")
	case strings.ContainsFunc(config.Key, unicode.IsControl):
		return nil, errors.New("client: the key has a line break or another control character inside it")
	}
	balancer, err := newBalancer(config)
	if err != nil {
		return nil, err
	}
	c := &Client{balancer: balancer, options: clientOptions(config)}
	c.search = Service(c, picketv1connect.NewSearchServiceClient)
	c.permissions = Service(c, picketv1connect.NewPermissionServiceClient)
	c.documents = Service(c, picketv1connect.NewDocumentServiceClient)
	c.tokens = Service(c, picketv1connect.NewTokenServiceClient)
	c.review = Service(c, picketv1connect.NewReviewServiceClient)
	return c, nil
}

// Service builds any generated Connect client on c's connections, credential
// and failover:
//
//	tokens := client.Service(c, picketv1connect.NewTokenServiceClient)
//
// Its calls must be unary and safe to repeat. They get no request id.
func Service[T any](c *Client, newClient func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	return newClient(c.balancer, c.balancer.gateways[0].origin(), c.options)
}

// Close releases idle connections.
func (c *Client) Close() {
	c.balancer.read.transport.CloseIdleConnections()
	c.balancer.write.transport.CloseIdleConnections()
}

// Reason returns the machine-readable reason of a refusal, such as
// "NO_MAJORITY", or "" for any other error.
func Reason(err error) string { return string(refusal.ReasonOf(err)) }

// Search returns the nearest chunks that the user may see.
func (c *Client) Search(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	resp, err := c.search.Search(ctx, req)
	if err == nil && !isHeeded(req, resp) {
		return nil, errUnheeded()
	}
	return resp, err
}

// GetDocument returns a document's current version, if the user may see it.
func (c *Client) GetDocument(ctx context.Context, req *picketv1.GetDocumentRequest) (*picketv1.GetDocumentResponse, error) {
	return c.search.GetDocument(ctx, req)
}

// Check says which of some earlier results the user may still see.
func (c *Client) Check(ctx context.Context, req *picketv1.CheckRequest) (*picketv1.CheckResponse, error) {
	return c.search.Check(ctx, req)
}

// DecodeToken spells out a token.
func (c *Client) DecodeToken(ctx context.Context, req *picketv1.DecodeTokenRequest) (*picketv1.DecodeTokenResponse, error) {
	return c.tokens.DecodeToken(ctx, req)
}

// WritePermissions applies the changes in order, as one step.
func (c *Client) WritePermissions(ctx context.Context, req *picketv1.WritePermissionsRequest) (*picketv1.WritePermissionsResponse, error) {
	return c.permissions.WritePermissions(ctx, withRequestID(req))
}

// CheckNames says which names have never been seen, and which were probably meant.
func (c *Client) CheckNames(ctx context.Context, req *picketv1.CheckNamesRequest) (*picketv1.CheckNamesResponse, error) {
	return c.permissions.CheckNames(ctx, req)
}

// PutDocuments saves a new version of each document, as one step.
func (c *Client) PutDocuments(ctx context.Context, req *picketv1.PutDocumentsRequest) (*picketv1.PutDocumentsResponse, error) {
	return c.documents.PutDocuments(ctx, withRequestID(req))
}

// PatchDocuments changes documents' metadata, as one step.
func (c *Client) PatchDocuments(ctx context.Context, req *picketv1.PatchDocumentsRequest) (*picketv1.PatchDocumentsResponse, error) {
	return c.documents.PatchDocuments(ctx, withRequestID(req))
}

// RetractDocuments withdraws documents or chunks, as one step.
func (c *Client) RetractDocuments(ctx context.Context, req *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error) {
	return c.documents.RetractDocuments(ctx, withRequestID(req))
}

// SetExpiry sets or clears the expiry of documents, as one step.
func (c *Client) SetExpiry(ctx context.Context, req *picketv1.SetExpiryRequest) (*picketv1.SetExpiryResponse, error) {
	return c.documents.SetExpiry(ctx, withRequestID(req))
}

// withRequestID returns req if it has an id, and otherwise a shallow copy with
// one: a caller who sends the same message twice means two writes.
func withRequestID[Req interface {
	proto.Message
	GetRequestId() string
}](req Req) Req {
	if req.GetRequestId() != "" {
		return req
	}
	named := req.ProtoReflect().New()
	req.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		named.Set(field, value)
		return true
	})
	named.Set(named.Descriptor().Fields().ByName("request_id"), protoreflect.ValueOfString(rand.Text()))
	return named.Interface().(Req)
}
