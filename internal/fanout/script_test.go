package fanout

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

// A script runs an Index against made-up replicas, with no sockets and a fake clock.
type script struct {
	*Index
	t      *testing.T
	layout *Layout
	nodes  [][]*fakeNode // by shard
	// stop ends Run.
	stop func()
}

// A fakeNode is an index replica. Its shard has a chunk for each of scores, in a document of its own.
type fakeNode struct {
	shard  int
	covers []byte

	mu     sync.Mutex
	scores []float32
	// similarities are those of its chunks with a word, falling.
	similarities []float32
	// floors has that of each search that it has made. asPilot edits its reply as a pilot.
	floors  []float32
	asPilot func(*wire.ShardSearchResponse)
	// passages is how many its last search asked for.
	passages uint32
	// revision is how far it has followed both stores, whose history is 1.
	revision uint64
	putLead  uint32
	blob     content.Blob
	// passage, if set, answers a fetch.
	passage func(*wire.FetchRequest) []byte
	// finds, if set, makes every search a costly one, and says which of the scores its share finds.
	finds func(i int) bool
	// wholes counts the searches that it has made in full.
	wholes int
	// delay is how long a call takes.
	delay func(m wire.Method, caller string) time.Duration
	// resumed is set while it is paused, and failNext fails one call.
	resumed  chan struct{}
	failNext error
	// worked is what its replies to searches say that it has worked, and sheds has it refuse them all.
	worked time.Duration
	sheds  bool
	// calls counts what it has been sent, and routes says how each caller's last search came.
	calls  map[wire.Method]int
	routes map[string]*fakePeer
	// large and mostLarge count the unbounded fetches under way.
	large, mostLarge   int
	cancelled, patient atomic.Int32
	// isSending says that its replies take their time on the way, and not before they leave.
	isSending atomic.Bool
	// takesGuess has it find nothing that a guess rules out.
	takesGuess bool
	// rowOrder stands for its largest segment. At 0 it knows nothing of stripes.
	rowOrder uint64
	// charged is, for each stripe, the documents for which it gives up looking for the nearest chunk with a word.
	charged map[uint32]*wire.Listing
}

type fakePeer struct {
	*fakeNode
	calls *sync.WaitGroup
}

func runScript(t *testing.T, shards, replicas int, play func(*script)) {
	synctest.Test(t, func(t *testing.T) {
		s, config := &script{t: t, nodes: make([][]*fakeNode, shards)}, &cluster.Config{}
		byName := map[string]*fakeNode{}
		for shard := range shards {
			var covers coverage
			for p := shard; p < keys.Partitions; p += shards {
				covers[p/8] |= 1 << (p % 8)
			}
			for i := range replicas {
				name := fmt.Sprint(shard, "-", i)
				byName[name] = &fakeNode{
					shard: shard, covers: covers[:], scores: []float32{0.5},
					calls: map[wire.Method]int{}, routes: map[string]*fakePeer{},
					delay: func(wire.Method, string) time.Duration { return time.Millisecond },
				}
				s.nodes[shard] = append(s.nodes[shard], byName[name])
				config.Nodes = append(config.Nodes, cluster.Node{Name: name, Role: cluster.Index, Shard: shard})
			}
		}
		var calls sync.WaitGroup
		dial := func(name string) Peer { return &fakePeer{byName[name], &calls} }
		s.Index = NewWith(func() *cluster.Config { return config }, dial, content.NewSealer(bytes.Repeat([]byte{1}, 32)))
		var err error
		s.layout, err = s.Layout(nil)
		require.NoError(t, err)
		s.run()
		defer func() {
			s.stop()
			resume(slices.Concat(s.nodes...)...)
			calls.Wait()
		}()
		time.Sleep(time.Second)
		play(s)
	})
}

func (s *script) run() {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { s.Run(ctx) })
	s.stop = func() {
		cancel()
		running.Wait()
	}
}

// search returns a search after its first round, and how long that took.
func (s *script) search(caller Caller, limit uint32) (*Search, time.Duration) {
	began, query := time.Now(), &wire.ShardSearchRequest{Vector: make([]float32, embed.DefaultDimensions), Limit: limit}
	found := s.Search(WithCaller(s.t.Context(), caller), s.layout, query, token.Pair{})
	return found, time.Since(began)
}

func (s *script) blobAt(shard int, text string) content.Blob {
	for i := 0; ; i++ {
		if id := fmt.Sprint(i); s.layout.Home(id) == shard {
			chunk := &picketv1.Chunk{Text: text, Vector: slices.Repeat([]float32{0.125}, embed.DefaultDimensions)}
			return s.sealer.Encode(1, &picketv1.Document{Id: id, Chunks: []*picketv1.Chunk{chunk}})
		}
	}
}

func change(nodes []*fakeNode, edit func(*fakeNode)) {
	for _, n := range nodes {
		n.mu.Lock()
		edit(n)
		n.mu.Unlock()
	}
}

func pause(nodes ...*fakeNode) { change(nodes, func(n *fakeNode) { n.resumed = make(chan struct{}) }) }

func resume(nodes ...*fakeNode) {
	change(nodes, func(n *fakeNode) {
		if n.resumed != nil {
			close(n.resumed)
			n.resumed = nil
		}
	})
}

func (p *fakePeer) Close() {}

func (p *fakePeer) Receiving() bool { return p.isSending.Load() }

func (p *fakePeer) QueuePatiently(m wire.Method, body []byte, limit time.Duration, done func([]byte, error)) transport.Call {
	p.patient.Add(1)
	return p.Queue(m, body, limit, done)
}

func (p *fakePeer) Queue(m wire.Method, body []byte, _ time.Duration, done func([]byte, error)) transport.Call {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.fakeNode.calls[m]++
	var reply transport.Message = &wire.Empty{}
	var caller string
	large := 0
	switch m {
	case wire.MethodProgress:
		reply = p.progress()
	case wire.MethodHolds:
		reply = &wire.HoldsResponse{Held: []bool{true}}
	case wire.MethodSearch:
		var req wire.ShardSearchRequest
		_ = req.UnmarshalVT(body)
		caller, p.routes[req.Caller], reply = req.Caller, p, p.search(&req)
	case wire.MethodFetch:
		var req wire.FetchRequest
		_ = req.UnmarshalVT(body)
		reply = &wire.FetchResponse{NextSize: uint64(len(p.blob))}
		switch {
		case p.passage != nil:
			reply = &wire.FetchResponse{Items: [][]byte{p.passage(&req)}}
		case p.blob == nil:
			reply = &wire.FetchResponse{Items: [][]byte{nil}}
		case req.MaxBytes == 0:
			reply, large = &wire.FetchResponse{Items: [][]byte{p.blob}}, 1
		}
	}
	p.large += large
	p.mostLarge = max(p.mostLarge, p.large)
	resumed, delay, err := p.resumed, p.delay(m, caller), p.failNext
	p.failNext = nil
	if p.sheds && m == wire.MethodSearch {
		err = refusal.Overloaded("shed")
	}
	p.calls.Go(func() {
		if resumed != nil {
			<-resumed
		}
		time.Sleep(delay)
		change([]*fakeNode{p.fakeNode}, func(n *fakeNode) { n.large -= large })
		done(encode(reply), err)
	})
	return fakeCall{p.fakeNode}
}

// A fakeCall has left already.
type fakeCall struct{ to *fakeNode }

func (fakeCall) Flush() {}

func (c fakeCall) Cancel() { c.to.cancelled.Add(1) }

func (n *fakeNode) progress() *wire.Progress {
	return &wire.Progress{Covers: n.covers, PermissionsHistory: 1, Permissions: n.revision, VersionsHistory: 1, Versions: n.revision, PutLeadMs: n.putLead}
}

func (n *fakeNode) search(req *wire.ShardSearchRequest) *wire.ShardSearchResponse {
	if len(req.SampleTerms) > 0 {
		return n.sample(req)
	}
	resp := &wire.ShardSearchResponse{Progress: n.progress(), Pressed: req.Pressed, WorkedMicros: uint32(n.worked.Microseconds())}
	n.floors, n.passages, resp.Nearest = append(n.floors, req.Floor), req.Passages, n.nearest(req)
	resp.Charged = n.charged[req.Stripe]
	if req.IsPilot && n.asPilot != nil {
		defer n.asPilot(resp)
	}
	if n.finds != nil {
		resp.Copies = cmp.Or(req.Copies, min(req.MostCopies, fakeCopies))
	}
	if resp.Copies <= 1 {
		n.wholes++
	}
	for i, score := range n.scores {
		if resp.Copies > 1 && !n.finds(i) || !n.searchesRow(req, resp, i) {
			continue
		}
		id := uint64(n.shard<<16 + i + 1)
		if score >= req.Floor && !slices.Contains(req.Skip, id) && len(resp.Candidates) < int(req.Limit) {
			resp.Candidates = append(resp.Candidates, &wire.Candidate{Document: fmt.Sprint(id), Content: id, Score: score})
		}
	}
	if guess := int(req.Guess); n.takesGuess && guess > 0 && len(resp.Candidates) > guess {
		resp.Candidates = resp.Candidates[:guess]
		resp.Ceiling = resp.Candidates[guess-1].Score
	}
	return resp
}
