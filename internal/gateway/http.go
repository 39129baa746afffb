package gateway

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/credential"
	"larkmoor.example/picket/internal/export"
	"larkmoor.example/picket/internal/gateway/console"
	"larkmoor.example/picket/internal/token"
)

// drainPatience is how long a stopping gateway lets its requests finish.
const drainPatience = 5 * time.Second

func (g *gateway) serve(ctx context.Context) error {
	tlsConfig, err := g.Cluster.Config().GatewayTLS(g.Node.Name)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", g.Node.APIListenAddr())
	if err != nil {
		return err
	}
	server := &http.Server{
		Handler: g.routes(), TLSConfig: tlsConfig, Protocols: new(http.Protocols),
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: 4096, MaxReceiveBufferPerConnection: 4<<20 - 1, MaxReceiveBufferPerStream: 1 << 20},
		ReadHeaderTimeout: 10 * time.Second, ReadTimeout: 2 * time.Minute, WriteTimeout: 5 * time.Minute, IdleTimeout: 5 * time.Minute,
		ErrorLog: slog.NewLogLogger(g.Log.Handler(), slog.LevelDebug),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	failed := make(chan error, 1)
	go func() {
		if tlsConfig != nil {
			failed <- server.ServeTLS(listener, "", "")
		} else {
			failed <- server.Serve(listener)
		}
	}()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	draining, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainPatience)
	defer cancel()
	if server.Shutdown(draining) != nil {
		return server.Close()
	}
	return nil
}

func (g *gateway) routes() http.Handler {
	lanes := newLanes()
	options := connect.WithHandlerOptions(
		connect.WithCodec(strictJSON("json")), connect.WithCodec(strictJSON("json; charset=utf-8")),
		connect.WithReadMaxBytes(maxRequest), connect.WithCompressMinBytes(1<<20),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(g.metrics.observe), connect.UnaryInterceptorFunc(g.audit.Record), connect.UnaryInterceptorFunc(g.authorize)),
	)
	mux := http.NewServeMux()
	var services []string
	api := func(path string, service http.Handler) {
		services = append(services, strings.Trim(path, "/"))
		mux.Handle(path, g.guard(lanes, service))
	}
	api(picketv1connect.NewSearchServiceHandler(g, options))
	api(picketv1connect.NewPermissionServiceHandler(g, options))
	api(picketv1connect.NewDocumentServiceHandler(g, options))
	api(picketv1connect.NewTokenServiceHandler(g, options))
	api(picketv1connect.NewAuditServiceHandler(g.audit, options))
	api(picketv1connect.NewClusterServiceHandler(console.NewCluster(g.Cluster, g.Dial, latencyBuckets), options))
	api(picketv1connect.NewExportServiceHandler(export.New(g.Stores, g.tokens, g.fetchContent), options))
	api(picketv1connect.NewCredentialServiceHandler(&credential.Service{Permissions: g.Stores[token.Permissions], Write: g.writeCredential, Secret: g.secret}, options))

	// Health, the API's description and the console's files tell nothing of the data, and need no credential.
	small := connect.WithReadMaxBytes(smallRequest)
	reflector := grpcreflect.NewStaticReflector(services...)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, small))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, small))
	mux.Handle(grpchealth.NewHandler(g, small))
	mux.HandleFunc("GET /readyz", g.readyz)
	console.Mount(mux)
	return mux
}

// guard checks the credential and admits the request, before its body is read.
func (g *gateway) guard(lanes *lanes, next http.Handler) http.Handler {
	errors := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who, err := g.door.Open(r.Context(), r.Header.Get("Authorization"))
		if err == nil {
			err = who.May(r.URL.Path)
		}
		var place *admission
		if err == nil {
			place, err = lanes.of(r.URL.Path).admit(r.Body, r.ContentLength)
		}
		if err != nil {
			g.metrics.refused(r.Pattern, err)
			_ = errors.Write(w, r, err) // the client has gone
			return
		}
		defer place.leave()
		r = r.WithContext(credential.With(r.Context(), who))
		r.Body = place
		next.ServeHTTP(w, r)
	})
}

// strictJSON is Connect's JSON, except that an unknown field is an error: a
// misspelt "expiresAt" must not mean "never".
type strictJSON string

func (c strictJSON) Name() string { return string(c) }

func (strictJSON) Marshal(v any) ([]byte, error) {
	if m, ok := v.(proto.Message); ok {
		return protojson.Marshal(m)
	}
	return nil, fmt.Errorf("%T is not a protobuf message", v)
}

func (strictJSON) Unmarshal(data []byte, v any) error {
	if m, ok := v.(proto.Message); ok {
		return protojson.Unmarshal(data, m)
	}
	return fmt.Errorf("%T is not a protobuf message", v)
}
