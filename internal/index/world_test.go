package index

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	sweepEvery = 30 * time.Millisecond
	patience   = 40 * time.Second
)

var sealer = content.NewSealer([]byte("secret"))

// A world is two shards of two real index nodes, with fake stores. The test plays the gateway.
type world struct {
	*testing.T
	config                *cluster.Config
	permissions, versions *fakeStore
	peers                 map[string]*transport.Peer
	stops                 map[string]func()
	random                *rand.Rand
	generation, epoch     uint64
}

var (
	shard0   = []string{"index-0-0", "index-0-1"}
	shard1   = []string{"index-1-0", "index-1-1"}
	everyone = slices.Concat(shard0, shard1)
)

// newWorld gives every partition to shard 0, and lets ana see the folder "all".
func newWorld(t *testing.T) *world {
	t.Parallel()
	options := cluster.Options{Shards: 2, Replicas: 2, StoreReplicas: 1, Gateways: 1, Settings: cluster.Settings{StagingEpoch: sweepEvery}}
	var err error
	options.BasePort, err = cluster.FreeBasePort(options.Ports())
	require.NoError(t, err)
	w := &world{
		T: t, permissions: newFakeStore(1), versions: newFakeStore(2), random: rand.New(rand.NewPCG(1, 2)),
		peers: map[string]*transport.Peer{}, stops: map[string]func(){},
	}
	w.config, err = cluster.Init(t.TempDir(), options)
	require.NoError(t, err)
	admin, err := w.config.NodeTLS(cluster.Admin)
	require.NoError(t, err)
	w.permissions.write(&wire.Op{Key: keys.FactKey("folder:all", keys.Viewer, "user:ana")})
	w.place(0, -1)
	for _, name := range everyone {
		w.peers[name] = cluster.Fixed(w.config).Peer(admin, name)
		t.Cleanup(w.peers[name].Close)
	}
	t.Cleanup(func() { w.stop(everyone...) })
	w.start(everyone...)
	w.caughtUp(everyone...)
	return w
}

func (w *world) start(names ...string) {
	for _, name := range names {
		node, _ := w.config.Node(name)
		keys, err := w.config.NodeTLS(name)
		require.NoError(w, err)
		listener, err := net.Listen("tcp", node.ListenAddr())
		require.NoError(w, err)
		server, live := transport.NewServer(keys), cluster.Fixed(w.config)
		ctx, cancel := context.WithCancel(context.Background())
		done := make(chan error, 2)
		go func() { done <- server.Serve(listener) }()
		go func() {
			done <- Run(ctx, Config{
				Node: node, Cluster: live, Server: server, Permissions: w.permissions, Versions: w.versions, Log: slog.New(slog.DiscardHandler),
				Dial: func(name string) *transport.Peer { return live.Peer(keys, name) },
			})
		}()
		w.stops[name] = func() {
			server.Close()
			cancel()
			assert.NoError(w, <-done)
			assert.NoError(w, <-done)
		}
		w.eventually(func() bool { return w.status(name) != nil })
	}
}

func (w *world) stop(names ...string) {
	for _, name := range names {
		if stop := w.stops[name]; stop != nil {
			stop()
			delete(w.stops, name)
		}
	}
}

func (w *world) dataDir(name string) string {
	node, _ := w.config.Node(name)
	return node.DataDir
}

func (w *world) eventually(condition func() bool) {
	w.Helper()
	require.Eventually(w, condition, patience, 5*time.Millisecond)
}

// place gives every partition to one shard, with another to come unless next is negative.
func (w *world) place(owner, next int) {
	w.generation++
	p := &wire.Placement{Generation: w.generation, Owner: slices.Repeat([]uint32{uint32(owner)}, keys.Partitions)}
	if next >= 0 {
		p.Next = slices.Repeat([]uint32{uint32(next)}, keys.Partitions)
	}
	value, _ := p.MarshalVT()
	w.versions.write(&wire.Op{Key: keys.PlacementKey, Value: value})
}

func (w *world) advanceEpoch(by uint64) {
	w.epoch += by
	w.versions.write(&wire.Op{Key: keys.EpochKey, Value: keys.EpochValue(w.epoch)})
}

func (w *world) vector() []float32 {
	v := make([]float32, 64)
	for i := range v {
		v[i] = float32(w.random.NormFloat64())
	}
	return v
}

// stage sends a document of one chunk, whose text is "text of" and its id.
func (w *world) stage(doc string, to ...string) content.Key {
	blob := sealer.Encode(w.random.Uint64(), &picketv1.Document{Id: doc, Chunks: []*picketv1.Chunk{{Text: "text of " + doc, Vector: w.vector()}}})
	w.send(blob, to...)
	return blob.Key()
}

func (w *world) send(blob content.Blob, to ...string) {
	point, _ := w.versions.Fence(w.Context())
	for _, name := range to {
		req := &wire.StageRequest{History: point.History, Epoch: w.epoch, Blobs: [][]byte{blob}}
		require.NoError(w, w.peers[name].Call(w.Context(), wire.MethodStage, req, &wire.Empty{}))
	}
}

func (w *world) commit(key content.Key, shard uint32, retracted bool) uint64 {
	version := &wire.Version{Number: 1, Content: key.ID, Shard: shard, Chunks: 1, Retracted: retracted}
	version.Marked = keys.RetractedExtent(version)
	return w.save(key.Doc, version)
}

func (w *world) save(doc string, version *wire.Version) uint64 {
	w.permissions.write(&wire.Op{Key: keys.FactKey("doc:"+doc, keys.Parent, ""), Value: []byte("all")})
	value, _ := version.MarshalVT()
	return w.versions.write(&wire.Op{Key: keys.VersionKey(doc), Value: value})
}

func (w *world) put(doc string, to ...string) content.Key {
	key := w.stage(doc, to...)
	node, _ := w.config.Node(to[0])
	w.commit(key, uint32(node.Shard), false)
	return key
}

func (w *world) status(name string) *wire.NodeStatus {
	status := &wire.NodeStatus{}
	if w.peers[name].Call(w.Context(), wire.MethodStatus, &wire.Empty{}, status) != nil {
		return nil
	}
	return status
}

func (w *world) caughtUp(names ...string) {
	w.Helper()
	permissions, _ := w.permissions.Fence(w.Context())
	versions, _ := w.versions.Fence(w.Context())
	for _, name := range names {
		w.eventually(func() bool {
			s := w.status(name)
			return s.GetReady() && s.MissingContent == 0 && s.Permissions == permissions.Revision && s.Versions == versions.Revision
		})
	}
}

// search returns, sorted, all that ana finds on a node.
func (w *world) search(name string) (docs []string, progress *wire.Progress, err error) {
	req := &wire.ShardSearchRequest{
		Vector: append(make([]float32, 63), 1), Limit: 1000, Floor: -2, Passages: 1000,
		Principals: [][]byte{[]byte("user:ana")},
	}
	var resp wire.ShardSearchResponse
	err = w.peers[name].Call(w.Context(), wire.MethodSearch, req, &resp)
	for _, c := range resp.Candidates {
		if len(c.Passage) > 0 {
			passage, err := sealer.OpenPassage(content.Key{Doc: c.Document, ID: c.Content}, c.Chunk, c.Passage)
			assert.NoError(w, err)
			assert.Equal(w, "text of "+c.Document, passage.Text)
		}
		docs = append(docs, c.Document)
	}
	slices.Sort(docs)
	return docs, resp.Progress, err
}

func (w *world) requireFinds(names []string, want ...string) {
	w.Helper()
	w.caughtUp(names...)
	for _, name := range names {
		docs, progress, err := w.search(name)
		require.NoError(w, err)
		require.Equal(w, want, docs, name)
		for b := range keys.Bucket(keys.Partitions) {
			require.True(w, keys.Set(progress.Covers).Has(b))
		}
		require.Equal(w, w.status(names[0]).Digest, w.status(name).Digest)
	}
}

func (w *world) holds(name string, key content.Key) bool {
	var resp wire.FetchResponse
	req := &wire.FetchRequest{Refs: []*wire.ChunkRef{{Document: key.Doc, Content: key.ID}}, Whole: true}
	return assert.NoError(w, w.peers[name].Call(w.Context(), wire.MethodFetch, req, &resp)) && sealer.Verify(key, resp.Items[0]) == nil
}

// awaitSweeps returns once a node has judged all that it held before the call:
// it waits for garbage to go, twice. It closes the epoch.
func (w *world) awaitSweeps(name string) {
	w.Helper()
	for range 2 {
		canary := w.stage("canary", name)
		w.advanceEpoch(2)
		w.eventually(func() bool { return !w.holds(name, canary) })
	}
}
