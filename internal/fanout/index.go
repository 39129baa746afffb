// Package fanout is the gateway's side of the index: it chooses replicas,
// hedges, gathers candidates, and stages and fetches content. Nothing here
// decides what may be shown.
package fanout

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/transport"
)

const (
	// A search waits for others to share its calls' writes: gapPerSearch for each
	// that is under way, within these bounds. A busy gateway needs the saving more.
	leastGap, mostGap = 2 * time.Millisecond, 4 * time.Millisecond
	gapPerSearch      = 250 * time.Microsecond

	probeEvery = 250 * time.Millisecond
	// A replica is stale if it lacks what another of its shard had this many probes ago.
	staleProbes = 2
)

// An Index is every shard, as one gateway sees it. It is safe for concurrent use.
type Index struct {
	// Hedges counts the calls that were sent again because the first was slow.
	Hedges atomic.Uint64
	// FetchRounds counts the rounds that searches made only for text.
	FetchRounds atomic.Uint64

	cluster *cluster.Live
	dial    func(name string) *transport.Peer
	sealer  *content.Sealer
	pacer   *transport.Pacer
	// searching counts the searches in their first round.
	searching atomic.Int32

	mu     sync.Mutex
	shards map[int]*shard
}

// New returns an Index. dial must return a new connection each time. Call Run too.
func New(live *cluster.Live, dial func(name string) *transport.Peer, sealer *content.Sealer) *Index {
	return &Index{cluster: live, dial: dial, sealer: sealer, pacer: transport.NewPacer(), shards: map[int]*shard{}}
}

func (x *Index) beatGap() time.Duration {
	return min(mostGap, max(leastGap, time.Duration(x.searching.Load())*gapPerSearch))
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
