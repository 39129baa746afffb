package fanout

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A search by vector that sees much of a large shard is shared among the shard's replicas. Each has its own random
// cells, so several short searches find as much as one long one (nearest.Copies).
//
// The gateway doesn't know what a search will cost, and remembers nothing about users. It says how many replicas it
// could ask. If the one that it asks does only a share, its reply says of how many. A second round asks the others,
// for just the chunks that beat what all the shards have found so far. Until enough different replicas have answered,
// the shard counts as one that may hold more, so that TopUp searches it in full, or the answer is partial.

// unbounded is the ceiling of a shard of which only a share has been searched.
var unbounded = float32(math.Inf(1))

var errPoorer = errors.New("the replica has less than the one that searched first")

// mostCopies returns how many replicas of each shard could share the search. The slowest shard sets its pace, so that
// is what the shard with the fewest has.
func (s *Search) mostCopies() uint32 {
	if s.query.Keywords != nil || len(s.query.SampleTerms) > 0 {
		return 0
	}
	most := 0
	for i := range s.sources {
		if n := bits.OnesCount64(s.sources[i].shard.sound(s.need)); n > 0 && (most == 0 || n < most) {
			most = n
		}
	}
	return uint32(most)
}

// askOtherCopies follows the first round, which sent req, and completes the shards that answered with a share.
func (s *Search) askOtherCopies(ctx context.Context, req *wire.ShardSearchRequest) {
	if !slices.ContainsFunc(s.sources, func(from source) bool { return from.copies > 1 }) {
		return
	}
	s.index.SharedSearches.Add(1)
	if best := s.Rank().Take(int(s.query.Limit)); len(best) == int(s.query.Limit) {
		req.Floor = best[len(best)-1].Score
	}
	var calls []call
	var shared []*sharing
	for i := range s.sources {
		if from := &s.sources[i]; from.copies > 1 && from.err == nil {
			sh := s.newSharing(from, req)
			for range min(from.copies, len(from.shard.replicas)) - 1 {
				calls = append(calls, sh.call())
			}
			shared = append(shared, sh)
		}
	}
	s.index.gather(ctx, s.caller, calls)
	for _, sh := range shared {
		sh.finish()
	}
}

// A sharing is the second round at one shard.
type sharing struct {
	search *Search
	first  *source
	floor  float32
	// share and whole are the requests for a share, and for a search that needs no other.
	share, whole []byte
	// These are sets of replicas: those that have been asked for a share, and those whose shares have come.
	asked, heard uint64
	heardWhole   bool
	others       []*source
}

func (s *Search) newSharing(first *source, req *wire.ShardSearchRequest) *sharing {
	sh := &sharing{search: s, first: first, floor: req.Floor, asked: 1 << first.replica, heard: 1 << first.replica}
	req.MostCopies, req.KnownCovers = 0, keys.HashBytes(first.progress.Covers)
	sh.whole = s.encode(req)
	sh.share = slices.Concat(sh.whole, encode(&wire.ShardSearchRequest{Copies: uint32(first.copies)}))
	return sh
}

func (sh *sharing) call() call {
	s := sh.search
	return call{
		shard: sh.first.shard, via: s.via, method: wire.MethodSearch, need: s.need, urgent: true,
		pick: sh.pick, accept: sh.accept,
	}
}

// pick gives a share to a sound replica that has had none, so that a hedge or a retry is one more copy. If there is
// none, it has any replica search in full.
func (sh *sharing) pick(c *call) (replica int, body []byte) {
	if i := c.shard.choose(c.via, c.tried|sh.asked|^c.shard.sound(c.need), c.need); i >= 0 {
		sh.asked |= 1 << i
		return i, sh.share
	}
	return c.shard.choose(c.via, c.tried, c.need), sh.whole
}

func (sh *sharing) accept(replica int, resp []byte) error {
	s, first := sh.search, sh.first
	r, err := s.readReply(resp, first.progress.Covers)
	switch {
	case err != nil:
		return err
	case !s.vouchesFor(r.progress, first.progress):
		return errPoorer
	case r.copies <= 1:
		sh.heardWhole = true
	case r.copies == first.copies:
		sh.heard |= 1 << replica
	default:
		return errMalformed
	}
	sh.others = append(sh.others, &source{reply: r})
	return nil
}

// vouchesFor reports whether a replica has searched all that the answer will claim on the first one's word.
func (s *Search) vouchesFor(other, first *wire.Progress) bool {
	var own coverage
	own.add(other.Covers)
	both, due := own, s.due
	both.add(first.Covers)
	return both == own && (pairOf(other).Covers(due) || !pairOf(first).Covers(due)) &&
		other.PermissionsHistory == first.PermissionsHistory && other.VersionsHistory == first.VersionsHistory
}

// finish makes one reply of them all, in place of the first, if they are enough.
func (sh *sharing) finish() {
	s, first := sh.search, sh.first
	if !sh.heardWhole && bits.OnesCount64(sh.heard) < first.copies {
		return
	}
	var all []*Candidate
	ceiling := sh.floor
	for _, from := range append([]*source{first}, sh.others...) {
		for s.candidate(from, len(from.decoded)) != nil {
			continue
		}
		if from.err != nil {
			return
		}
		if from != first { // an engine may raise a score to the floor, which may be the score of a chunk that fails the recheck
			from.decoded = slices.DeleteFunc(from.decoded, func(c *Candidate) bool { return c.Score <= sh.floor })
		}
		all, ceiling = append(all, from.decoded...), max(ceiling, from.bound(first.asked, sh.floor))
		widen(first.progress, from.progress)
	}
	first.decoded, first.ceiling = joinCandidates(all, first), ceiling
	first.count = len(first.decoded)
}

// widen makes a reply's progress stand for another's too: it has what both have, and may reflect what either may.
func widen(p, other *wire.Progress) {
	p.PermissionsBegun = max(p.PermissionsBegun, p.Permissions, other.PermissionsBegun, other.Permissions)
	p.VersionsBegun = max(p.VersionsBegun, p.Versions, other.VersionsBegun, other.Versions)
	p.VersionsLacked = max(p.VersionsLacked, other.VersionsLacked)
	p.Permissions, p.Versions = min(p.Permissions, other.Permissions), min(p.Versions, other.Versions)
}

// joinCandidates makes a source's own list of several replies' candidates: best first, with each chunk once, and
// with one document for each content, since only the first of a content's passages in a reply brings its label.
func joinCandidates(all []*Candidate, to *source) (joined []*Candidate) {
	slices.SortStableFunc(all, func(a, b *Candidate) int { return cmp.Compare(b.Score, a.Score) })
	documents, chunks := map[uint64]*document{}, map[[2]uint64]*Candidate{}
	for _, c := range all {
		chunk := [2]uint64{c.ID, uint64(c.Chunk)}
		if kept := chunks[chunk]; kept != nil {
			if len(c.passage) > len(kept.passage) {
				kept.passage = c.passage
			}
			continue
		}
		if same := documents[c.ID]; same != nil && same.Key == c.Key {
			c.document = same
		}
		c.source = to
		documents[c.ID], chunks[chunk], joined = c.document, c, append(joined, c)
	}
	return joined
}
