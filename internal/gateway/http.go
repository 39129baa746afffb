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

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/release"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/adapters/console"
	"larkmoor.example/picket/internal/gateway/adapters/mcp"
	"larkmoor.example/picket/internal/gateway/adapters/scim"
	"larkmoor.example/picket/internal/gateway/audit"
	"larkmoor.example/picket/internal/gateway/calls"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/gateway/sockets"
	"larkmoor.example/picket/internal/schema/validate"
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
		MaxHeaderBytes: admission.SmallRequest, ErrorLog: log.New(serverLog{g.Log}, "", 0),
		ConnContext: sockets.WithCork, ConnState: g.Lanes.NoteConnection,
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	failed := make(chan error, 1)
	go func() {
		if tlsConfig != nil {
			sockets.LimitHandshakes(tlsConfig)
			failed <- server.ServeTLS(sockets.NewCorkListener(listener), "", "")
		} else {
			failed <- server.Serve(sockets.NewCorkListener(listener))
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
		connect.WithReadMaxBytes(validate.MaxRequestBytes), connect.WithCompressMinBytes(1<<20),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(shortenForGRPC),
			connect.UnaryInterceptorFunc(g.metrics.observe), connect.UnaryInterceptorFunc(g.refuseUndecoded),
			connect.UnaryInterceptorFunc(refuseUnparsed),
			connect.UnaryInterceptorFunc(snapshotOnce), connect.UnaryInterceptorFunc(g.writes.SendBasis),
			connect.UnaryInterceptorFunc(g.writes.NameCall),
			connect.UnaryInterceptorFunc(g.reads.TimeSearches),
			connect.UnaryInterceptorFunc(g.audit.Record), connect.UnaryInterceptorFunc(g.authorize), connect.UnaryInterceptorFunc(g.unlessFenced),
			connect.UnaryInterceptorFunc(g.writes.PacePuts),
			connect.UnaryInterceptorFunc(g.Lanes.TakeTurns), connect.UnaryInterceptorFunc(g.secrets.Intercept),
			connect.UnaryInterceptorFunc(g.unlessClosed), connect.UnaryInterceptorFunc(g.withCurrentNodes)),
	)
	mux := http.NewServeMux()
	var services []string
	api := func(path string, service http.Handler) {
		services = append(services, strings.Trim(path, "/"))
		handler := g.writes.NoteArrival(g.guard(explainProtocol(service)))
		if strings.Trim(path, "/") == picketv1connect.DocumentServiceName {
			handler = g.writes.SlowRefusals(handler)
		}
		mux.Handle(path, handler)
	}
	api(picketv1connect.NewSearchServiceHandler(g.reads, options))
	api(picketv1connect.NewPermissionServiceHandler(g.writes, options))
	api(picketv1connect.NewDocumentServiceHandler(g.writes, options))
	api(picketv1connect.NewTokenServiceHandler(g, options))
	api(picketv1connect.NewAuditServiceHandler(g.audit, options))
	api(picketv1connect.NewWatchServiceHandler(audit.NewWatcher(g.audit, g.Follower.Mirror), options))
	api(picketv1connect.NewAccessServiceHandler(g.review, options))
	api(picketv1connect.NewRetentionServiceHandler(g.writes, options))
	api(picketv1connect.NewSynonymServiceHandler(g.writes, options))
	api(picketv1connect.NewClusterServiceHandler(console.NewCluster(g.Cluster, g.Dial, latencyBuckets), options))
	exports := export.New(g.Stores, g.Tokens, g.Gate, g.FetchContent)
	api(picketv1connect.NewExportServiceHandler(exports, options))
	api(picketv1connect.NewReviewServiceHandler(g.writes.Questions(exports), options))
	api(picketv1connect.NewLoadServiceHandler(g.writes.Loading(), options))
	credentials := &credential.Service{
		Permissions: g.Stores[token.Permissions], Write: g.writes.WriteCredential, Secrets: g.secrets.InUse,
		Links: &credential.Links{Console: g.Node.URL + console.Path},
	}
	api(picketv1connect.NewCredentialServiceHandler(credentials, options))
	mux.Handle(credential.SCIMPath+"/", g.writes.NoteArrival(g.guardAs(credential.SCIMPath, g.directory(), scim.Refuse)))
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
		conn := sockets.CorkOf(r)
		conn.Begin(who.Name)
		defer conn.End()
		if err := g.auth.Allow(r.Context(), who, calls.RightTo(procedure)); err != nil {
			return withoutNodes(who, err)
		}
		ticket, err := g.Lanes.Of(procedure).Open(who.Name)
		if err != nil {
			return err
		}
		defer ticket.Close()
		if err := ticket.Screen(); err != nil {
			return err
		}
		body, err := plainBody(ticket, r)
		if err != nil {
			return err
		}
		r = r.WithContext(context.WithValue(credential.With(r.Context(), who), lanes.TicketKey{}, ticket))
		r.Body = io.NopCloser(body) // net/http closes its own
		if r.URL.Path == picketv1connect.SearchServiceSearchProcedure {
			w = sockets.InOneWrite(w, r)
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

// snapshotOnce heeds header.SnapshotOnce.
func snapshotOnce(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		resp, err := next(ctx, req)
		if err != nil || req.Header().Get(header.SnapshotOnce) == "" {
			return resp, err
		}
		if found, ok := resp.Any().(*picketv1.SearchResponse); ok {
			for _, r := range found.Results {
				r.Snapshot = ""
			}
		}
		return resp, nil
	}
}
