package fanout

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"larkmoor.example/picket/internal/schema/wire"
)

// A search by words whose pilot ran out of time is a costly one. Each of a shard's replicas then searches a stripe of its rows, all in
// the same round, and their replies are joined into the one that a single replica would have given. A shard whose replies
// don't fit together counts as one that may hold more, so TopUp searches it whole. See journal/stripes-across-replicas.md.

const (
	mostStripes = 3
	// stripeBurst is how many calls to each shard the budget for stripes may be behind.
	stripeBurst = 50
	// unlikeFor is how long a shard is not striped after its replicas were found to have different segments, as while one copies another's.
	unlikeFor = 10 * time.Second
)

// A striping is one shard's part in such a round.
type striping struct {
	whole   *source
	stripes []source
	// calls is the place of the first stripe's call in the round.
	calls int
}

// payForStripes is called once for each search, and reports whether it is to be striped. Where many are costly no replica is idle,
// and stripes only add calls. The budget is one for all shards, since a search gains only if all are striped.
func (s *Search) payForStripes() bool {
	b := &s.index.stripeBudget
	b.earn()
	return s.isCostly && b.spendOn(mostStripes-1, stripeBurst)
}

// stripesOf returns how many calls could divide the search of a shard.
func (s *Search) stripesOf(of *shard) int {
	if time.Now().UnixNano() < of.unlikeUntil.Load() {
		return 1
	}
	return min(mostStripes, bits.OnesCount64(of.sound(s.need)))
}

// appendStripes appends a call for each stripe. Any replica can search any of them, but each goes first to one that has no other.
func (s *Search) appendStripes(calls []call, p *striping, body []byte, floor float32) []call {
	var busy uint64
	p.calls = len(calls)
	for i := range p.stripes {
		p.stripes[i].shard = p.whole.shard
		own := slices.Concat(body, encode(&wire.ShardSearchRequest{Stripes: uint32(len(p.stripes)), Stripe: uint32(i)}))
		c := s.call(&p.stripes[i], own, s.share.asked, floor)
		c.pick = func(c *call) (int, []byte) {
			replica := c.shard.choose(c.via, c.tried|busy|^c.shard.sound(c.need), c.need)
			if replica < 0 {
				return c.shard.choose(c.via, c.tried, c.need), own
			}
			busy |= 1 << replica
			return replica, own
		}
		calls = append(calls, c)
	}
	return calls
}

// join gives the shard's source its reply, after the round.
func (s *Search) join(p striping, calls []call, floor float32) {
	for i := range p.stripes {
		if from := &p.stripes[i]; calls[p.calls+i].err == nil && from.striped == 0 { // it has searched all
			*p.whole = *from
			return
		}
	}
	for _, c := range calls[p.calls:][:len(p.stripes)] {
		if p.whole.err = c.err; c.err != nil {
			return
		}
	}
	first := &p.stripes[0]
	*p.whole = *first
	p.whole.ceiling = unbounded
	var all []*Candidate
	for i := range p.stripes {
		from := &p.stripes[i]
		for s.candidate(from, len(from.decoded)) != nil {
			continue
		}
		if from.err != nil || first.err != nil || !s.vouchesFor(from.progress, first.progress) {
			return
		}
		if from.striped != first.striped {
			from.shard.unlikeUntil.Store(time.Now().Add(unlikeFor).UnixNano())
			return
		}
		all = append(all, from.decoded...)
	}
	p.takeAll(all, floor)
}

// takeAll makes one reply of those of all the stripes, given their candidates.
func (p striping) takeAll(all []*Candidate, floor float32) {
	whole := p.whole
	for _, from := range p.stripes[1:] {
		widen(whole.progress, from.progress)
		whole.outdatedPostings = whole.outdatedPostings || from.outdatedPostings
		whole.charged = append(whole.charged, from.charged...)
		if from.nearest != nil && (whole.nearest == nil || compareNearness(from.nearest, whole.nearest) < 0) {
			whole.nearest = from.nearest
		}
	}
	slices.SortStableFunc(all, func(a, b *Candidate) int { return cmp.Or(cmp.Compare(b.Score, a.Score), compareNames(a, b)) })
	all = joinCandidates(all, whole)
	whole.decoded, whole.unread = all[:min(len(all), whole.asked)], fields{}
	if whole.count = len(whole.decoded); whole.count > 0 {
		whole.last = whole.decoded[whole.count-1].Score
	}
	whole.ceiling = whole.bound(whole.asked, floor)
}
