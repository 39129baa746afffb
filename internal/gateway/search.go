package gateway

import (
	"context"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/search"
	"larkmoor.example/picket/internal/refusal"
)

// Search implements picketv1connect.SearchServiceHandler.
func (g *gateway) Search(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	return g.searches.Search(ctx, req)
}

func (g *gateway) newSearches() *search.Service {
	return search.New(search.Config{
		Host: searchHost{g}, Index: g.index, Tokens: g.tokens,
		Space: g.Space, Embed: g.queryEmbedder(), Clock: g.Clock, Metrics: g.Metrics, CheckValues: g.checkValues,
	})
}

// searchHost implements search.Host.
type searchHost struct{ *gateway }

func (h searchHost) Presented(tokens []string) (token.Token, error) { return h.presented(tokens) }

func (h searchHost) Layout(ctx context.Context) (*fanout.Layout, error) { return h.currentLayout(ctx) }

// Admit blames no overload for a queue whose searches are waiting for a store, since clients would try no other gateway.
func (h searchHost) Admit(ctx context.Context, user string, chunks int) (fanout.Caller, error) {
	began := time.Now()
	err := h.lanes.beginSearch(ctx, user, 1+(chunks-1)/resultsPerCost)
	if refusal.ReasonOf(err) == refusal.Overload && time.Since(began) >= readTimeout {
		if _, unfenced := h.BeginFence()(ctx, token.Token{}); unfenced != nil {
			err = unfenced
		}
	}
	return indexCaller(ctx), err
}

func (searchHost) Charge(ctx context.Context, bytes int) error { return charge(ctx, bytes) }

func (h searchHost) BeginFence() search.Fence { return h.beginFence().bound }

func (h searchHost) AtSnapshot(ctx context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error {
	return h.atSnapshot(ctx, bound, user, read)
}

func (h searchHost) AwaitMirror(ctx context.Context, pair token.Pair) {
	if m, err := h.follower.Mirror(); err == nil {
		_ = m.Wait(ctx, func(p mirror.Progress) bool { return p.Closed.Covers(pair) }) // the caller goes on either way
	}
}

// indexCaller tells fanout who is asking. A request that is only waiting for a silent shard gives up its place in the
// lane. It doesn't ask for the place back, since all that waited would ask at the same moment, and be refused.
func indexCaller(ctx context.Context) fanout.Caller {
	caller := fanout.Caller{Name: credential.Of(ctx).Name}
	if ticket := ticketOf(ctx); ticket != nil {
		caller.OnWait = ticket.End
	}
	return caller
}
