package fanout

import (
	"context"
	"time"

	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// A Sampling gathers the samples from which a query's terms are weighed. Package keyword says why they are needed.
// The gateway calls Draw and TopUp in turn, until the samples are settled.
//
// It asks only the shards that have the query's slice, which is usually one. It asks them all if the user sees too
// little of that.
type Sampling struct {
	index  *Index
	layout *Layout
	query  *wire.ShardSearchRequest
	need   token.Pair

	ofSlice, ofAll *sampler
	// widened says that the last draw needed more than the slice.
	widened bool
	// pilot is the first reply of the slice's only shard, until Search has used it.
	pilot     source
	pilotTook time.Duration
}

// Sample asks for the samples of query.SampleTerms in a slice. If query.Pilot is set, it is the search that they are for,
// with the limit of the whole answer, and Search goes on with it.
func (x *Index) Sample(
	ctx context.Context, l *Layout, query *wire.ShardSearchRequest, slice keyword.Slice, need token.Pair,
) *Sampling {
	s := &Sampling{index: x, layout: l, query: query, need: need}
	s.ofSlice = s.newSampler(ctx, slice)
	if query.Pilot == nil || len(l.bySlice[slice]) > 1 { // no one shard could tell the weights
		s.ofSlice.topUp(ctx, nil)
		return s
	}
	began := time.Now()
	s.ofSlice.topUp(ctx, x.pilotRequest(ctx, l, query.Pilot))
	s.pilot, s.pilotTook = s.ofSlice.search.sources[0], time.Since(began)
	return s
}

// A Rechecker says which sampled chunks the user may see.
type Rechecker interface {
	// Warm is told of the documents that Recheck is about to be asked of.
	Warm(n int, doc func(i int) string)
	// Recheck must drop the candidate if the user may not see it. It has no score, and lasts only for the call.
	Recheck(*Candidate)
}

// Draw returns each term's sample, and whether no shard that answers could change any. With a nil Rechecker it takes
// the shards' word.
func (s *Sampling) Draw(recheck Rechecker) (samples []keyword.Sample, settled bool) {
	samples, settled = s.ofSlice.draw(recheck)
	switch s.widened = settled && !keyword.Suffices(samples); {
	case !s.widened:
		return samples, settled
	case s.ofAll == nil:
		return nil, false
	}
	return s.ofAll.draw(recheck)
}

// TellWithheld is as in Search. It goes before a Draw at the same snapshot.
func (s *Sampling) TellWithheld(snap *gate.Snapshot) {
	s.ofSlice.search.TellWithheld(snap)
	if s.ofAll != nil {
		s.ofAll.search.TellWithheld(snap)
	}
}

// TopUp asks for what the last draw lacked.
func (s *Sampling) TopUp(ctx context.Context) {
	if !s.widened {
		s.ofSlice.topUp(ctx, nil)
		return
	}
	if s.ofAll == nil {
		s.ofAll = s.newSampler(ctx, keyword.Everything)
	}
	s.ofAll.topUp(ctx, nil)
}

func (s *Sampling) usesAll() bool { return s.widened && s.ofAll != nil }

// Complete reports whether the last draw was from every partition that it needed.
func (s *Sampling) Complete() bool {
	return s.ofSlice.complete() && (!s.usesAll() || s.ofAll.complete())
}

// Overloaded returns a shard's refusal, if one shed the request.
func (s *Sampling) Overloaded() error {
	if err := s.ofSlice.search.Overloaded(); err != nil || !s.usesAll() {
		return err
	}
	return s.ofAll.search.Overloaded()
}
