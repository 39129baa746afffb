package load

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/chaos/history"
	"larkmoor.example/picket/internal/clock"
)

const (
	// A gateway with this many calls open is passed over, so that a paused one
	// keeps some calls for when it wakes, and not all of them.
	crowded    = 48
	retryPause = 100 * time.Millisecond
)

// gateway is a plain client of one gateway. It never retries or fails over, so
// the record shows every attempt.
type gateway struct {
	name        string
	open        atomic.Int64
	permissions picketv1connect.PermissionServiceClient
	documents   picketv1connect.DocumentServiceClient
	search      picketv1connect.SearchServiceClient
	tokens      picketv1connect.TokenServiceClient
}

func newGateway(name, url, key string, trust *tls.Config) *gateway {
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: 4 * crowded, IdleConnTimeout: 10 * time.Second, DisableCompression: true}}
	options := connect.WithClientOptions(
		connect.WithAcceptCompression("gzip", nil, nil),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
			return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
				req.Header().Set("Authorization", "Bearer "+key)
				return next(ctx, req)
			}
		})))
	return &gateway{
		name:        name,
		permissions: picketv1connect.NewPermissionServiceClient(client, url, options),
		documents:   picketv1connect.NewDocumentServiceClient(client, url, options),
		search:      picketv1connect.NewSearchServiceClient(client, url, options),
		tokens:      picketv1connect.NewTokenServiceClient(client, url, options),
	}
}

// call makes one attempt.
func (g *gateway) call(ctx context.Context, request proto.Message, timeout time.Duration) (response proto.Message, outcome history.Outcome) {
	g.open.Add(1)
	defer g.open.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var err error
	switch req := request.(type) {
	case *picketv1.WritePermissionsRequest:
		response, err = g.permissions.WritePermissions(ctx, req)
	case *picketv1.PutDocumentsRequest:
		response, err = g.documents.PutDocuments(ctx, req)
	case *picketv1.RetractDocumentsRequest:
		response, err = g.documents.RetractDocuments(ctx, req)
	case *picketv1.SetExpiryRequest:
		response, err = g.documents.SetExpiry(ctx, req)
	case *picketv1.SearchRequest:
		response, err = g.search.Search(ctx, req)
	case *picketv1.GetDocumentRequest:
		response, err = g.search.GetDocument(ctx, req)
	case *picketv1.DecodeTokenRequest:
		response, err = g.tokens.DecodeToken(ctx, req)
	}
	outcome.Gateway = g.name
	if err == nil {
		return response, outcome
	}
	if refused, ok := errors.AsType[*connect.Error](err); ok && connect.IsWireError(err) {
		outcome.Code, outcome.Reason, outcome.Message = refused.Code(), refused.Meta().Get("Picket-Reason"), refused.Message()
	} else {
		outcome.Code, outcome.Reason, outcome.Message = connect.CodeUnavailable, history.NoAnswer, err.Error()
	}
	return nil, outcome
}

func kindOf(request proto.Message) history.Kind {
	switch request.(type) {
	case *picketv1.WritePermissionsRequest:
		return history.Permissions
	case *picketv1.PutDocumentsRequest:
		return history.Put
	case *picketv1.RetractDocumentsRequest:
		return history.Retract
	case *picketv1.SetExpiryRequest:
		return history.SetExpiry
	case *picketv1.SearchRequest:
		return history.Search
	}
	return history.Get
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
	gateways []*gateway
	recorder *history.Recorder
	pending  sync.WaitGroup // calls that are not in the record yet
}

// pick chooses a gateway, if possible not the one named.
func (c *caller) pick(not string) *gateway {
	first := rand.IntN(len(c.gateways))
	for i := range c.gateways {
		if g := c.gateways[(first+i)%len(c.gateways)]; g.name != not && g.open.Load() < crowded {
			return g
		}
	}
	return c.gateways[first]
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
	e := c.recorder.Start(kindOf(request))
	e.Request = body
	return e
}

// once makes a single attempt at a query, not at the gateway named.
func (c *caller) once(e *history.Event, request proto.Message, not string, presented []*reply) *reply {
	response, outcome := c.pick(not).call(c.ctx, request, patience())
	e.End, e.Outcome = history.Now(), outcome
	return c.finish(e, response, presented)
}

// untilKnown repeats a write, at one gateway after another, until its outcome is known.
func (c *caller) untilKnown(e *history.Event, request proto.Message) *reply {
	for {
		response, outcome := c.pick(e.Gateway).call(c.ctx, request, patience())
		e.End, e.Outcome = history.Now(), outcome
		if outcome.Known() {
			return c.finish(e, response, nil)
		}
		e.Retried = append(e.Retried, outcome)
		if outcome.Code == connect.CodeUnauthenticated || outcome.Code == connect.CodePermissionDenied {
			c.abandon(fmt.Errorf("%s refuses the admin key: %s", outcome.Gateway, outcome.Message))
		}
		if !clock.Sleep(c.ctx, retryPause) {
			return &reply{Outcome: outcome} // e stays open, so nothing after it is judged
		}
	}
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
		response, outcome := c.pick("").call(c.ctx, &picketv1.DecodeTokenRequest{Token: token}, time.Second)
		if resp, ok := response.(*picketv1.DecodeTokenResponse); ok {
			switch {
			case kind == history.Permissions:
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
