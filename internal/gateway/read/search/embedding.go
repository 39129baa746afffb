package search

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// embeds reports whether the cluster can give text a vector.
func (s *Service) embeds() bool { return s.Space.IsHashed() || s.Embed != nil }

// mayGoByWords reports whether a request has left the mode to the cluster, and takes partial answers.
func mayGoByWords(req *picketv1.SearchRequest) bool {
	return req.Mode == picketv1.SearchMode_SEARCH_MODE_UNSPECIFIED && !req.RequireComplete
}

// embedForHybrid gives a hybrid query its vector. If the endpoint gives none, or too many wait for it, the query may go on by words.
func (s *Service) embedForHybrid(ctx context.Context, req *picketv1.SearchRequest, q *query, text string) (err error) {
	if q.tally != nil && !protocol.InForce(wire.RulesProtocol) { // the last release's audit takes an uncounted result for a fault
		q.mode = picketv1.SearchMode_SEARCH_MODE_KEYWORD
		if len(req.Vector) > 0 || req.Mode == picketv1.SearchMode_SEARCH_MODE_HYBRID {
			return refusal.Invalid("until picket upgrade finalize, count and facets are only for words and filters: leave out vector and mode")
		}
		return nil
	}
	q.vector, err = s.queryVector(ctx, req, text)
	reason := refusal.ReasonOf(err)
	if (reason == refusal.EmbeddingFailed || reason == refusal.Overload) && mayGoByWords(req) && ctx.Err() == nil {
		q.mode, q.unembedded = picketv1.SearchMode_SEARCH_MODE_KEYWORD, err
		return nil
	}
	return err
}

// queryVector returns the unit vector of a valid request: its own, or else the embedding of a text. It returns nil
// if the request has none and the cluster has no embedder. Call it before the search takes its place and its fence,
// since an endpoint may be slow.
func (s *Service) queryVector(ctx context.Context, req *picketv1.SearchRequest, text string) (_ []float32, err error) {
	vector := req.Vector
	switch {
	case len(vector) > 0:
	case s.Space.IsHashed():
		hashed, _ := embed.Hashed{}.Embed(text) // the text is not empty
		return hashed[:], nil
	case s.Embed == nil:
		return nil, nil
	default:
		// No text is sent out for a request that will be refused for its tokens.
		if _, err := s.Gate.Begin(ctx, req.User, req.AtLeast); err != nil {
			return nil, err
		}
		if vector, err = s.Embed(ctx, text, mayGoByWords(req)); err != nil {
			return nil, err
		}
	}
	unit := make([]float32, s.Space.Dimensions)
	if err := content.Normalize(unit, vector); err != nil {
		return nil, refusal.Invalid("%v", err)
	}
	return unit, nil
}
