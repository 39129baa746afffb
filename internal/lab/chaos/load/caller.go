package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

const (
	// A gateway with this many calls open is passed over, so that a paused one
	// keeps some calls for when it wakes, and not all of them.
	crowded    = 48
	retryPause = 100 * time.Millisecond
)

// callName returns the name of the API's call that takes a request.
func callName(request proto.Message) string {
	return strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
}

// reply is how a call ended. Its token is decoded in the background, so that
// the caller's next call can follow the acknowledgment at once.
type reply struct {
	history.Outcome
	response proto.Message
	end      history.Time
	token    string

	decoded chan struct{} // closed once point is set
	point   history.Point
}

// caller makes calls and records them.
type caller struct {
	ctx      context.Context // ends only when the run is abandoned
	abandon  context.CancelCauseFunc
	gateways atomic.Pointer[[]*gateway]
	admin    atomic.Pointer[key]
	// rotating is set while the admin key may have changed under the clients.
	rotating atomic.Bool
	// restored is set if the cluster is one that a backup is loaded into.
	restored atomic.Pointer[history.Restored]
	recorder *history.Recorder
	pending  sync.WaitGroup // calls that are not in the record yet
}

// pick chooses a gateway, if possible not the one named.
func (c *caller) pick(not string) *gateway {
	gateways := *c.gateways.Load()
	first := rand.IntN(len(gateways))
	for i := range gateways {
		if g := gateways[(first+i)%len(gateways)]; g.name != not && g.open.Load() < crowded {
			return g
		}
	}
	return gateways[first]
}

// call makes one attempt with the admin key.
func (c *caller) call(g *gateway, request proto.Message, timeout time.Duration) (proto.Message, history.Outcome) {
	admin := c.admin.Load()
	response, outcome := g.call(c.ctx, admin, request, timeout)
	if outcome.Code == connect.CodeUnauthenticated && (c.rotating.Load() || c.admin.Load() != admin) {
		outcome.Code, outcome.Reason = connect.CodeUnavailable, history.NoAnswer
	}
	return response, outcome
}

// persist repeats a call until its outcome is known or the run ends. It returns the earlier attempts too.
func (c *caller) persist(
	request proto.Message,
) (response proto.Message, last history.Outcome, retried []history.Outcome) {
	for {
		if response, last = c.call(c.pick(last.Gateway), request, patience()); last.Known() {
			return response, last, retried
		}
		retried = append(retried, last)
		if last.Code == connect.CodeUnauthenticated || last.Code == connect.CodePermissionDenied {
			c.abandon(fmt.Errorf("%s refuses the admin key: %s", last.Gateway, last.Message))
		}
		if !clock.Sleep(c.ctx, retryPause) {
			return nil, last, retried
		}
	}
}

// must makes a call that is no part of the company's record. It abandons the run, and returns nil, if that fails.
func (c *caller) must(request proto.Message) proto.Message {
	response, outcome, _ := c.persist(request)
	if response == nil {
		c.abandon(refusalOf(request, outcome))
	}
	return response
}

func refusalOf(request proto.Message, outcome history.Outcome) error {
	return fmt.Errorf("%s answered %s with %v: %s", outcome.Gateway, callName(request), outcome.Code, outcome.Message)
}

// patience is mostly short, which leaves writes with unknown outcomes, and
// sometimes outlasts a pause, which gets answers from a gateway that just woke.
func patience() time.Duration {
	if rand.IntN(4) == 0 {
		return 40 * time.Second
	}
	return 2 * time.Second
}

func (c *caller) start(request proto.Message) *history.Event {
	// Deterministic, so that equal requests are recorded as equal bytes.
	body, err := proto.MarshalOptions{Deterministic: true}.Marshal(request)
	if err != nil {
		c.abandon(err)
	}
	e := c.recorder.Start(history.Kind(callName(request)))
	e.Request, e.Restored = body, c.restored.Load()
	return e
}

// once makes a single attempt at a query, not at the gateway named.
func (c *caller) once(e *history.Event, request proto.Message, not string, presented []*reply) *reply {
	response, outcome := c.call(c.pick(not), request, patience())
	e.End, e.Outcome = history.Now(), outcome
	return c.finish(e, response, presented)
}

// untilKnown repeats a write, at one gateway after another, until its outcome is known.
func (c *caller) untilKnown(e *history.Event, request proto.Message, presented ...*reply) *reply {
	var response proto.Message
	response, e.Outcome, e.Retried = c.persist(request)
	e.End = history.Now()
	if !e.Known() {
		return &reply{Outcome: e.Outcome} // e stays open, so nothing after it is judged
	}
	return c.finish(e, response, presented)
}

func (c *caller) finish(e *history.Event, response proto.Message, presented []*reply) *reply {
	r := &reply{Outcome: e.Outcome, response: response, end: e.End, decoded: make(chan struct{})}
	switch resp := response.(type) {
	case interface{ GetToken() string }:
		r.token = resp.GetToken()
	case interface{ GetSnapshot() string }:
		r.token = resp.GetSnapshot()
	}
	c.pending.Go(func() {
		if response != nil {
			e.Response, _ = proto.Marshal(response) // it has just been unmarshalled
		}
		if r.token != "" {
			r.point = c.decode(e.Kind, r.token)
		}
		e.Point = r.point
		close(r.decoded)
		for _, earlier := range presented {
			<-earlier.decoded
			e.Presented = append(e.Presented, earlier.point)
		}
		if c.ctx.Err() == nil {
			c.recorder.Add(e)
		}
	})
	return r
}

func (c *caller) decode(kind history.Kind, token string) history.Point {
	for {
		response, outcome := c.call(c.pick(""), &picketv1.DecodeTokenRequest{Token: token}, time.Second)
		if resp, ok := response.(*picketv1.DecodeTokenResponse); ok {
			switch {
			case kind == history.Permissions || kind == history.List:
				return history.Point{Permissions: resp.GetPermissionRevision()}
			case kind.IsWrite():
				return history.Point{Versions: resp.GetVersionRevision()}
			}
			return history.Point{Permissions: resp.GetPermissionRevision(), Versions: resp.GetVersionRevision(), Time: history.Time(resp.GetTime().AsTime().UnixNano())}
		}
		if outcome.Known() {
			c.abandon(fmt.Errorf("%s does not know the cluster's own token %q: %s", outcome.Gateway, token, outcome.Message))
		}
		if !clock.Sleep(c.ctx, retryPause) {
			return history.Point{}
		}
	}
}
