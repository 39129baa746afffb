package fanout

import (
	"context"
	"errors"
	"math"
	"slices"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

// NoFloor is below every score.
const NoFloor = -2

// maxAsk bounds the candidates asked of one shard.
const maxAsk = 4000

// A source is what one shard has said to one search.
type source struct {
	shard      *shard
	candidates []Candidate
	progress   *wire.Progress // nil unless it has answered
	err        error          // of its last call
	// ceiling bounds the scores of the chunks that it hasn't proposed.
	ceiling float32
	asked   int
	// skip holds the fields of a request that name what was dropped.
	skip wire.ShardSearchRequest
}

// A Search gathers the candidates of one query, over one or more rounds.
type Search struct {
	index   *Index
	query   *wire.ShardSearchRequest
	need    token.Pair
	sources []source
}

// Search asks each shard for its likely share of the query's limit. Only
// replicas that have reached need are heard.
func (x *Index) Search(ctx context.Context, l *Layout, query *wire.ShardSearchRequest, need token.Pair) *Search {
	s := &Search{index: x, query: query, need: need, sources: make([]source, len(l.shards))}
	mean := float64(query.Limit) / float64(len(l.shards))
	// The slack is more than chance would need, since one document's chunks are often near each other.
	ask := min(int(query.Limit)+1, int(mean+3*math.Sqrt(mean)+5))
	body := s.request(&wire.ShardSearchRequest{Expected: float32(mean)}, ask, int(mean+math.Sqrt(mean)+1), NoFloor)
	calls := make([]call, len(l.shards))
	for i, shard := range l.shards {
		s.sources[i] = source{shard: shard, ceiling: NoFloor}
		calls[i] = s.call(&s.sources[i], body, ask, NoFloor)
	}
	x.searching.Add(1)
	x.gather(ctx, x.pacer, calls)
	x.searching.Add(-1)
	for i := range calls {
		s.sources[i].err = calls[i].err
	}
	return s
}

func (s *Search) request(skip *wire.ShardSearchRequest, ask, passages int, floor float32) []byte {
	q := s.query
	body, _ := (&wire.ShardSearchRequest{ // encoding fails only on a short buffer
		Vector: q.Vector, Principals: q.Principals, Level: q.Level, Time: q.Time, Filter: q.Filter,
		Limit: uint32(ask), Passages: uint32(passages), Floor: floor, Brief: true,
		Skip: skip.Skip, SkipChunks: skip.SkipChunks, ClosedFolders: skip.ClosedFolders, Expected: skip.Expected,
	}).MarshalVT()
	return body
}

var errBehind = errors.New("the replica is behind")

func (s *Search) call(from *source, body []byte, ask int, floor float32) call {
	return call{shard: from.shard, method: wire.MethodSearch, body: body, need: s.need, accept: func(resp []byte) error {
		candidates, progress, err := parseReply(resp, from)
		if err != nil {
			return err
		}
		if progress == nil || !pairOf(progress).Covers(s.need) {
			return errBehind
		}
		from.candidates, from.progress, from.asked, from.ceiling = candidates, progress, ask, floor
		if n := len(candidates); n >= ask {
			from.ceiling = candidates[n-1].Score
		}
		if int32(countCovered(progress.Covers)) < from.shard.mostCovered() {
			return errShort
		}
		return nil
	}}
}

// TopUp goes back to the shards that may hold a chunk above the floor, and reports whether there were any.
// The same round fetches the text that the other shards' winners lack, which saves a third.
func (s *Search) TopUp(ctx context.Context, floor float32, winners []*Candidate) bool {
	var calls []call
	var asked []*source
	for i := range s.sources {
		if from := &s.sources[i]; from.err == nil && from.ceiling > floor {
			limit := int(s.query.Limit)
			ask := min(maxAsk, max(limit+1, 2*from.asked))
			if len(from.skip.Skip)+len(from.skip.SkipChunks) > 0 { // it is stale, so more will be dropped
				ask = min(maxAsk, 2*ask)
			}
			below := max(NoFloor, math.Nextafter32(floor, NoFloor))
			calls, asked = append(calls, s.call(from, s.request(&from.skip, ask, limit, below), ask, below)), append(asked, from)
		}
	}
	if len(calls) == 0 {
		return false
	}
	unsent := slices.DeleteFunc(slices.Clone(winners), func(c *Candidate) bool {
		return c.Opened || len(c.passage) > 0 || slices.Contains(asked, c.source)
	})
	calls = s.appendFetches(calls, unsent)
	s.again(ctx, calls)
	for i, from := range asked {
		from.err = calls[i].err
	}
	return true
}

// again makes a further round. It waits for a beat only if there are searches to share one with.
func (s *Search) again(ctx context.Context, calls []call) {
	if s.index.searching.Load() > 0 {
		s.index.gather(ctx, s.index.pacer, calls)
	} else {
		s.index.gather(ctx, nil, calls)
	}
}

// Complete reports whether every partition was searched, and no shard may hold more above the floor.
func (s *Search) Complete(floor float32) bool {
	var all coverage
	for i := range s.sources {
		if from := &s.sources[i]; from.progress != nil && from.ceiling <= floor {
			all.add(from.progress.Covers)
		}
	}
	return all.whole()
}

// Overloaded returns a shard's refusal, if one shed this search.
func (s *Search) Overloaded() error {
	for i := range s.sources {
		if err := s.sources[i].err; err != nil && refusal.ReasonOf(err) == refusal.Overload {
			return err
		}
	}
	return nil
}

// Reflects returns the newest revisions that any shard's answer reflects.
func (s *Search) Reflects() (revisions [2]uint64) {
	for i := range s.sources {
		p := s.sources[i].progress
		revisions = [2]uint64{max(revisions[0], p.GetPermissions()), max(revisions[1], p.GetVersions())}
	}
	return revisions
}
