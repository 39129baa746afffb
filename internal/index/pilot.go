package index

import (
	"math"
	"time"

	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/keyword"
)

// pilotTime is how long a pilot's search may work. No other shard is asked until it ends, so without a bound the
// costliest queries would take twice as long. What it has found by then still gives the gateway a floor, but a low
// one, which every other shard pays for. One that takes longer is also striped across replicas. journal/stripes-across-replicas.md has the figures.
const pilotTime = 6 * time.Millisecond

// costlyYields is about the work of pilotTime on an idle host, and no pilot stops sooner. One that a busy host has held up must
// neither give a low floor nor triple its calls. A search yields after each stretch of its work, however long that took.
const costlyYields = 16

// sample draws a request's samples. If they settle the weights of its pilot's query, it makes that search too.
// The gateway weighs the query for itself, and keeps the hits only if it comes to the same.
func (w *worker) sample(s *shard.Shard, req *wire.ShardSearchRequest, f *findings) {
	f.set(shard.Found{}, 0) // it may have run before, on a view that has been replaced
	f.samples, f.pilotQuery = s.Sample(req, w.turn), nil
	pilot := req.Pilot
	query := keyword.DecodeUnweighed(pilot.GetKeywords().GetQuery())
	if query == nil || len(query.Sampled()) != len(req.SampleTerms) {
		return
	}
	samples := summarize(f.samples)
	if !keyword.Suffices(samples) {
		return
	}
	f.pilotQuery = query.Encode(query.Weigh(samples))
	defer func(unweighed []byte) { pilot.Keywords.Query = unweighed }(pilot.Keywords.Query)
	pilot.Keywords.Query = f.pilotQuery
	pilot.Principals, pilot.Level, pilot.Time = req.Principals, req.Level, req.Time
	w.searchAsPilot(s, pilot, f)
}

// searchAsPilot leaves a search unfinished after pilotTime and costlyYields.
func (w *worker) searchAsPilot(s *shard.Shard, req *wire.ShardSearchRequest, f *findings) {
	turn := &timedTurn{turn: w.turn, until: w.turn.worked() + pilotTime}
	found := s.Find(req, turn)
	if f.set(found, req.Passages); turn.expired {
		f.wantsStripes = found.MayStripe
		f.withText, f.nearestHasText, f.ceiling = nil, false, math.MaxFloat32
	}
}

// summarize returns the samples that a gateway makes of the lists, if it has no others and drops none of their chunks.
func summarize(lists *wire.Samples) []keyword.Sample {
	samples := keyword.NewSamples(len(lists.ListEnds))
	for term := range samples {
		sample, list := &samples[term], lists.Of(term)
		for _, at := range list[:min(len(list), sample.Full)] {
			sample.Add(keyword.LotOf(lists.Document(at), lists.Chunks[at]), keyword.Length(lists.Lengths[at]))
		}
	}
	return samples
}

// A timedTurn stops its search once the call has worked for so long.
type timedTurn struct {
	*turn
	until   time.Duration
	expired bool
	// yields counts those before it expired.
	yields int
}

func (t *timedTurn) Yield() bool {
	t.expired = t.expired || t.yields >= costlyYields && t.worked() > t.until
	if t.expired {
		return false
	}
	t.yields++
	return t.turn.Yield()
}

// worked returns the time of the call's turns so far.
func (t *turn) worked() time.Duration { return t.call.worked + time.Since(t.began) }
