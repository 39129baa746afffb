package search

import (
	"cmp"
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

const defaultLimit = 10

// tallyWork is how many results cost a gateway about as much as the longest count does.
const tallyWork = 100

// A query is a valid search request.
type query struct {
	user string
	mode picketv1.SearchMode
	// It has a vector, keywords or both, unless it has an order.
	vector    []float32
	keywords  *keywords
	thesaurus thesaurus
	// unobeyed names the operators and phrases in the text of a search by a vector alone.
	unobeyed string
	// unembedded is why a search that would be hybrid is by words alone, or nil.
	unembedded error
	// askedSimilarity is the request's min_similarity, or 0.
	askedSimilarity float32
	limit           int
	selection
	// order is nil unless documents are sorted or browsed, and tally unless they are counted.
	order *metadata.Order
	tally *tally
	// sort is the order as the request named it.
	sort string
	// context is how many chunks each result brings from each side.
	context         uint32
	requireComplete bool
	// indexed is what a replica must have taken in to be heard.
	indexed token.Pair
}

func (s *Service) parse(ctx context.Context, req *picketv1.SearchRequest) (q query, err error) {
	if err := validate.Search(req); err != nil {
		return q, err
	}
	q = query{
		user: req.User, limit: cmp.Or(int(req.Limit), defaultLimit),
		context: req.Context, requireComplete: req.RequireComplete, askedSimilarity: req.MinSimilarity,
	}
	if q.selection, err = parseSelection(s.Tokens, req); err != nil {
		return q, err
	}
	if err = q.parseListing(req); err != nil {
		return q, err
	}
	if q.recency = recencyOf(req, s.Clock); q.order != nil {
		q.maxPerDocument = 1
	}
	if req.Text == "" && len(req.Vector) == 0 {
		return q, nil
	}
	if err = s.parseMode(ctx, req, &q); err == nil && q.order != nil {
		err = q.weighEvenly()
	}
	return q, err
}

// work counts the chunks that the search must read. A shard also passes over each result of the earlier pages, and
// each term that is weighed costs about as much as a result.
func (q *query) work() int {
	work := q.limit*(1+2*int(q.context)) + len(q.page.Contents)/4
	if q.keywords != nil {
		work += len(q.keywords.terms.Terms)
	}
	if q.tally != nil {
		work += tallyWork
	}
	return work
}

func (q *query) forShards(hints mirror.Hints, time int64) *wire.ShardSearchRequest {
	req := &wire.ShardSearchRequest{
		Vector: q.vector, Limit: uint32(q.limit), Principals: hints.Principals, Level: uint32(hints.Level), Time: time,
	}
	req.Selection = q.selection.forShards()
	if q.keywords != nil {
		req.Keywords = q.keywords.request
	}
	return req
}
