package read

import (
	"context"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/read/search"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/schema/keys"
)

// Search implements picketv1connect.SearchServiceHandler.
func (svc *Service) Search(ctx context.Context, req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	return svc.searches.Search(ctx, req)
}

func (svc *Service) newSearches() *search.Service {
	return search.New(search.Config{
		Host: searchHost{svc, keys.MinSimilarityKey(svc.Space.String())}, Gate: svc.Gate, Index: svc.Index, Tokens: svc.Tokens,
		Space: svc.Space, Embed: svc.queryEmbedder(), Clock: svc.Clock, Metrics: svc.Metrics,
	})
}

// searchHost implements search.Host.
type searchHost struct {
	*Service
	minSimilarityKey []byte
}

func (h searchHost) Layout(ctx context.Context) (*fanout.Layout, error) { return h.CurrentLayout(ctx) }

func (h searchHost) Synonyms() []byte {
	record, _ := h.Mirrored(token.Permissions, keys.SynonymsKey, token.Point{})
	return record
}

func (h searchHost) MinSimilarity() float32 {
	record, _ := h.Mirrored(token.Permissions, h.minSimilarityKey, token.Point{})
	return keys.ParseMinSimilarity(record)
}

// Admit blames no overload for a queue whose searches are waiting for a store, since clients would try no other gateway.
func (h searchHost) Admit(ctx context.Context, user string, chunks int) (fanout.Caller, error) {
	began := time.Now()
	err := h.Lanes.BeginSearch(ctx, user, 1+(chunks-1)/lanes.ResultsPerCost)
	if refusal.ReasonOf(err) == refusal.Overload && time.Since(began) >= lanes.ReadTimeout {
		if _, unfenced := h.Gate.Fence(ctx); unfenced != nil {
			err = unfenced
		}
	}
	return view.IndexCaller(ctx), err
}

func (searchHost) StandAside(ctx context.Context) { lanes.TicketOf(ctx).End() }

func (searchHost) Charge(ctx context.Context, bytes int) error { return lanes.Charge(ctx, bytes) }

// queryEmbedder returns nil if the cluster has no endpoint.
func (svc *Service) queryEmbedder() func(context.Context, string, bool) ([]float32, error) {
	if svc.Endpoint == nil {
		return nil
	}
	return func(ctx context.Context, text string, isOptional bool) ([]float32, error) {
		embed := svc.Endpoint.QueryVector
		if isOptional {
			embed = svc.Endpoint.OptionalQueryVector
		}
		return view.CallEndpoint(ctx, svc.Lanes.QueryEmbeddings, embed, text)
	}
}
