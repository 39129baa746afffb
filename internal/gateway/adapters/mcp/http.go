package mcp

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/modelcontextprotocol/go-sdk/auth"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/modelcontextprotocol/go-sdk/oauthex"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/credential"
)

// MetadataPath is where a client learns whom to ask for a token (RFC 9728).
const MetadataPath = "/.well-known/oauth-protected-resource" + credential.MCPPath

// An Endpoint is a gateway's MCP server. It keeps no sessions, so any gateway takes any request.
type Endpoint struct {
	Auth *credential.Authenticator
	// API serves the gateway's calls.
	API http.Handler
	// Guard checks a request's credential and admits it. It calls challenge just before it refuses.
	Guard   func(next http.Handler, challenge http.HandlerFunc) http.Handler
	Version string
}

// Handler serves credential.MCPPath.
func (e *Endpoint) Handler() http.Handler {
	api := picketv1connect.NewSearchServiceClient(inProcess{e.API}, "http://gateway")
	server := NewServer(api, "", e.Version)
	protocol := sdk.NewStreamableHTTPHandler(func(*http.Request) *sdk.Server { return server }, &sdk.StreamableHTTPOptions{
		Stateless: true, JSONResponse: true, MaxRequestBodyBytes: maxRequestBytes, PropagateRequestCancellation: true,
		DisableLocalhostProtection: true, // it would refuse a proxy on this host; every Origin is checked instead
	})
	guarded := e.Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if who := credential.Of(r.Context()); who.User == "" {
			refuse(w, r, "%s names no user: sign in, or use a key from picket key create --user", who.Name)
			return
		}
		serveScreened(protocol, w, r.WithContext(context.WithValue(r.Context(), bearerKey{}, r.Header["Authorization"])))
	}), e.challenge)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if origin := r.Header.Get("Origin"); origin != "" && !e.Auth.ListsOrigin(r.Context(), origin) {
			refuse(w, r, "the origin %.80q is not listed: see picket sign-in --origin", origin)
			return
		}
		guarded.ServeHTTP(w, r)
	})
}

// challenge says where to get a token, by the settings that the guard has just brought up to date.
func (e *Endpoint) challenge(w http.ResponseWriter, r *http.Request) {
	metadata := e.resource(r)
	metadata.Path = MetadataPath
	w.Header().Set("WWW-Authenticate", fmt.Sprintf("Bearer resource_metadata=%q, scope=%q", metadata, strings.Join(e.scopes(r), " ")))
}

// serveScreened hands the protocol's library a request that has passed screen.
func serveScreened(protocol http.Handler, w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxRequestBytes+1))
	r.Body = io.NopCloser(bytes.NewReader(body))
	if err == nil && r.Method == http.MethodPost && len(body) <= maxRequestBytes { // the library refuses the others by their status
		parts, refused := screen(body)
		if refused != nil {
			writeJSON(w, http.StatusBadRequest, errorResponse(nil, refused))
			return
		}
		err = admission.ChargeParts(r.Context(), parts)
	}
	if err != nil {
		_ = connect.NewErrorWriter().Write(w, r, err) // the client has gone
		return
	}
	protocol.ServeHTTP(&errorRewriter{ResponseWriter: w, request: body}, r)
}

func writeJSON(w http.ResponseWriter, status int, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(body) // the client has gone
}

// An errorRewriter turns what the library says of a bad request with http.Error into an error of JSON-RPC.
type errorRewriter struct {
	http.ResponseWriter
	request      []byte
	isPlainError bool
}

func (w *errorRewriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *errorRewriter) WriteHeader(status int) {
	w.isPlainError = status == http.StatusBadRequest && strings.HasPrefix(w.Header().Get("Content-Type"), "text/plain")
	if !w.isPlainError {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *errorRewriter) Write(text []byte) (int, error) {
	if !w.isPlainError {
		return w.ResponseWriter.Write(text)
	}
	status, refused := http.StatusBadRequest, errorf(jsonrpc.CodeInvalidRequest, "%s", bytes.TrimSpace(text))
	if strings.HasPrefix(refused.Message, "JSON RPC not handled") {
		refused.Code = jsonrpc.CodeMethodNotFound
		message, _ := jsonrpc.DecodeMessage(w.request)
		if req, ok := message.(*jsonrpc.Request); ok && req.IsCall() { // the call was sound, and this is its answer
			status = http.StatusOK
		}
	}
	writeJSON(w.ResponseWriter, status, errorResponse(w.request, refused))
	return len(text), nil
}

func refuse(w http.ResponseWriter, r *http.Request, format string, args ...any) {
	err := refusal.New(connect.CodePermissionDenied, refusal.NoRight, format, args...)
	_ = connect.NewErrorWriter().Write(w, r, err) // the client has gone
}

// Metadata serves MetadataPath, which needs no credential.
func (e *Endpoint) Metadata(w http.ResponseWriter, r *http.Request) {
	settings, err := e.Auth.SignIn(r.Context())
	switch {
	case err != nil:
		http.Error(w, "not ready: see picket status", http.StatusServiceUnavailable)
	case settings.Issuer == "":
		http.Error(w, "staff sign-in is not set up: see picket sign-in", http.StatusNotFound)
	default:
		auth.ProtectedResourceMetadataHandler(&oauthex.ProtectedResourceMetadata{
			Resource: e.resource(r).String(), ResourceName: "Picket",
			AuthorizationServers: []string{settings.Issuer}, BearerMethodsSupported: []string{"header"}, ScopesSupported: e.scopes(r),
		}).ServeHTTP(w, r)
	}
}

// scopes are what a client is to ask for. Told of none, it asks for none, and its token would be refused.
func (e *Endpoint) scopes(r *http.Request) []string {
	if settings, _ := e.Auth.SignIn(r.Context()); len(settings.Scopes) > 0 { // without them, the request is about to be refused
		return settings.Scopes
	}
	return []string{"openid"}
}

// resource returns the listed URL that a request came by, or else the gateway's own.
func (e *Endpoint) resource(r *http.Request) *url.URL {
	settings, _ := e.Auth.SignIn(r.Context()) // without them, the request is about to be refused
	for _, listed := range slices.Concat(settings.Resources, []string{e.Auth.Resource}) {
		if u, err := url.Parse(listed); err == nil && (u.Host == r.Host || listed == e.Auth.Resource) {
			return u
		}
	}
	return &url.URL{}
}

type bearerKey struct{}

// inProcess hands a tool's call to the gateway's own API, with the credential of the request that it serves.
type inProcess struct{ api http.Handler }

func (p inProcess) Do(req *http.Request) (*http.Response, error) {
	req.Header["Authorization"], _ = req.Context().Value(bearerKey{}).([]string)
	req.ProtoMajor = 2 // the answer is not for the client's connection, which HTTP/1 would cork
	answer := httptest.NewRecorder()
	p.api.ServeHTTP(answer, req)
	return answer.Result(), nil
}
