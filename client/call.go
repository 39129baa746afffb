package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/base/header"
	"larkmoor.example/picket/internal/base/refusal"
)

const (
	firstBackoff = 20 * time.Millisecond
	lastBackoff  = time.Second
	// hopeless is the silence after which an attempt is no longer waited for.
	hopeless = 10 * time.Second
	// An attempt is overdue after leastOverdue, and a second more for each bytesASecond, since a large write takes long.
	leastOverdue, mostOverdue, bytesASecond = 10 * time.Second, 5 * time.Minute, 4 << 10
	// leastRepeats is how often an overtaken write is repeated, however long its attempts take.
	leastRepeats = 3
)

var errSilent = errors.New("no gateway answers")

// call is one request on its way through the gateways. It asks them in rounds,
// each at most once a round. An attempt at a silent gateway isn't cancelled when
// the next begins: whichever answers first wins.
type call struct {
	*balancer
	policy
	req  *http.Request
	body []byte

	began    time.Duration
	attempts []attempt // by gateway
	outcomes chan outcome
	// failure is what the caller gets if nothing better comes.
	failure outcome
	// unsure says that an attempt has failed in a way that may have taken effect.
	unsure bool
	// reached says that such an attempt had a connection.
	reached bool
	backoff time.Duration
	// A live gateway's attempt may be on a dead connection, so another is made once the last has been out for overdue.
	lastSent, overdue time.Duration
	// overtaken counts the refusals for a stale basis. The time for repeating runs from the first.
	overtaken      int
	firstOvertaken time.Duration
}

type attempt struct {
	// tried is cleared when a round ends, and running when its outcome arrives.
	tried, running bool
	sent           time.Duration
	// copies counts the further attempts that are running there, since the first is overdue.
	copies int
}

type outcome struct {
	gateway int
	resp    *http.Response
	err     error
	// wasResent says that net/http sent the request again, since a connection broke under it.
	wasResent bool
}

func newCall(b *balancer, policy policy, req *http.Request, body []byte) *call {
	return &call{
		balancer: b, policy: policy, req: req, body: body,
		began:    now(),
		attempts: make([]attempt, len(b.gateways)),
		outcomes: make(chan outcome, len(b.gateways)),
		failure:  outcome{err: errSilent},
		backoff:  firstBackoff,
		overdue:  min(leastOverdue+time.Duration(len(body)/bytesASecond)*time.Second, mostOverdue),
	}
}

func (c *call) run() (*http.Response, error) {
	ctx, cancel := context.WithCancel(c.req.Context())
	defer cancel()
	ctx = withEndForDials(ctx)
	wait, _ := c.advance(ctx)
	timer := time.NewTimer(wait)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
		case got := <-c.outcomes:
			if ctx.Err() != nil || c.final(&got) {
				return got.resp, got.err
			}
		}
		wait, more := c.advance(ctx)
		if !more {
			if c.isWrite && !c.unsure && c.isRunning() {
				return nil, errSilent // the silent gateway may yet carry the write out
			}
			return c.failure.resp, c.failure.err
		}
		timer.Reset(wait)
	}
}

func (c *call) isRunning() bool {
	return slices.ContainsFunc(c.attempts, func(a attempt) bool { return a.running })
}

// mayHaveApplied reports whether an attempt other than the one that ended a write may have taken effect, or may yet.
func (c *call) mayHaveApplied() bool { return c.isWrite && (c.reached || c.isRunning()) }

// precedesReceipt reports whether a refusal was made before the store could say that the write is a repeat.
func precedesReceipt(resp *http.Response) bool {
	denials := []string{strconv.Itoa(int(connect.CodeUnauthenticated)), strconv.Itoa(int(connect.CodePermissionDenied))}
	return resp.StatusCode == http.StatusUnauthorized || resp.StatusCode == http.StatusForbidden ||
		slices.Contains(denials, field(resp, "Grpc-Status")) ||
		retryCode(resp) == 0 && field(resp, refusal.Header) == string(refusal.EmbeddingFailed)
}

// final records an outcome, and reports whether the caller should get it.
func (c *call) final(got *outcome) bool {
	if a := &c.attempts[got.gateway]; a.copies > 0 {
		a.copies--
	} else {
		a.running = false
	}
	if got.wasResent && c.isWrite {
		c.unsure, c.reached = true, true
	}
	if got.err == nil && c.learnBasis(got.resp) {
		if c.overtaken++; c.overtaken == 1 {
			c.firstOvertaken = now()
		}
		c.attempts[got.gateway].tried = c.overtaken > leastRepeats && now()-c.firstOvertaken > max(c.retryFor, leastRebasing)
		c.failure = outcome{err: errOvertaken}
		return false
	}
	code := connect.CodeUnavailable
	if got.err == nil {
		code = retryCode(got.resp)
	} else {
		// Left to itself, Connect takes a reset connection for a cancelled call.
		got.err = connect.NewError(code, got.err)
	}
	c.gateways[got.gateway].failing.Store(code == connect.CodeUnavailable || got.resp.Header.Get(header.Avoid) != "")
	c.gateways[got.gateway].silent.Store(false)
	switch {
	case c.isWrite && c.unsure && code == connect.CodeResourceExhausted: // "nothing was done" holds for that attempt only
	case c.isWrite && !c.unsure, got.err == nil, c.failure.resp == nil: // a gateway's own refusal says more than a broken connection
		c.failure = *got
	}
	c.unsure = c.unsure || code == connect.CodeUnavailable
	if network, ok := errors.AsType[*net.OpError](got.err); code == connect.CodeUnavailable && (!ok || network.Op != "dial") {
		c.reached = true
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](got.err); untrusted {
		c.retryFor = -1
	}
	return code == 0 || (code == connect.CodeResourceExhausted && !c.isWrite)
}

// retryCode returns the code of a response that is worth repeating, and 0 for any other.
func retryCode(resp *http.Response) connect.Code {
	switch resp.StatusCode {
	case http.StatusServiceUnavailable, http.StatusBadGateway, http.StatusGatewayTimeout:
		return connect.CodeUnavailable
	case http.StatusTooManyRequests:
		return connect.CodeResourceExhausted
	}
	if status := field(resp, "Grpc-Status"); status != "" {
		number, _ := strconv.ParseUint(status, 10, 32) // Connect reports a malformed one
		if code := connect.Code(number); code == connect.CodeUnavailable || code == connect.CodeResourceExhausted {
			return code
		}
	}
	return 0
}

// field returns a header, or the trailer where gRPC may put it.
func field(resp *http.Response, name string) string {
	return cmp.Or(resp.Trailer.Get(name), resp.Header.Get(name))
}

// advance starts an attempt if one is called for. It returns how long to wait
// before looking again, or false if the call has failed.
func (c *call) advance(ctx context.Context) (time.Duration, bool) {
	silence := c.watch()
	if silence < c.patience {
		if c.isOverdue() {
			c.overdue *= 2
			c.transport.CloseIdleConnections() // whatever ended that one may have ended these
			c.start(ctx, c.pick(func(int) bool { return true }))
		}
		c.evadeStall(ctx)
		return c.patience / 2, true
	}
	if i := c.pick(func(i int) bool { return !c.attempts[i].tried && !c.attempts[i].running }); i >= 0 {
		c.start(ctx, i)
		return c.patience / 2, true
	}
	if now()-c.began > c.retryFor {
		return c.patience, silence < hopeless
	}
	for i := range c.attempts {
		c.attempts[i].tried = false
	}
	c.backoff = min(2*c.backoff, lastBackoff)
	return c.backoff/2 + rand.N(c.backoff/2), true
}

// evadeStall repeats a read that waits only at stalled gateways, if there is a sound one. A store that is slow for
// everybody stalls them all, and so gets no more load.
func (c *call) evadeStall(ctx context.Context) {
	for i, attempt := range c.attempts {
		if c.isWrite || attempt.running && !c.gateways[i].stalled.Load() {
			return
		}
	}
	isSound := func(i int) bool {
		return !c.attempts[i].tried && !c.gateways[i].avoided() && !c.gateways[i].stalled.Load()
	}
	if i := c.pick(isSound); i >= 0 {
		c.start(ctx, i)
	}
}

// isOverdue gives a put that may be waiting for its vectors longer than a gateway does, since a copy would be embedded too.
func (c *call) isOverdue() bool {
	if c.req.URL.Path == picketv1connect.DocumentServicePutDocumentsProcedure &&
		slices.ContainsFunc(c.gateways, func(g *gateway) bool { return g.embeds.Load() }) {
		c.overdue = max(c.overdue, mostOverdue)
	}
	return now()-c.lastSent > c.overdue
}

func (c *call) start(ctx context.Context, gateway int) {
	c.lastSent = now()
	if a := &c.attempts[gateway]; a.running {
		a.copies++
	} else {
		*a = attempt{tried: true, running: true, sent: c.lastSent}
	}
	c.gateways[gateway].inFlight.Add(1)
	go c.send(ctx, gateway, c.request())
}

func (c *call) send(call context.Context, gateway int, req *http.Request) {
	began, ctx := now(), call
	if c.lingers {
		var done func()
		ctx, done = lingering(call)
		defer done()
	}
	resp, wasResent, err := c.gateways[gateway].send(ctx, c.transport, req, c.body) //nolint:bodyclose // it is in memory
	// An attempt that outlived its call may have sat through a pause, which says nothing of the gateway's speed now.
	if err == nil && resp.StatusCode == http.StatusOK && call.Err() == nil &&
		req.URL.Path == picketv1connect.SearchServiceSearchProcedure {
		c.gateways[gateway].usual.Add(now()-began, slowest)
	}
	select {
	case c.outcomes <- outcome{gateway: gateway, resp: resp, err: err, wasResent: wasResent}:
	case <-call.Done():
	}
}

// watch checks on the gateways that hold an attempt, and returns the shortest
// of their silences.
func (c *call) watch() time.Duration {
	shortest := max(hopeless, c.patience)
	for i, attempt := range c.attempts {
		if !attempt.running {
			continue
		}
		silence := c.gateways[i].silence(attempt.sent)
		if silence >= c.patience {
			c.gateways[i].silent.Store(true)
		}
		if silence >= c.patience/4 {
			c.gateways[i].probe()
		}
		shortest = min(shortest, silence)
	}
	return shortest
}
