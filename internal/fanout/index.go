// Package fanout is the gateway's side of the index: it chooses replicas,
// hedges, gathers candidates, and stages and fetches content. Nothing here
// decides what may be shown.
package fanout

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/token"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

const (
	// beatGap is the longest that a search waits for others to share its calls' writes.
	beatGap    = 2 * time.Millisecond
	probeEvery = 250 * time.Millisecond
	// A replica is stale if it lacks what another of its shard had this many probes ago.
	staleProbes = 2
)

// An Index is every shard, as one gateway sees it. It is safe for concurrent use.
type Index struct {
	// Hedges counts the calls that were sent again because the first was slow.
	Hedges atomic.Uint64

	cluster *cluster.Live
	dial    func(name string) *transport.Peer
	sealer  *content.Sealer
	budget  hedgeBudget
	pacer   *transport.Pacer

	mu     sync.Mutex
	shards map[int]*shard
}

// New returns an Index. dial must return a new connection each time. Call Run too.
func New(live *cluster.Live, dial func(name string) *transport.Peer, sealer *content.Sealer) *Index {
	return &Index{cluster: live, dial: dial, sealer: sealer, pacer: transport.NewPacer(beatGap), shards: map[int]*shard{}}
}

// shard returns a shard without replicas for a number that the configuration doesn't list yet.
func (x *Index) shard(number int) *shard {
	x.mu.Lock()
	defer x.mu.Unlock()
	s := x.shards[number]
	if s == nil || len(s.replicas) == 0 {
		s = &shard{number: number}
		for _, node := range x.cluster.Config().Shard(number) {
			s.replicas = append(s.replicas, &replica{quick: x.dial(node.Name), bulk: x.dial(node.Name)})
		}
		x.shards[number] = s
	}
	return s
}

// Run keeps track of which replicas answer and how fresh they are, until ctx ends.
func (x *Index) Run(ctx context.Context) {
	tick := time.NewTicker(probeEvery)
	defer tick.Stop()
	for n := 0; ; n++ {
		for _, number := range x.cluster.Config().Shards() {
			x.shard(number).probe(n%staleProbes == 0)
		}
		select {
		case <-tick.C:
		case <-ctx.Done():
			x.close()
			return
		}
	}
}

func (x *Index) close() {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, s := range x.shards {
		for _, r := range s.replicas {
			r.quick.Close()
			r.bulk.Close()
		}
	}
}

// A Layout is one placement, ready for use.
type Layout struct {
	Placement *wire.Placement
	// shards are those that own a partition or are taking one over.
	shards []*shard
}

// FirstPlacement deals the partitions out to the shards in turn.
func FirstPlacement(shards []int) *wire.Placement {
	p := &wire.Placement{Generation: 1, Owner: make([]uint32, record.Partitions)}
	for i := range p.Owner {
		p.Owner[i] = uint32(shards[i%len(shards)])
	}
	return p
}

// Layout reads the value of record.PlacementKey. With none, it is the first placement.
func (x *Index) Layout(value []byte) (l *Layout, err error) {
	l = &Layout{}
	if len(value) == 0 {
		l.Placement = FirstPlacement(x.cluster.Config().Shards())
	} else if l.Placement, err = record.ParsePlacement(value); err != nil {
		return nil, err
	}
	numbers := slices.Concat(l.Placement.Owner, l.Placement.Next)
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		l.shards = append(l.shards, x.shard(int(number)))
	}
	return l, nil
}

// Whole reports whether this host's configuration lists every shard of the layout.
func (l *Layout) Whole() bool {
	return !slices.ContainsFunc(l.shards, func(s *shard) bool { return len(s.replicas) == 0 })
}

func (l *Layout) owns(s *shard) bool { return slices.Contains(l.Placement.Owner, uint32(s.number)) }

// Home returns the shard that searches a document.
func (l *Layout) Home(doc string) int { return int(l.Placement.Owner[record.Partition(doc)]) }

// Reachable reports whether the replicas that last answered search every partition between them.
func (l *Layout) Reachable() bool {
	var all coverage
	for _, s := range l.shards {
		for _, r := range s.replicas {
			if p := r.progress.Load(); r.up() && p != nil {
				all.add(p.Covers)
			}
		}
	}
	return all.whole()
}

// coverage is a set of partitions.
type coverage [record.Partitions / 8]byte

func (c *coverage) add(covers []byte) {
	for i, b := range covers[:min(len(covers), len(c))] {
		c[i] |= b
	}
}

func (c *coverage) whole() bool { return count(c[:]) == record.Partitions }

func count(covers []byte) (n int) {
	for _, b := range covers {
		n += bits.OnesCount8(b)
	}
	return n
}

func pairOf(p *wire.Progress) token.Pair {
	return token.Pair{
		{History: p.GetPermissionsHistory(), Revision: p.GetPermissions()},
		{History: p.GetVersionsHistory(), Revision: p.GetVersions()},
	}
}

// Await returns once each owner that answers at all has a replica that has taken in the pair.
// The other replicas get one step to do so too, so that the caller's next search finds the same.
func (x *Index) Await(ctx context.Context, l *Layout, need token.Pair) error {
	const step = 100 * time.Millisecond
	req := &wire.ProgressRequest{Permissions: need[0].Revision, Versions: need[1].Revision, WaitMs: uint32(step.Milliseconds())}
	for first := true; ; first = false {
		news := make(chan struct{}, 1)
		behind := func(s *shard) bool {
			reached, fresh := s.reached(need)
			if first {
				return (reached == 0 || reached < fresh) && l.owns(s)
			}
			return reached == 0 && s.answering() > 0 && l.owns(s)
		}
		for _, s := range l.shards {
			if behind(s) {
				for _, r := range s.replicas {
					r.askProgress(req, news)
				}
			}
		}
		for again := time.After(step); again != nil; {
			if !slices.ContainsFunc(l.shards, behind) {
				return nil
			}
			select {
			case <-news:
			case <-again:
				again = nil
			case <-ctx.Done():
				return refusal.Unavailable(refusal.CatchingUp, "the index has not yet taken in the writes named in at_least")
			}
		}
	}
}
