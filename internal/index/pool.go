package index

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

const (
	queueSize = 2048
	// longestWait is the wait beyond which another replica will answer sooner.
	longestWait = 250 * time.Millisecond
	// backlog is how many calls must wait before a reserve joins in.
	backlog = 8

	// LeastThreads is what GOMAXPROCS should be at least. Go looks at the network
	// only from an idle thread, or every 10 ms. On two cores, one wide search beside
	// a merge would hold up every other call for that long. With more threads than
	// cores, the kernel lets short work in.
	LeastThreads = 6
	// spareThreads are left by the pool, for the network and for merges.
	spareThreads = 2
)

type call struct {
	body    []byte
	reply   transport.Reply
	arrived time.Time
}

// A pool runs searches on a fixed number of goroutines, whose stacks and buffers stay warm.
//
// Searches that share a core only slow each other, so workers beyond the number of cores are
// reserves. They clear a backlog, such as forms while the others wait for the disk.
type pool struct {
	*node
	queue   chan call
	alarm   chan struct{} // calls up a reserve
	workers int
	// cost is a moving mean of the time that a search takes, in nanoseconds.
	cost     atomic.Int64
	overload error
}

func newPool(n *node, workers int) *pool {
	return &pool{
		node: n, queue: make(chan call, queueSize), alarm: make(chan struct{}, 1), workers: workers,
		overload: refusal.Overloaded("%s has too many searches waiting", n.Node.Name),
	}
}

func (n *node) serveSearches(ctx context.Context, tasks *sync.WaitGroup) {
	p := newPool(n, max(LeastThreads, runtime.GOMAXPROCS(0))-spareThreads)
	for i := range p.workers {
		if i < max(2, runtime.NumCPU()) { // one wide search never holds up the rest
			tasks.Go(func() { p.work(ctx) })
		} else {
			tasks.Go(func() { p.standBy(ctx) })
		}
	}
	n.Server.HandleInline(wire.MethodSearch, p.admit)
}

func (p *pool) admit(_ context.Context, body []byte, reply transport.Reply) {
	waiting := len(p.queue)
	if waiting >= backlog {
		select {
		case p.alarm <- struct{}{}:
		default:
		}
	}
	if time.Duration(int64(waiting)*p.cost.Load()/int64(p.workers)) <= longestWait {
		select {
		case p.queue <- call{body, reply, time.Now()}:
			return
		default:
		}
	}
	p.metrics.shed.Inc()
	reply(nil, p.overload)
}

func (p *pool) work(ctx context.Context) {
	w := worker{node: p.node}
	for {
		select {
		case <-ctx.Done():
			return
		case c := <-p.queue:
			p.run(&w, c)
		}
	}
}

// standBy works from an alarm until the queue is empty.
func (p *pool) standBy(ctx context.Context) {
	w := worker{node: p.node}
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.alarm:
		}
		for more := true; more && ctx.Err() == nil; {
			select {
			case c := <-p.queue:
				p.run(&w, c)
			default:
				more = false
			}
		}
	}
}

func (p *pool) run(w *worker, c call) {
	began := time.Now()
	c.reply(w.search(c.body))
	ended := time.Now()
	// One search that was paused must not look like a slow node.
	cost := p.cost.Load()
	p.cost.Store(cost + (int64(min(ended.Sub(began), longestWait))-cost)/32)
	p.metrics.searches.Observe(ended.Sub(c.arrived).Seconds())
}
