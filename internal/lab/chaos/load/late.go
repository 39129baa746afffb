package load

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const (
	// giveUpAfter is how long the caller of a delayed write waits.
	giveUpAfter = 400 * time.Millisecond
	// watchFor is how long the cases are watched once the delayed writes may arrive.
	watchFor = 3 * time.Second
)

// A lateWrite is a case with a write that opens it, and a restriction that is made after that write was given up.
type lateWrite struct {
	*testCase
	kind           string
	open, restrict proto.Message
	// basis is a snapshot from before the opening write was sent.
	basis string
}

// prepareLateWrites sets up a case for each kind of fact.
func (l *Load) prepareLateWrites(route string) (writes []*lateWrite) {
	type changes = []*picketv1.PermissionChange
	puts, setUp := &picketv1.PutDocumentsRequest{RequestId: crand.Text()}, byHand()
	prepare := func(kind string, plan func(*testCase) (before changes, open, restrict proto.Message)) {
		w := &lateWrite{testCase: l.newCase(route + "." + kind), kind: kind}
		var before changes
		before, w.open, w.restrict = plan(w.testCase)
		puts.Documents, setUp.Changes = append(puts.Documents, w.put().Documents...), append(setUp.Changes, before...)
		writes = append(writes, w)
	}
	prepare("grant", func(c *testCase) (changes, proto.Message, proto.Message) {
		return nil, byHand(add(c.grant())), byHand(remove(c.grant()))
	})
	prepare("member", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(relate(c.doc(), "viewer", c.group()))},
			byHand(add(c.membership())), byHand(remove(c.membership()))
	})
	prepare("walled-member", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(c.grant()), add(relate(c.doc(), "blocked", c.group()))},
			byHand(remove(c.membership())), byHand(add(c.membership()))
	})
	prepare("wall", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(c.grant()), add(c.wall())}, byHand(remove(c.wall())), byHand(add(c.wall()))
	})
	prepare("suspension", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(c.grant())}, byHand(resume(c.reader)), byHand(suspend(c.reader))
	})
	prepare("level", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(c.grant())}, byHand(setLevel(c.doc(), 0)), byHand(setLevel(c.doc(), 2))
	})
	prepare("clearance", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(c.grant()), setLevel(c.doc(), 2)},
			byHand(setLevel(c.user(), 2)), byHand(setLevel(c.user(), 0))
	})
	prepare("move", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(relate(c.folder(), "viewer", c.user()))},
			byHand(add(relate(c.doc(), "parent", c.folder()))),
			byHand(add(relate(c.doc(), "parent", c.folder()+".vault")))
	})
	prepare("retraction", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(c.grant())}, c.put(), c.retraction()
	})
	prepare("expiry", func(c *testCase) (changes, proto.Message, proto.Message) {
		return changes{add(c.grant())},
			&picketv1.SetExpiryRequest{DocumentIds: c.documents, NeverExpires: true}, c.expiry()
	})
	prepare("expiry-by-put", func(c *testCase) (changes, proto.Message, proto.Message) {
		put := c.put()
		put.Documents[0].NeverExpires = true
		return changes{add(c.grant())}, put, c.expiry()
	})
	l.must(puts)
	l.must(setUp)
	seen, _ := l.must(&picketv1.SearchRequest{User: l.name("nobody", 0), Text: "flood"}).(*picketv1.SearchResponse)
	for _, w := range writes {
		w.basis = seen.GetSnapshot()
	}
	return writes
}

func (c *testCase) expiry() *picketv1.SetExpiryRequest {
	past := timestamppb.New(time.Now().Add(-time.Minute))
	return &picketv1.SetExpiryRequest{DocumentIds: c.documents[len(c.documents)-1:], ExpiresAt: past, RequestId: crand.Text()}
}

// overtake gives up on each opening write, restricts its case, lets the writes arrive, and watches the cases.
func (l *Load) overtake(writes []*lateWrite, send func(context.Context, *lateWrite), letArrive func()) {
	var group sync.WaitGroup
	for _, w := range writes {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(l.ctx, giveUpAfter)
			defer cancel()
			send(ctx, w)
			l.note(history.Abandoned, history.Outcome{}, history.Case{Name: w.name})
			l.restrict(w.testCase, w.restrict, true)
		})
	}
	// The restrictions may need what is being held up, so they get only a while to go first.
	letArrive = sync.OnceFunc(letArrive)
	impatient := time.AfterFunc(2*watchFor, letArrive)
	group.Wait()
	impatient.Stop()
	letArrive()
	for end := time.Now().Add(watchFor); time.Now().Before(end) && clock.Sleep(l.ctx, watchFor/6); {
		for _, w := range writes {
			group.Go(func() { l.look(w.testCase) })
		}
		group.Wait()
	}
}

// WriteIntoStall sends bare requests to a gateway after stall has held it up, gives up on them, and
// restricts what they would open. Then it undoes the stall.
func (l *Load) WriteIntoStall(name string, stall func() (undo func())) {
	writes := l.prepareLateWrites("stalled")
	gateways := *l.gateways.Load()
	g := gateways[slices.IndexFunc(gateways, func(g *gateway) bool { return g.name == name })]
	undo := stall()
	g.open.Add(crowded) // so that the restrictions go elsewhere
	send := func(ctx context.Context, w *lateWrite) { g.call(ctx, l.admin.Load(), w.open, time.Minute) }
	l.overtake(writes, send, func() {
		g.open.Add(-crowded)
		undo()
	})
}

// WriteThroughSlowProxy is WriteIntoStall for a proxy that passes requests on after their callers have gone.
// They come from the Go client, or are bare and name the snapshot that they were based on.
func (l *Load) WriteThroughSlowProxy(goClient bool) error {
	proxy, err := l.startSlowProxy(l.pick("").url)
	if err != nil {
		return err
	}
	defer proxy.server.Close()
	if !goClient {
		writes, g := l.prepareLateWrites("based-on"), newGateway("proxy", proxy.url, nil)
		proxy.hold.Lock()
		l.overtake(writes, func(ctx context.Context, w *lateWrite) {
			g.call(ctx, l.admin.Load(), w.basedOn(), time.Minute)
		}, proxy.hold.Unlock)
		return nil
	}

	c, err := client.New(client.Config{URLs: []string{proxy.url}, Key: l.admin.Load().secret})
	if err != nil {
		return err
	}
	defer c.Close()
	writes := l.prepareLateWrites("go-client")
	// A client that has written lately is the hard case: it knows enough to be believed at once.
	warm, cancel := context.WithTimeout(l.ctx, 2*time.Second)
	defer cancel()
	_, _ = c.PutDocuments(warm, l.newCase("warm-up").put()) // it may fail like any call
	proxy.hold.Lock()
	l.overtake(writes, func(ctx context.Context, w *lateWrite) { _, _ = sendWrite(ctx, c, w.open) }, proxy.hold.Unlock)
	l.signInLate(c, proxy)
	return nil
}

func (w *lateWrite) basedOn() proto.Message {
	switch req := w.open.(type) {
	case *picketv1.WritePermissionsRequest:
		req.BasedOn = w.basis
	case *picketv1.PutDocumentsRequest:
		req.BasedOn = w.basis
	case *picketv1.SetExpiryRequest:
		req.BasedOn = w.basis
	}
	return w.open
}

// slowProxy stands before a gateway like a load balancer that doesn't notice when a caller hangs up.
type slowProxy struct {
	url    string
	server *http.Server
	// hold keeps requests back while it is locked.
	hold sync.RWMutex
}

func (l *Load) startSlowProxy(gateway string) (*slowProxy, error) {
	target, err := url.Parse(gateway)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	forward := httputil.NewSingleHostReverseProxy(target)
	forward.Transport = &http.Transport{TLSClientConfig: l.config.Trust, DisableKeepAlives: true}
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) {
		w.WriteHeader(http.StatusBadGateway)
	}
	p := &slowProxy{url: "http://" + listener.Addr().String()}
	p.server = &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, err := io.ReadAll(r.Body)
		if err != nil {
			return
		}
		p.hold.RLock()
		p.hold.RUnlock() //nolint:staticcheck // it only waits for the hold to end
		r = r.WithContext(l.ctx)
		r.Body = io.NopCloser(bytes.NewReader(body))
		forward.ServeHTTP(w, r)
	})}
	go p.server.Serve(listener) //nolint:errcheck // it ends only when it is closed
	return p, nil
}
