package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
)

// balancer is the connect.HTTPClient that chooses gateways.
type balancer struct {
	gateways      []*gateway
	authorization atomic.Pointer[[]string]
	// readKey, if set, reads the key again from where it came.
	readKey     func() (string, error)
	read, write policy
	reads       *readQueue
	// basis is the last one that a gateway sent.
	basis atomic.Pointer[string]
}

// policy is how a kind of call treats failure.
type policy struct {
	// Each kind has its own connections, and its own turns to make more. So no flood of searches holds up a revocation.
	transport          *http.Transport
	retryFor, patience time.Duration
	// Only a write carries a basis, and is repeated under overload: repeated reads would add to it.
	isWrite bool
	// lingers says that an attempt outlives its call, to save its connection: see lingering.
	lingers bool
}

func newBalancer(config Config) (*balancer, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("client: Config.URLs names no gateway")
	}
	if _, err := readAuthorities(config.CAFile); err != nil {
		return nil, err
	}
	reads, writes := newTransport(config), newTransport(config)
	patience := cmp.Or(max(config.Patience, 0), 20*time.Millisecond)
	b := &balancer{
		reads: newReadQueue(cmp.Or(max(config.MaxReads, 0), readsPerGateway*len(config.URLs))),
		read: policy{
			transport: reads, retryFor: cmp.Or(config.RetryFor, 2*time.Second), patience: patience, lingers: !config.GRPC,
		},
		write: policy{
			transport: writes, retryFor: cmp.Or(config.RetryFor, 30*time.Second), patience: patience + time.Second, isWrite: true,
		},
	}
	b.setKey(config.Key)
	for _, text := range config.URLs {
		parsed, err := url.Parse(strings.TrimSuffix(text, "/") + "/")
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("client: the URL %q must look like https://host:port", text)
		}
		b.gateways = append(b.gateways, &gateway{url: parsed, probes: writes})
	}
	return b, nil
}

func newTransport(config Config) *http.Transport {
	base := &tls.Config{MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if config.GRPC {
		base.NextProtos = []string{"h2"}
	}
	dialTLS := func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		secure := &tls.Dialer{NetDialer: &net.Dialer{Timeout: 10 * time.Second}, Config: base.Clone()}
		if secure.Config.RootCAs, err = readAuthorities(config.CAFile); err != nil { // each time, since the CA may be replaced
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return secure.DialContext(ctx, network, address)
	}
	transport := &http.Transport{
		DialContext:         fewAtATime((&net.Dialer{Timeout: 5 * time.Second}).DialContext),
		DialTLSContext:      fewAtATime(dialTLS),
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     time.Minute,
		ReadBufferSize:      16 << 10,
		DisableCompression:  true,
		Protocols:           &http.Protocols{},
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 10 * time.Second},
	}
	transport.Protocols.SetHTTP1(!config.GRPC)
	transport.Protocols.SetHTTP2(config.GRPC)
	transport.Protocols.SetUnencryptedHTTP2(config.GRPC)
	return transport
}

// readAuthorities returns nil, for the system's, if there is no file.
func readAuthorities(file string) (*x509.CertPool, error) {
	if file == "" {
		return nil, nil
	}
	certificates, err := os.ReadFile(file)
	if err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(certificates) {
		return nil, fmt.Errorf("client: %s holds no PEM certificate", file)
	}
	return pool, nil
}

// Do implements connect.HTTPClient.
func (b *balancer) Do(req *http.Request) (*http.Response, error) {
	body, err := readBody(req.Body, req.ContentLength)
	if err != nil {
		return nil, err
	}
	if !b.policyOf(req.URL.Path).isWrite {
		leave, err := b.reads.enter(req.Context())
		if err != nil {
			return nil, err
		}
		defer leave()
	} else {
		req.Header.Set(header.Call, cryptorand.Text())
	}
	req.Header["Authorization"] = *b.authorization.Load()
	// Never sent. It lets net/http repeat a call whose idle connection had just been closed.
	req.Header["Idempotency-Key"] = nil
	for mayHaveApplied := false; ; {
		c := newCall(b, b.policyOf(req.URL.Path), req, body)
		resp, err := c.run()
		mayHaveApplied = mayHaveApplied || c.mayHaveApplied()
		if b.keyReplaced(req, resp) { // it may be replaced again before the repeat arrives
			req = req.Clone(req.Context()) // an earlier attempt may still be reading the headers
			req.Header["Authorization"] = *b.authorization.Load()
			continue
		}
		if resp != nil && mayHaveApplied && precedesReceipt(resp) {
			return nil, connect.NewError(connect.CodeUnavailable,
				fmt.Errorf("an attempt may have taken effect, and its repeat was refused: %s %s", resp.Status, field(resp, refusal.Header)))
		}
		return resp, err
	}
}

func (b *balancer) policyOf(procedure string) policy {
	switch procedure {
	case picketv1connect.SearchServiceSearchProcedure,
		picketv1connect.SearchServiceGetDocumentProcedure,
		picketv1connect.SearchServiceCheckProcedure,
		picketv1connect.TokenServiceDecodeTokenProcedure:
		return b.read
	default:
		return b.write
	}
}

// pick returns the eligible gateway that should answer soonest, or -1. One
// that is being avoided is the last resort, and of those the longest silent.
func (b *balancer) pick(eligible func(i int) bool) int {
	best, least := -1, time.Duration(0)
	first := rand.IntN(len(b.gateways))
	for offset := range b.gateways {
		i := (first + offset) % len(b.gateways)
		if !eligible(i) {
			continue
		}
		load := b.gateways[i].cost()
		if b.gateways[i].avoided() {
			b.gateways[i].probe()
			load = 1000*time.Hour + b.gateways[i].silence(0)
		} else if b.gateways[i].stalled.Load() {
			b.gateways[i].probe()
			load += time.Hour
		}
		if best < 0 || load < least {
			best, least = i, load
		}
	}
	return best
}
