package index

import (
	"sync"
	"sync/atomic"

	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/index/shard"
)

// A search whose text is not in the page cache must not keep a worker, or a slow disk would fill the queue and have
// searches shed while the processors idle. So a goroutine of its own waits for the text, and replies. If many are waiting
// already, the reply brings only the text that is in memory. The gateway then fetches what its winners lack,
// which is about a third as much for the disk to read.
const (
	// coldSearches bounds the searches that wait for their text.
	coldSearches = 16
	// diskWaits bounds the threads that fetches keep waiting for the disk.
	diskWaits = 128
	// After warmAfter looks at the page cache that found everything, only one in lookEvery is made.
	warmAfter, lookEvery = 256, 16
)

// A cacheWatch spares a node whose text is all in memory most of the system calls that would show so.
type cacheWatch struct {
	// sinceMiss counts the searches and fetches since the last whose text was not all in memory.
	sinceMiss atomic.Uint64
	// missed says that the last look found some text that was not.
	missed atomic.Bool
	// waiting counts the searches that wait for their text.
	waiting atomic.Int32
}

// coldAmong returns those of the chunks that were seen not to be in memory.
func (n *node) coldAmong(chunks []shard.Hit) (cold []blobstore.ChunkRef) {
	if len(chunks) == 0 {
		return nil
	}
	if since := n.cache.sinceMiss.Add(1); since > warmAfter && since%lookEvery != 0 {
		return nil
	}
	for _, c := range chunks {
		if !n.blobs.Cached(c.Key, int(c.Chunk)) {
			cold = append(cold, blobstore.ChunkRef{Key: c.Key, Chunk: int(c.Chunk)})
		}
	}
	if n.cache.missed.Store(len(cold) > 0); len(cold) > 0 {
		n.cache.sinceMiss.Store(0)
		n.metrics.coldReads.Inc()
	}
	return cold
}

func (s source) Prefetch(chunks []shard.Hit, turn shard.Turn) {
	if cold := s.coldAmong(chunks); len(cold) > 0 {
		turn.Wait(func() { s.blobs.Load(cold) })
	}
}

var coldWorkers = sync.Pool{New: func() any { return &worker{} }}

// answer replies to a search, now or once its text has been read.
func (w *worker) answer(f *findings, reply transport.Reply) {
	cold := w.coldAmong(f.withText)
	if len(cold) == 0 {
		reply(w.encode(f))
		return
	}
	n := w.node
	if n.cache.waiting.Add(1) > coldSearches {
		n.cache.waiting.Add(-1)
		f.onlyCached = true
		reply(w.encode(f))
		return
	}
	go func() {
		defer n.cache.waiting.Add(-1)
		n.blobs.Load(cold)
		own := coldWorkers.Get().(*worker)
		defer coldWorkers.Put(own)
		own.node = n
		reply(own.encode(f))
	}()
}
