package index

import (
	"context"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/content"
	"larkmoor.example/picket/internal/embed"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/record"
	"larkmoor.example/picket/internal/refusal"
	"larkmoor.example/picket/internal/transport"
	"larkmoor.example/picket/internal/wire"
)

const (
	queueSize = 2048
	// longestWait is the wait beyond which another replica will answer sooner.
	longestWait = 250 * time.Millisecond
	// inlinePassage is the largest passage that comes with a candidate.
	inlinePassage = 8 << 10
	maxPassage    = math.MaxInt32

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
type pool struct {
	*node
	queue   chan call
	workers int
	// cost is a moving mean of the time that a search takes, in nanoseconds.
	cost     atomic.Int64
	overload error
}

func newPool(n *node, workers int) *pool {
	return &pool{
		node: n, queue: make(chan call, queueSize), workers: workers,
		overload: refusal.Overloaded("%s has too many searches waiting", n.Node.Name),
	}
}

func (n *node) serveSearches(ctx context.Context, tasks *sync.WaitGroup) {
	p := newPool(n, max(LeastThreads, runtime.GOMAXPROCS(0))-spareThreads)
	for range p.workers {
		tasks.Go(func() { p.work(ctx) })
	}
	n.Server.HandleInline(wire.MethodSearch, p.admit)
}

func (p *pool) admit(_ context.Context, body []byte, reply transport.Reply) {
	if time.Duration(int64(len(p.queue))*p.cost.Load()/int64(p.workers)) <= longestWait {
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
			began := time.Now()
			c.reply(w.search(c.body))
			ended := time.Now()
			// One search that was paused must not look like a slow node.
			cost := p.cost.Load()
			p.cost.Store(cost + (int64(min(ended.Sub(began), longestWait))-cost)/32)
			p.metrics.searches.Observe(ended.Sub(c.arrived).Seconds())
		}
	}
}

// A worker's buffers are reused by its next search.
type worker struct {
	*node
	candidates      []wire.Candidate
	pointers        []*wire.Candidate
	passages, reply []byte
}

func (w *worker) search(body []byte) ([]byte, error) {
	var req wire.ShardSearchRequest
	if err := req.UnmarshalVT(body); err != nil || len(req.Vector) != embed.Dimensions {
		return nil, refusal.Invalid("malformed search")
	}
	hits, progress := w.find(&req)
	if progress == nil {
		return nil, refusal.Unavailable(refusal.CatchingUp, "%s is catching up", w.Node.Name)
	}
	resp := wire.ShardSearchResponse{Candidates: w.describe(hits, &req), Progress: progress}
	if req.KnownCovers == record.HashBytes(progress.Covers) {
		resp.SameCovers, resp.Progress = true, &wire.Progress{
			Permissions: progress.Permissions, PermissionsHistory: progress.PermissionsHistory,
			Versions: progress.Versions, VersionsHistory: progress.VersionsHistory,
		}
	}
	size := resp.SizeVT()
	if cap(w.reply) < size {
		w.reply = make([]byte, 2*size)
	}
	_, err := resp.MarshalToSizedBufferVT(w.reply[:size])
	return w.reply[:size], err
}

// find returns hits that are as complete as the progress says, or no progress.
func (w *worker) find(req *wire.ShardSearchRequest) ([]shard.Hit, *wire.Progress) {
	for before := w.view.Load(); before.serving; {
		hits := before.replica.shard.Search(req)
		after := w.view.Load()
		if after.replica == before.replica && after.forgotten == before.forgotten {
			return hits, before.progress
		}
		before = after
	}
	return nil, nil
}

func (w *worker) describe(hits []shard.Hit, req *wire.ShardSearchRequest) []*wire.Candidate {
	if len(w.candidates) < len(hits) {
		w.candidates = make([]wire.Candidate, len(hits))
	}
	w.pointers, w.passages = w.pointers[:0], w.passages[:0]
	wanted := true
	for i, hit := range hits {
		start := len(w.passages)
		first := slices.IndexFunc(hits, func(h shard.Hit) bool { return h.Key.ID == hit.Key.ID && h.Key.Doc == hit.Key.Doc })
		// Further chunks of the documents that were just read are cheap, and likely to win with them, until another gets ahead.
		if wanted = wanted && first < int(req.Passages); wanted && start < replyLimit {
			w.passages = w.appendPassage(w.passages, hit.Key, hit.Chunk, inlinePassage)
		}
		c := &w.candidates[i]
		c.Document, c.Content, c.Like, c.Chunk, c.Score, c.Passage = hit.Key.Doc, hit.Key.ID, 0, hit.Chunk, hit.Score, w.passages[start:]
		if req.Brief && first < i {
			c.Document, c.Content, c.Like = "", 0, uint32(first+1)
			if len(w.candidates[first].Passage) > 0 {
				c.Passage = content.CutLabel(c.Passage)
			}
		}
		w.pointers = append(w.pointers, c)
	}
	return w.pointers
}
