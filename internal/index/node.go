package index

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/index/blobstore"
	"larkmoor.example/picket/internal/index/segment/segcopy"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// Store is what an index node needs of a store.Client, which puts a time limit on each call.
type Store interface {
	Fence(context.Context) (*wire.Point, error)
	Follow(context.Context, *wire.FollowRequest) (*wire.Batch, error)
	Scan(context.Context, *wire.ScanRequest, func(*wire.Position, []*wire.Op) error) (*wire.Position, error)
	Get(context.Context, *wire.GetRequest) (*wire.GetResponse, error)
}

// Config is what a node runs with.
type Config struct {
	Node    cluster.Node
	Cluster *cluster.Live
	Server  *transport.Server
	// Dial returns a new connection each time.
	Dial                  func(name string) *transport.Peer
	Permissions, Versions Store
	Log                   *slog.Logger
	// Metrics may be nil.
	Metrics prometheus.Registerer
}

const (
	retryPause = 100 * time.Millisecond
	// The scrub works a hundredth of the time, reads at most 16 MiB a second, and rests between passes.
	scrubRestFactor = 100
	scrubPause      = time.Second / 4
	scrubRest       = time.Hour
	// Damaged blobs are read again every second, or less often if that takes over a twentieth of the time.
	recheckRest, recheckRestFactor = time.Second, 20
)

// A node is the part that lasts as long as the process.
type node struct {
	Config
	space   embed.Space
	blobs   *blobstore.Store
	peers   *transport.Peers
	metrics *metrics
	// segmentPeers are the connections for copying segments, and exchange is nil until a shard is open.
	segmentPeers *transport.Peers
	exchange     atomic.Pointer[segcopy.Exchange]
	refill       *rate.Limiter
	// view is never nil.
	view atomic.Pointer[view]
	// progressWanted rings when a caller waits for revisions that the node lacks.
	progressWanted bell
	unswept        unswept
	// staging counts the bytes of the calls that wait for the disk.
	staging atomic.Int64
	// reading holds a token for each fetch of whole blobs that is under way.
	reading *semaphore.Weighted
	// waitingForDisk holds one for each fetch of passages that are not in memory.
	waitingForDisk *semaphore.Weighted
	cache          cacheWatch
	paging         atomic.Int64
	// sweepWanted rings when somebody waits for a purge.
	sweepWanted bell
	purges      purges
	puts        putsUnderWay
	// strays counts the blobs of other histories, as of the last sweep.
	strays atomic.Int64
	// eraseFailure points to the error, perhaps nil, with which the last sweep erased.
	eraseFailure atomic.Pointer[error]
}

// Run registers the node's handlers and serves until ctx ends.
func Run(ctx context.Context, config Config) error {
	n := &node{Config: config, peers: transport.NewPeers(config.Dial), reading: semaphore.NewWeighted(parallelReads)}
	n.space = config.Cluster.Config().Settings.Embedding.Space
	n.segmentPeers = transport.NewPeers(config.Dial)
	defer n.segmentPeers.Close()
	n.waitingForDisk = semaphore.NewWeighted(diskWaits)
	n.refill = newRefillLimiter()
	n.setView(&view{problem: "starting"})
	var err error
	n.blobs, err = blobstore.Open(filepath.Join(n.Node.DataDir, "content"), blobstore.Options{Damaged: n.damaged, Log: n.Log})
	if err != nil {
		return err
	}
	defer n.blobs.Close()
	n.metrics = newMetrics(n)

	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	n.serveSearches(ctx, &tasks)
	tasks.Go(func() { n.recheck(ctx) })
	tasks.Go(func() { n.watchPaging(ctx) })
	n.serveContent()
	n.serveSegments()
	n.Server.Handle(wire.MethodRemains, transport.Handler(n.remains))
	n.Server.Handle(wire.MethodErased, transport.Handler(n.erased))
	n.Server.Handle(wire.MethodProgress, transport.Handler(n.progress))
	n.Server.Handle(wire.MethodStatus, transport.Handler(n.status))

	for {
		err := n.runReplica(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if !errors.Is(err, errStartOver) {
			return err
		}
		n.Log.Warn("loading the shard again", "cause", err)
		clock.Sleep(ctx, retryPause)
	}
}

// damaged has a blob fetched again, if the shard needs it. It may be called
// from inside the shard, with the replica's lock held.
func (n *node) damaged(slot blobstore.Slot) {
	n.metrics.damaged.Inc()
	if r := n.view.Load().replica; r != nil {
		go r.repair(slot)
	}
}

func (n *node) scrub(ctx context.Context) {
	duty := clock.DutyCycle{RestFactor: scrubRestFactor, LeastRest: scrubPause, LongestRest: 4 * time.Second}
	pause := func() error {
		duty.Rest(ctx)
		return ctx.Err()
	}
	for n.blobs.Scrub(pause) == nil && clock.Sleep(ctx, scrubRest) {
		continue
	}
}

// recheck reads damaged blobs again, since an error may have been a passing one, and no peer may have a copy.
func (n *node) recheck(ctx context.Context) {
	for rest := recheckRest; clock.Sleep(ctx, rest); {
		began := time.Now()
		n.blobs.Recheck(ctx)
		rest = min(max(recheckRest, recheckRestFactor*time.Since(began)), time.Minute)
	}
}

// source lets the shard read content.
type source struct{ *node }

func (s source) Read(key content.Key) (content.Blob, error) {
	return s.blobs.Read(blobstore.SlotOf(key))
}

func (s source) Position(key content.Key) uint64 { return s.blobs.Position(blobstore.SlotOf(key)) }

func (s source) Vector(key content.Key, chunk uint32, into []float32) (ok bool) {
	err := s.blobs.Chunk(key, int(chunk), func(blob content.Blob) { ok = embed.ChunkVector(blob, int(chunk), into) })
	return ok && err == nil
}

func (s source) Text(key content.Key, chunk uint32) (title, text string, ok bool) {
	err := s.blobs.Chunk(key, int(chunk), func(blob content.Blob) {
		title, text = blob.Title(), blob.Text(int(chunk))
	})
	return title, text, err == nil
}
