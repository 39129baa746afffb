package fanout

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/wire"
)

// NoFloor is below every score.
const NoFloor = -2

// maxAsk bounds the candidates asked of one shard.
const maxAsk = 4000

// A Candidate is a chunk that a shard proposes. It proves nothing until it is rechecked.
type Candidate struct {
	*wire.Candidate
	// Opened is set once the text is fetched and its seal checked.
	Opened *content.Passage
	// Size is about how many bytes Opened holds.
	Size int

	source  *source
	dropped bool
}

// Key names the candidate's content.
func (c *Candidate) Key() content.Key { return content.Key{Doc: c.Document, ID: c.Content} }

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
	x.gather(ctx, x.pacer, calls)
	for i := range calls {
		s.sources[i].err = calls[i].err
	}
	return s
}

func (s *Search) request(skip *wire.ShardSearchRequest, ask, passages int, floor float32) []byte {
	q := s.query
	body, _ := (&wire.ShardSearchRequest{ // encoding fails only on a short buffer
		Vector: q.Vector, Principals: q.Principals, Level: q.Level, Time: q.Time, Filter: q.Filter,
		Limit: uint32(ask), Passages: uint32(passages), Floor: floor,
		Skip: skip.Skip, SkipChunks: skip.SkipChunks, ClosedFolders: skip.ClosedFolders, Expected: skip.Expected,
	}).MarshalVT()
	return body
}

var errBehind = errors.New("the replica is behind")

func (s *Search) call(from *source, body []byte, ask int, floor float32) call {
	return call{shard: from.shard, method: wire.MethodSearch, body: body, need: s.need, accept: func(resp []byte) error {
		var reply wire.ShardSearchResponse
		if err := reply.UnmarshalVT(resp); err != nil {
			return err
		}
		if reply.Progress == nil || !pairOf(reply.Progress).Covers(s.need) {
			return errBehind
		}
		from.progress, from.asked, from.ceiling = reply.Progress, ask, floor
		from.candidates = make([]Candidate, len(reply.Candidates))
		for i, c := range reply.Candidates {
			from.candidates[i] = Candidate{Candidate: c, source: from}
		}
		if n := len(reply.Candidates); n >= ask {
			from.ceiling = reply.Candidates[n-1].Score
		}
		if int32(countCovered(reply.Progress.Covers)) < from.shard.mostCovered() {
			return errShort
		}
		return nil
	}}
}

// Candidates yields all that have not been dropped, best first, and no chunk twice.
func (s *Search) Candidates() iter.Seq[*Candidate] {
	all := make([]*Candidate, 0, 8*len(s.sources))
	for i := range s.sources {
		for j := range s.sources[i].candidates {
			if c := &s.sources[i].candidates[j]; !c.dropped {
				all = append(all, c)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b *Candidate) int { return cmp.Compare(b.Score, a.Score) })
	type chunk struct {
		content.Key
		position uint32
	}
	return func(yield func(*Candidate) bool) {
		seen := make(map[chunk]bool, s.query.Limit) // two shards hold a partition while it moves
		for _, c := range all {
			if id := (chunk{c.Key(), c.Chunk}); !seen[id] {
				if seen[id] = true; !yield(c) {
					return
				}
			}
		}
	}
}

// DropChunk sets a candidate aside, and has its shard skip the chunk from now on.
func (c *Candidate) DropChunk() {
	c.dropped = true
	c.source.skip.SkipChunks = append(c.source.skip.SkipChunks, c.ref())
}

// DropDocument is DropChunk for every chunk of the candidate's content.
func (c *Candidate) DropDocument() {
	c.dropped = true
	c.source.skip.Skip = appendNew(c.source.skip.Skip, c.Content)
}

// CloseFolder tells the candidate's shard that a folder no longer admits the user.
func (c *Candidate) CloseFolder(hash uint64) {
	c.source.skip.ClosedFolders = appendNew(c.source.skip.ClosedFolders, hash)
}

func appendNew(set []uint64, n uint64) []uint64 {
	if slices.Contains(set, n) {
		return set
	}
	return append(set, n)
}

func (c *Candidate) ref() *wire.ChunkRef {
	return &wire.ChunkRef{Document: c.Document, Content: c.Content, Chunk: c.Chunk}
}

// TopUp goes back to the shards that may hold a chunk above the floor, and reports whether there were any.
func (s *Search) TopUp(ctx context.Context, floor float32) bool {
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
	s.index.gather(ctx, nil, calls)
	for i, from := range asked {
		from.err = calls[i].err
	}
	return true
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
