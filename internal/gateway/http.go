package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"runtime/debug"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/admission"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/console"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/export"
	"larkmoor.example/picket/internal/gateway/mcp"
	"larkmoor.example/picket/internal/gateway/questions"
	"larkmoor.example/picket/internal/gateway/scim"
	"larkmoor.example/picket/internal/release"
)

// drainTimeout is how long a stopping gateway lets its requests finish.
const drainTimeout = 5 * time.Second

func (g *gateway) serve(ctx context.Context) error {
	tlsConfig, err := g.Cluster.Config().GatewayTLS(g.Node.Name)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", cmp.Or(g.Listen, g.Node.APIListenAddr()))
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: g.routes(), TLSConfig: tlsConfig, Protocols: new(http.Protocols),
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 4096, MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 1 << 20,
			MaxReadFrameSize: admission.SmallRequest, // any connection can make the server hold a frame
		},
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 2 * time.Minute,
		WriteTimeout: 5 * time.Minute, IdleTimeout: 5 * time.Minute,
		MaxHeaderBytes: admission.SmallRequest, ConnContext: withCork,
		ErrorLog: log.New(serverLog{g.Log}, "", 0),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	failed := make(chan error, 1)
	go func() {
		if tlsConfig != nil {
			limitHandshakes(tlsConfig)
			failed <- server.ServeTLS(newCorkListener(listener), "", "")
		} else {
			failed <- server.Serve(newCorkListener(listener))
		}
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if server.Shutdown(draining) != nil {
		return server.Close()
	}
	return nil
}

func (g *gateway) routes() http.Handler {
	options := connect.WithHandlerOptions(
		withCodecs(), connect.WithRecover(g.recovered),
		connect.WithReadMaxBytes(maxRequest), connect.WithCompressMinBytes(1<<20),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(shortenForGRPC),
			connect.UnaryInterceptorFunc(g.metrics.observe), connect.UnaryInterceptorFunc(refuseUnparsed),
			connect.UnaryInterceptorFunc(snapshotOnce), connect.UnaryInterceptorFunc(g.sendBasis),
			connect.UnaryInterceptorFunc(g.audit.Record), connect.UnaryInterceptorFunc(g.authorize),
			connect.UnaryInterceptorFunc(g.lanes.takeTurns), connect.UnaryInterceptorFunc(g.withSecrets),
			connect.UnaryInterceptorFunc(g.withCurrentNodes)),
	)
	mux := http.NewServeMux()
	var services []string
	api := func(path string, service http.Handler) {
		services = append(services, strings.Trim(path, "/"))
		mux.Handle(path, g.noteArrival(g.guard(explainProtocol(service))))
	}
	api(picketv1connect.NewSearchServiceHandler(g, options))
	api(picketv1connect.NewPermissionServiceHandler(g, options))
	api(picketv1connect.NewDocumentServiceHandler(g, options))
	api(picketv1connect.NewTokenServiceHandler(g, options))
	api(picketv1connect.NewAuditServiceHandler(g.audit, options))
	api(picketv1connect.NewAccessServiceHandler(g.review, options))
	api(picketv1connect.NewRetentionServiceHandler(g, options))
	api(picketv1connect.NewClusterServiceHandler(console.NewCluster(g.Cluster, g.Dial, latencyBuckets), options))
	exports := export.New(g.Stores, g.tokens, g.fetchContent, g.serving)
	exports.CheckValues = g.checkValues
	api(picketv1connect.NewExportServiceHandler(exports, options))
	api(picketv1connect.NewReviewServiceHandler(questions.Service{Backend: questionsBackend{exports, g}}, options))
	api(picketv1connect.NewLoadServiceHandler(g.loading(), options))
	credentials := &credential.Service{
		Permissions: g.Stores[token.Permissions], Write: g.writeCredential, Secrets: g.secretsInUse,
		Links: &credential.Links{Console: g.Node.URL + console.Path},
	}
	api(picketv1connect.NewCredentialServiceHandler(credentials, options))
	mux.Handle(credential.SCIMPath+"/", g.noteArrival(g.guardAs(credential.SCIMPath, g.directory(), scim.Refuse)))
	assistants := &mcp.Endpoint{Auth: g.auth, API: mux, Guard: g.guardAssistants, Version: release.Version()}
	mux.Handle(credential.MCPPath, assistants.Handler())

	// Health, the API's description and the console's files tell nothing of the data, and need no credential.
	small := connect.WithReadMaxBytes(admission.SmallRequest)
	reflector := grpcreflect.NewStaticReflector(services...)
	public := http.NewServeMux()
	public.Handle(grpcreflect.NewHandlerV1(reflector, small))
	public.Handle(grpcreflect.NewHandlerV1Alpha(reflector, small))
	public.Handle(grpchealth.NewHandler(healthChecker{g}, small))
	console.Mount(public, credentials.Redeem, g.auth.Login)
	public.HandleFunc(mcp.MetadataPath, assistants.Metadata)
	mux.Handle("/", limitAnonymous(public))
	mux.HandleFunc("GET /readyz", g.readyz)
	return g.allowListedOrigins(g.announceSteppingAside(mux))
}

// guard checks the credential and admits the request, before its body is read.
func (g *gateway) guard(next http.Handler) http.Handler { return g.guardAs("", next, refuseUnread) }

// guardAssistants refuses a revoked credential with the status that makes a client sign in again, and not as a tool's error.
func (g *gateway) guardAssistants(next http.Handler, challenge http.HandlerFunc) http.Handler {
	refuse := func(w http.ResponseWriter, r *http.Request, err error) {
		challenge(w, r)
		refuseUnread(w, r, err)
	}
	return g.guardAs(credential.MCPPath, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := g.confirmCaller(r.Context(), credential.MCPPath); err != nil {
			refuse(w, r, err)
			return
		}
		next.ServeHTTP(w, r)
	}), refuse)
}

// serverLog takes net/http's messages, of which only a panic is not some client's doing.
type serverLog struct{ to *slog.Logger }

func (l serverLog) Write(line []byte) (int, error) {
	level := slog.LevelDebug
	if bytes.Contains(line, []byte(": panic serving ")) {
		level = slog.LevelError
	}
	l.to.Log(context.Background(), level, string(line))
	return len(line), nil
}

// guardAs is guard for paths that all count as one procedure.
func (g *gateway) guardAs(as string, next http.Handler, refuse func(http.ResponseWriter, *http.Request, error)) http.Handler {
	serve := func(w http.ResponseWriter, r *http.Request) error {
		procedure := cmp.Or(as, r.URL.Path)
		who, err := g.authenticate(r)
		if err != nil {
			return err
		}
		conn := corkOf(r)
		conn.Begin(who.Name)
		defer conn.End()
		if err := g.auth.Allow(r.Context(), who, calls.RightTo(procedure)); err != nil {
			return withoutNodes(who, err)
		}
		ticket, err := g.lanes.of(procedure).Open(who.Name)
		if err != nil {
			return err
		}
		defer ticket.Close()
		body, err := plainBody(ticket, r)
		if err != nil {
			return err
		}
		r = r.WithContext(context.WithValue(credential.With(r.Context(), who), ticketKey{}, ticket))
		r.Body = io.NopCloser(body) // net/http closes its own
		if r.URL.Path == picketv1connect.SearchServiceSearchProcedure {
			w = inOneWrite(w, r)
		}
		next.ServeHTTP(w, r)
		return nil
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := serve(w, r); err != nil {
			g.metrics.refused(r.Pattern, err)
			refuse(w, r, err)
		}
	})
}

// recovered reports a handler's panic, which net/http would log among its chatter.
func (g *gateway) recovered(_ context.Context, call connect.Spec, _ http.Header, cause any) error {
	g.Log.Error("a call panicked", "procedure", call.Procedure, "cause", cause, "stack", string(debug.Stack()))
	return connect.NewError(connect.CodeInternal, fmt.Errorf("%s has a bug: see its log", g.Node.Name))
}
