package bench

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/clock"
)

// Clients are what a run may call the gateways with.
const (
	GoClient    = "go"
	PlainClient = "plain"
)

const (
	// The balancer probes each gateway every probeInterval, and believes two results in a row.
	probeInterval = time.Second
	// plainTimeout ends a call at a gateway that has stopped. A write is then repeated.
	plainTimeout = 30 * time.Second
)

// A plainClient is generated code on net/http, as most callers have. It sends each call once, and never slows down.
type plainClient struct {
	picketv1connect.SearchServiceClient
	picketv1connect.PermissionServiceClient
	picketv1connect.DocumentServiceClient
	balancer *balancer
}

// newPlainClient probes the gateways until ctx ends.
func newPlainClient(ctx context.Context, config client.Config) (*plainClient, error) {
	b, err := newBalancer(config)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, b.transport.CloseIdleConnections)
	for _, g := range b.gateways {
		go clock.Every(ctx, probeInterval, func() { b.probe(ctx, g) })
	}
	options := []connect.ClientOption{connect.WithAcceptCompression("gzip", nil, nil)}
	if config.JSON {
		options = append(options, connect.WithProtoJSON())
	}
	if config.GRPC {
		options = append(options, connect.WithGRPC())
	}
	return &plainClient{
		SearchServiceClient:     picketv1connect.NewSearchServiceClient(b, config.URLs[0], options...),
		PermissionServiceClient: picketv1connect.NewPermissionServiceClient(b, config.URLs[0], options...),
		DocumentServiceClient:   picketv1connect.NewDocumentServiceClient(b, config.URLs[0], options...),
		balancer:                b,
	}, nil
}

// A balancer deals calls in rotation to the gateways that pass /readyz, or to all of them if none does.
type balancer struct {
	transport *http.Transport
	key       string
	gateways  []*backend
	turn      atomic.Uint64

	mu      sync.Mutex
	changes []ProbeChange
}

type backend struct {
	url *url.URL
	out atomic.Bool
	// doubted says that the last probe disagreed with out.
	doubted bool
}

// A ProbeChange says that the balancer has taken a gateway out, or put it back.
type ProbeChange struct {
	At      time.Time `json:"at"`
	Gateway string    `json:"gateway"`
	Ready   bool      `json:"ready"`
}

func newBalancer(config client.Config) (*balancer, error) {
	transport, err := bareTransport(config.CAFile)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost, transport.DisableCompression = readsInFlight, true
	transport.Protocols = &http.Protocols{}
	transport.Protocols.SetHTTP1(!config.GRPC)
	transport.Protocols.SetHTTP2(config.GRPC)
	transport.Protocols.SetUnencryptedHTTP2(config.GRPC)
	b := &balancer{transport: transport, key: config.Key}
	for _, text := range config.URLs {
		parsed, err := url.Parse(text)
		if err != nil {
			return nil, err
		}
		b.gateways = append(b.gateways, &backend{url: parsed})
	}
	return b, nil
}

// Do implements connect.HTTPClient.
func (b *balancer) Do(req *http.Request) (*http.Response, error) {
	ready := slices.DeleteFunc(slices.Clone(b.gateways), func(g *backend) bool { return g.out.Load() })
	if len(ready) == 0 {
		ready = b.gateways
	}
	req.URL.Host, req.Host = ready[b.turn.Add(1)%uint64(len(ready))].url.Host, ""
	req.Header.Set("Authorization", "Bearer "+b.key)
	resp, err := (&http.Client{Transport: b.transport, Timeout: plainTimeout}).Do(req)
	if err != nil && req.Context().Err() == nil {
		err = connect.NewError(connect.CodeUnavailable, err) // as a balancer's own 502 or 504 is read
	}
	return resp, err
}

func (b *balancer) probe(ctx context.Context, g *backend) {
	ready := b.isReady(ctx, g)
	disagrees := ready == g.out.Load() && ctx.Err() == nil
	if disagrees && g.doubted {
		g.out.Store(!ready)
		b.mu.Lock()
		b.changes = append(b.changes, ProbeChange{At: time.Now(), Gateway: g.url.Host, Ready: ready})
		b.mu.Unlock()
	}
	g.doubted = disagrees && !g.doubted
}

func (b *balancer) isReady(ctx context.Context, g *backend) bool {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, g.url.String()+"/readyz", nil)
	if err != nil {
		return false
	}
	resp, err := (&http.Client{Transport: b.transport, Timeout: 2 * probeInterval}).Do(req)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	_, err = io.Copy(io.Discard, resp.Body)
	return err == nil && resp.StatusCode == http.StatusOK
}

func (b *balancer) probeChanges() []ProbeChange {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.changes)
}
