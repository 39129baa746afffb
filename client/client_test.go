package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/refusal"
)

// fakeGateway answers searches and retractions with whatever behave returns.
type fakeGateway struct {
	*httptest.Server
	calls      atomic.Int64
	paused     atomic.Bool
	requestIDs sync.Map
}

func newFakeGateway(t testing.TB, behave func() error) *fakeGateway {
	g := &fakeGateway{}
	mux := http.NewServeMux()
	mux.HandleFunc("/readyz", func(http.ResponseWriter, *http.Request) {})
	search, retract := picketv1connect.SearchServiceSearchProcedure, picketv1connect.DocumentServiceRetractDocumentsProcedure
	mux.Handle(search, connect.NewUnaryHandlerSimple(search,
		func(_ context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
			g.calls.Add(1)
			return &picketv1.SearchResponse{Snapshot: req.GetUser()}, behave()
		}))
	mux.Handle(retract, connect.NewUnaryHandlerSimple(retract,
		func(_ context.Context, req *picketv1.RetractDocumentsRequest) (*picketv1.RetractDocumentsResponse, error) {
			g.calls.Add(1)
			g.requestIDs.Store(req.GetRequestId(), true)
			return &picketv1.RetractDocumentsResponse{Token: req.GetRetractions()[0].GetDocumentId()}, behave()
		}))
	g.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for g.paused.Load() {
			time.Sleep(time.Millisecond)
		}
		if r.URL.Path != "/readyz" && r.Header.Get("Authorization") != "Bearer key" {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		mux.ServeHTTP(w, r)
	}))
	g.Config.Protocols = &http.Protocols{}
	g.Config.Protocols.SetHTTP1(true)
	g.Config.Protocols.SetUnencryptedHTTP2(true)
	g.Start()
	t.Cleanup(func() { g.paused.Store(false); g.Close() })
	return g
}

func (g *fakeGateway) ids() (ids []string) {
	for id := range g.requestIDs.Range {
		ids = append(ids, id.(string))
	}
	return ids
}

func serve() error  { return nil }
func refuse() error { return refusal.Unavailable(refusal.NoMajority, "no majority") }

func dial(t testing.TB, config client.Config, gateways ...*fakeGateway) *client.Client {
	config.Key = "key"
	for _, g := range gateways {
		config.URLs = append(config.URLs, g.URL)
	}
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

var protocols = map[string]client.Config{"connect": {}, "json": {JSON: true}, "grpc": {GRPC: true}}

func retraction() *picketv1.RetractDocumentsRequest {
	return &picketv1.RetractDocumentsRequest{Retractions: []*picketv1.Retraction{{DocumentId: "d"}}}
}

func TestFailsOverFromDeadRefusingAndPausedGateways(t *testing.T) {
	for name, config := range protocols {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dead, refusing, paused := newFakeGateway(t, serve), newFakeGateway(t, refuse), newFakeGateway(t, serve)
			dead.Close()
			paused.paused.Store(true)
			good := newFakeGateway(t, serve)
			for range 3 {
				found, err := dial(t, config, dead, refusing, paused, good).Search(t.Context(), &picketv1.SearchRequest{User: "ana"})
				require.NoError(t, err)
				require.Equal(t, "ana", found.GetSnapshot())
				done, err := dial(t, config, dead, refusing, paused, good).RetractDocuments(t.Context(), retraction())
				require.NoError(t, err)
				require.Equal(t, "d", done.GetToken())
			}
		})
	}
}

func TestBalancesAndReturnsToAGatewayThatRecovers(t *testing.T) {
	a, b := newFakeGateway(t, serve), newFakeGateway(t, serve)
	c := dial(t, client.Config{}, a, b)
	a.paused.Store(true)
	for range 50 {
		_, err := c.Search(t.Context(), &picketv1.SearchRequest{})
		require.NoError(t, err)
	}
	a.paused.Store(false)
	require.Eventually(t, func() bool {
		_, err := c.Search(t.Context(), &picketv1.SearchRequest{})
		return err == nil && a.calls.Load() > 100 && b.calls.Load() > 100
	}, 30*time.Second, time.Millisecond)
}

func TestOneSlowAnswerIsSoonForgotten(t *testing.T) {
	var answered atomic.Bool
	a := newFakeGateway(t, func() error {
		if !answered.Swap(true) {
			time.Sleep(250 * time.Millisecond)
		}
		return nil
	})
	c := dial(t, client.Config{Patience: time.Minute}, a, newFakeGateway(t, serve))
	require.Eventually(t, func() bool {
		_, err := c.Search(t.Context(), &picketv1.SearchRequest{})
		return err == nil && a.calls.Load() > 100
	}, 30*time.Second, time.Millisecond)
}

func TestAWriteKeepsOneRequestIDAcrossRetries(t *testing.T) {
	var refusals atomic.Int64
	flaky := func() error {
		if refusals.Add(1) <= 5 {
			return refuse()
		}
		return nil
	}
	a, b := newFakeGateway(t, flaky), newFakeGateway(t, flaky)
	c, req := dial(t, client.Config{}, a, b), retraction()
	_, err := c.RetractDocuments(t.Context(), req)
	require.NoError(t, err)
	require.Len(t, a.ids(), 1)
	require.NotEmpty(t, a.ids()[0])
	require.Equal(t, a.ids(), b.ids())
	require.Empty(t, req.GetRequestId(), "the caller's message must stay as it was")
}

func TestASlowWriteAtALiveGatewayIsSentOnce(t *testing.T) {
	slow := func() error { time.Sleep(3 * time.Second); return nil }
	a, b := newFakeGateway(t, slow), newFakeGateway(t, slow)
	_, err := dial(t, client.Config{Patience: time.Second}, a, b).RetractDocuments(t.Context(), retraction())
	require.NoError(t, err)
	require.EqualValues(t, 1, a.calls.Load()+b.calls.Load())
}

func TestRefusalsReachTheCaller(t *testing.T) {
	for name, config := range protocols {
		config.RetryFor, config.Patience = -1, time.Minute
		for code, wantCalls := range map[connect.Code]int{
			connect.CodeUnavailable: 2, connect.CodeResourceExhausted: 1, connect.CodeInvalidArgument: 1,
		} {
			behave := func() error { return refusal.New(code, "WHY", "because") }
			a, b := newFakeGateway(t, behave), newFakeGateway(t, behave)
			_, err := dial(t, config, a, b).Search(t.Context(), &picketv1.SearchRequest{})
			require.Equal(t, code, connect.CodeOf(err), name)
			require.Equal(t, "WHY", client.Reason(err), name)
			require.EqualValues(t, wantCalls, a.calls.Load()+b.calls.Load(), "%s %v", name, code)
		}
	}
}

func TestAWriteThatMayHaveHappenedIsNeverOverload(t *testing.T) {
	overload := func() error { return refusal.New(connect.CodeResourceExhausted, refusal.Overload, "nothing was done") }
	config := client.Config{RetryFor: -1, Patience: time.Minute}
	for range 20 { // either may be asked first
		_, err := dial(t, config, newFakeGateway(t, refuse), newFakeGateway(t, overload)).RetractDocuments(t.Context(), retraction())
		require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
	}
	_, err := dial(t, config, newFakeGateway(t, overload), newFakeGateway(t, overload)).RetractDocuments(t.Context(), retraction())
	require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
}

func TestNoGatewayIsUnavailable(t *testing.T) {
	dead := newFakeGateway(t, serve)
	dead.Close()
	_, err := dial(t, client.Config{RetryFor: 50 * time.Millisecond}, dead).Search(t.Context(), &picketv1.SearchRequest{})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err))
}

func TestAResetConnectionIsUnavailable(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for {
			conn, err := listener.AcceptTCP()
			if err != nil {
				return
			}
			_, _ = conn.Read(make([]byte, 4096))
			_ = errors.Join(conn.SetLinger(0), conn.Close())
		}
	}()
	c := dial(t, client.Config{URLs: []string{"http://" + listener.Addr().String()}, RetryFor: -1})
	_, err = c.Search(t.Context(), &picketv1.SearchRequest{})
	require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), "%v", err)
}

func TestBadConfigs(t *testing.T) {
	for _, config := range []client.Config{
		{Key: "key"},
		{URLs: []string{"http://127.0.0.1:1"}},
		{Key: "key", URLs: []string{"127.0.0.1:1"}},
		{Key: "key", URLs: []string{"https://127.0.0.1:1"}, CAFile: "client_test.go"},
	} {
		_, err := client.New(config)
		require.Error(t, err, "%+v", config)
	}
}

func BenchmarkSearch(b *testing.B) {
	for name, config := range protocols {
		b.Run(name, func(b *testing.B) {
			c := dial(b, config, newFakeGateway(b, serve), newFakeGateway(b, serve))
			b.ReportAllocs()
			b.SetParallelism(8)
			b.RunParallel(func(pb *testing.PB) {
				req := &picketv1.SearchRequest{User: "ana", Vector: make([]float32, 64)}
				for pb.Next() {
					if _, err := c.Search(b.Context(), req); err != nil {
						b.Error(err)
					}
				}
			})
		})
	}
}
