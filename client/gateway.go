package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/header"
)

const (
	probeTimeout = 2 * time.Second
	// slowest is the most that one search counts against its gateway.
	slowest = 200 * time.Millisecond
	// secondChance is how long a gateway is passed over for its slowness.
	secondChance = time.Second
	// probeRest spaces the health checks of a gateway that is being avoided.
	probeRest = 250 * time.Millisecond
	// stalledRest spaces those of one that is stalled, which is often over in a moment.
	stalledRest = 10 * time.Millisecond
)

// gateway is what a Client knows of one gateway.
type gateway struct {
	url *url.URL
	// probes carries the health checks, which must not wait behind reads.
	probes http.RoundTripper

	inFlight atomic.Int64
	// heard is when it last answered anything, as a time since start.
	heard atomic.Int64
	// failing is set when it fails a call or has stepped aside, and silent when it has answered nothing for too long.
	// Either lasts until it serves a call or a health check.
	failing, silent atomic.Bool
	probing         atomic.Bool
	// stalled says that it was waiting unusually long for a store at its last health check.
	stalled atomic.Bool
	// embeds says that it has an embedding endpoint.
	embeds atomic.Bool
	// usual is a moving mean of the time that its searches take.
	usual clock.Mean
}

var start = time.Now()

// now reads the monotonic clock in a form that fits an atomic integer.
func now() time.Duration { return time.Since(start) }

func (g *gateway) origin() string { return g.url.Scheme + "://" + g.url.Host }

// silence is how long the gateway has answered nothing, counting from since.
func (g *gateway) silence(since time.Duration) time.Duration {
	return now() - max(since, time.Duration(g.heard.Load()))
}

func (g *gateway) avoided() bool { return g.failing.Load() || g.silent.Load() }

// cost is how long a call may expect to wait there. A gateway that has not been
// heard from lately counts as quick, so that it gets another chance.
func (g *gateway) cost() time.Duration {
	usual := g.usual.Get()
	if g.silence(0) > secondChance {
		usual = 0
	}
	return time.Duration(g.inFlight.Load()+1) * max(usual, time.Millisecond)
}

// send makes one attempt. It reads the whole response, so that a gateway that
// stalls halfway through is a failed attempt like any other.
func (g *gateway) send(
	ctx context.Context, via http.RoundTripper, original *http.Request, body []byte,
) (_ *http.Response, wasResent bool, _ error) {
	defer g.inFlight.Add(-1)
	req := original.WithContext(ctx)
	req.URL, req.Host = g.url.JoinPath(original.URL.Path), ""
	req.ContentLength = int64(len(body))
	req.GetBody = func() (io.ReadCloser, error) { // RoundTrip itself calls it
		wasResent = true
		return io.NopCloser(bytes.NewReader(body)), nil
	}
	req.Body = io.NopCloser(bytes.NewReader(body))
	resp, err := via.RoundTrip(req)
	if err != nil {
		return nil, wasResent, err
	}
	answer, err := readBody(resp.Body, resp.ContentLength)
	if err != nil {
		return nil, wasResent, err
	}
	resp.Body = io.NopCloser(bytes.NewReader(answer))
	if g.silence(0) > secondChance { // at one call a second, one slow answer would count against it for a minute
		g.usual.Set(g.usual.Get() / 2)
	}
	g.heard.Store(int64(now()))
	return resp, wasResent, nil
}

// readBody reads and closes a body whose length may be unknown (negative).
func readBody(body io.ReadCloser, length int64) ([]byte, error) {
	if body == nil {
		return nil, nil
	}
	defer body.Close()
	const unknown, most = 4 << 10, 64 << 20
	if length < 0 {
		length = unknown
	}
	buffer := bytes.NewBuffer(make([]byte, 0, min(length, most)+bytes.MinRead))
	_, err := buffer.ReadFrom(body)
	return buffer.Bytes(), err
}

// probe starts a health check, unless one is under way. It tells a gateway that
// is busy with a slow call from one that is paused or cut off.
func (g *gateway) probe() {
	if !g.probing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer g.probing.Store(false)
		began := now()
		ready := g.ready()
		switch {
		case !ready || g.failing.Load():
			time.Sleep(probeRest)
		case g.silent.Load(): // it has as much to catch up on as it missed, and meanwhile the others bear its load
			time.Sleep(min(now()-began, probeRest))
		case g.stalled.Load():
			time.Sleep(stalledRest)
		}
		if ready {
			g.failing.Store(false)
			g.silent.Store(false)
		}
	}()
}

func (g *gateway) ready() bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	req := &http.Request{Method: http.MethodGet, URL: g.url.JoinPath("/readyz"), Header: http.Header{header.FailsOver: {"1"}}}
	resp, err := g.probes.RoundTrip(req.WithContext(withEndForDials(ctx)))
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	g.embeds.Store(resp.Header.Get(header.Embeds) != "")
	g.stalled.Store(resp.Header.Get(header.Stalled) != "")
	_, err = io.Copy(io.Discard, resp.Body)
	g.heard.Store(int64(now()))
	return err == nil && resp.StatusCode == http.StatusOK
}
