package search

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/transport"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/gate"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/fingerprint"
	"larkmoor.example/picket/internal/text/metadata"
)

// A file is a document's latest version. Ana may see the folders "a" and "b", which are in "top", and not "secret".
type file struct {
	folder string
	// scores has each chunk's, for any query.
	scores    []float32
	retracted []uint32
	blob      content.Blob
	// patched is the revision of the patch that made it, or 0.
	patched uint64
	// isCleared says that its title and values have been compared with its retracted chunks, and repeat none.
	isCleared bool
	// withheld has the values that the comparison has found after all, at the revision withheldAt.
	withheld   fingerprint.Marks
	withheldAt uint64
}

func (f file) shows(chunk uint32) bool {
	return f.folder != "secret" && !slices.Contains(f.retracted, chunk)
}

// A state is both stores at one revision.
type state map[string]file

// A script runs searches against made-up stores and shards, with no sockets and a fake clock. The mirror and the
// shards lag behind the stores for as long as they may: the mirror until a search waits for it, and the shards until
// the test lets them catch up.
type script struct {
	t       testing.TB
	service *Service
	sealer  *content.Sealer
	layout  *fanout.Layout

	// delay is how long each call takes, in nanoseconds.
	delay atomic.Int64
	// compared counts the comparisons of values, and stoodAside the searches that have given up their place.
	compared, stoodAside atomic.Int64

	mu sync.Mutex
	// states is by revision. mirrored and indexed are the revisions of the mirror and of the shards.
	states            []state
	mirrored, indexed uint64
	mirrors           map[uint64]*mirror.Mirror
	// searches and fetches count the calls that shards have had.
	searches, fetches int
	// withheld has the values that repeat any retracted chunk.
	withheld fingerprint.Marks
	// slowToCompare is a document whose values can't be compared with its retracted text in time.
	slowToCompare string

	// How shards misbehave. tamper may change a request before they read it, and a passage that they send.
	tamper    func(*wire.ShardSearchRequest)
	passage   func(doc string, chunk uint32, sealed []byte) []byte
	misses    *rand.Rand // if set, they are approximate
	onFetch   func()
	downShard int
	// These three run under mu.
	beforeSearch, beforeOtherCall, beforeSnapshot func()
	// onKeywords follows a search by words, under mu. refusesSamples is for the shard of the document x.
	onKeywords     func()
	refusesSamples bool

	// wordsBringText has the best candidates of a search by words bring their text, as those by a vector always do.
	wordsBringText            bool
	listsFromOutdatedPostings bool
	// isFaithful has them keep to a request by words as real ones do: to its limit, its floor, and what they know to be hidden.
	// A fetch then brings each label once.
	isFaithful bool
	// keepsLabels has the shards read chunks as postings of the last format do.
	keepsLabels bool
	// fetchesPatches has the shards drop a patched document until they catch up.
	fetchesPatches bool
	// replaysSaves has the mirror know of earlier versions, as one that has followed the store does.
	replaysSaves bool
}

// setDownShard takes the lock, since probes of the shards go on between searches.
func (s *script) setDownShard(number int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.downShard = number
}

const scriptShards = 2

func runScript(t *testing.T, play func(*script)) {
	synctest.Test(t, func(t *testing.T) {
		s, stop := newScript(t)
		defer stop()
		play(s)
	})
}

func newScript(t testing.TB) (s *script, stop func()) {
	secret := []byte("a secret for tests")
	s = &script{
		t: t, sealer: content.NewSealer(secret), states: []state{nil, {}}, mirrored: 1, indexed: 1,
		mirrors: map[uint64]*mirror.Mirror{}, downShard: -1,
	}
	config := &cluster.Config{}
	for shard := range scriptShards {
		config.Nodes = append(config.Nodes, cluster.Node{Name: strconv.Itoa(shard), Role: cluster.Index, Shard: shard})
	}
	var running sync.WaitGroup
	index := fanout.NewWith(func() *cluster.Config { return config }, func(name string) fanout.Peer {
		shard, _ := strconv.Atoi(name)
		return fakeShard{s, shard, &running}
	}, s.sealer)
	var err error
	s.layout, err = index.Layout(nil)
	require.NoError(t, err)
	tokens := token.NewCodec(secret)
	compareValues := func(ctx context.Context, doc string, _ uint64) (fingerprint.Marks, error) {
		s.compared.Add(1)
		if doc == s.slowToCompare {
			<-ctx.Done()
		}
		return s.withheld, ctx.Err()
	}
	s.service = New(Config{
		Host: s, Gate: gate.New(s, tokens, compareValues), Index: index, Tokens: tokens, Space: embed.DefaultSpace,
	})
	ctx, cancel := context.WithCancel(t.Context())
	running.Go(func() { index.Run(ctx) })
	time.Sleep(time.Second)
	return s, func() {
		cancel()
		running.Wait()
	}
}

func (s *script) latest() uint64 { return uint64(len(s.states) - 1) }

// write acknowledges a change to one document.
func (s *script) write(doc string, change func(*file)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := maps.Clone(s.states[s.latest()])
	f := next[doc]
	change(&f)
	next[doc] = f
	s.states = append(s.states, next)
}

// put writes a version whose metadata has an amount, and has the shards catch up.
func (s *script) put(doc, folder string, amount int, scores ...float32) {
	d := &picketv1.Document{Id: doc, Metadata: map[string]string{"amount": strconv.Itoa(amount)}}
	for i := range scores {
		d.Chunks = append(d.Chunks, &picketv1.Chunk{Text: chunkName(doc, uint32(i))})
	}
	s.write(doc, func(f *file) { *f = file{folder: folder, scores: scores, blob: s.sealer.Encode(s.latest(), d)} })
	s.catchUp()
}

func (s *script) move(doc, folder string) { s.write(doc, func(f *file) { f.folder = folder }) }

func (s *script) retract(doc string, chunks ...uint32) {
	s.write(doc, func(f *file) {
		f.retracted = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.retracted, chunks))))
	})
}

func (s *script) catchUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.indexed = s.latest()
}

func chunkName(doc string, chunk uint32) string { return doc + "/" + strconv.Itoa(int(chunk)) }

var anyVector = slices.Repeat([]float32{1}, embed.DefaultDimensions)

// search asks as Ana, by a vector.
func (s *script) search(req *picketv1.SearchRequest) (*picketv1.SearchResponse, error) {
	req.User, req.Vector = "ana", anyVector
	return s.service.Search(s.t.Context(), req)
}

// find returns the text of each result, with its context in brackets, and "partial" last if the answer is.
func (s *script) find(req *picketv1.SearchRequest) (found []string) {
	s.t.Helper()
	resp, err := s.search(req)
	require.NoError(s.t, err)
	for _, r := range resp.Results {
		found = append(found, r.Text)
		for _, c := range r.Context {
			found = append(found, "("+c.Text+")")
		}
	}
	if req.PageToken = resp.NextPageToken; resp.Partial {
		found = append(found, "partial")
	}
	return found
}

// The script is the Host, and the gate's Source.

func pairAt(revision uint64) token.Pair {
	return token.Pair{{History: 1, Revision: revision}, {History: 2, Revision: revision}}
}

func (s *script) Layout(context.Context) (*fanout.Layout, error) { return s.layout, nil }
func (*script) Admit(context.Context, string, int) (fanout.Caller, error) {
	return fanout.Caller{}, nil
}
func (s *script) StandAside(context.Context)                     { s.stoodAside.Add(1) }
func (*script) MinSimilarity() float32                           { return 0 }
func (*script) Synonyms() []byte                                 { return nil }
func (*script) Charge(context.Context, int) error                { return nil }
func (s *script) AwaitMirror(_ context.Context, pair token.Pair) { s.mirrorAt(pair) }

func (s *script) BeginFence() gate.PendingFence {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := fence.Fence{Pair: pairAt(s.latest()), Time: time.Now().UnixMicro()}
	return func(context.Context, token.Pair) (fence.Fence, error) { return f, nil }
}

func (s *script) AtSnapshot(_ context.Context, bound token.Token, user string, read func(*mirror.Snapshot)) error {
	s.mu.Lock()
	if s.beforeSnapshot != nil {
		s.beforeSnapshot()
	}
	s.mu.Unlock()
	return s.mirrorAt(bound.Pair).Read(bound, user, read)
}

// mirrorAt moves the mirror no further than it must.
func (s *script) mirrorAt(pair token.Pair) *mirror.Mirror {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mirrored = min(s.latest(), max(s.mirrored, pair[0].Revision, pair[1].Revision))
	if s.mirrors[s.mirrored] == nil {
		s.mirrors[s.mirrored] = s.newMirror(s.mirrored)
	}
	return s.mirrors[s.mirrored]
}

func (s *script) newMirror(revision uint64) *mirror.Mirror {
	parent := func(object, folder string) *wire.Op {
		return &wire.Op{Key: keys.FactKey(object, keys.Parent, ""), Value: []byte(folder)}
	}
	rules := []*wire.Op{
		{
			Key: keys.FactKey("folder:top", keys.Viewer, "user:ana"),
		},
		parent("folder:a", "top"),
		parent("folder:b", "top"),
	}
	var versions []*wire.Op
	for at := uint64(1); at < revision && s.replaysSaves; at++ {
		for doc, f := range s.states[at] {
			versions = append(versions, &wire.Op{Key: keys.VersionKey(doc), Value: encode(&wire.Version{Content: f.blob.Key().ID})})
		}
	}
	for doc, f := range s.states[revision] {
		v := &wire.Version{
			Number:          1,
			Content:         f.blob.Key().ID,
			Chunks:          uint32(len(f.scores)),
			RetractedChunks: f.retracted,
		}
		if f.isCleared {
			v.Marked, v.TitleCheck = keys.RetractedExtent(v), &wire.TitleCheck{RetractedChunks: uint32(len(f.retracted))}
		}
		if f.withheld != nil {
			v.WithheldValues, v.Written = f.withheld, f.withheldAt
		}
		if f.patched > 0 {
			v.Number, v.Written, v.TextSince = f.patched, f.patched, 1
		}
		rules = append(rules, parent("doc:"+doc, f.folder))
		versions = append(versions, &wire.Op{Key: keys.VersionKey(doc), Value: encode(v)})
	}
	m, at := mirror.New(), pairAt(revision)
	require.NoError(s.t, m.Load(token.Permissions, rules))
	require.NoError(s.t, m.Load(token.Versions, versions))
	m.Start([2]*wire.Position{{Point: at[0].Wire()}, {Point: at[1].Wire()}})
	return m
}

func encode(m transport.Message) []byte {
	encoded, _ := m.MarshalVT()
	return encoded
}

// A fakeShard is the one replica of a shard, and the calls to it.
type fakeShard struct {
	*script
	number  int
	running *sync.WaitGroup
}

func (fakeShard) Close()  {}
func (fakeShard) Flush()  {}
func (fakeShard) Cancel() {}

func (fakeShard) Receiving() bool { return false }

func (n fakeShard) QueuePatiently(m wire.Method, body []byte, limit time.Duration, done func([]byte, error)) transport.Call {
	return n.Queue(m, body, limit, done)
}

func (n fakeShard) Queue(m wire.Method, body []byte, _ time.Duration, done func([]byte, error)) transport.Call {
	body = slices.Clone(body)
	n.running.Go(func() {
		if m == wire.MethodFetch && n.onFetch != nil {
			n.onFetch()
		}
		if delay := n.delay.Load(); delay > 0 {
			time.Sleep(time.Duration(delay))
		}
		done(n.answer(m, body))
	})
	return n
}

func (n fakeShard) answer(m wire.Method, body []byte) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if m == wire.MethodSearch && n.beforeSearch != nil {
		n.beforeSearch()
	}
	if m != wire.MethodSearch && n.beforeOtherCall != nil {
		n.beforeOtherCall()
	}
	progress := &wire.Progress{
		Permissions:        n.indexed,
		Versions:           n.indexed,
		PermissionsHistory: 1,
		VersionsHistory:    2,
		Covers:             make([]byte, keys.Partitions/8),
	}
	if n.fetchesPatches && n.indexed < n.latest() {
		progress.VersionsBegun, progress.VersionsLacked = n.latest(), n.latest()
	}
	for partition, owner := range n.layout.Placement.Owner {
		if int(owner) == n.number {
			keys.Set(progress.Covers).Add(keys.Bucket(partition))
		}
	}
	switch {
	case n.number == n.downShard:
		return nil, context.DeadlineExceeded
	case m == wire.MethodSearch:
		var req wire.ShardSearchRequest
		err := req.UnmarshalVT(body)
		n.searches++
		if req.Keywords != nil || len(req.SampleTerms) > 0 {
			if req.Listing != nil && n.listsFromOutdatedPostings {
				return encode(&wire.ShardSearchResponse{Listing: &wire.Listing{}, Progress: progress, OutdatedPostings: true}), err
			}
			return n.answerWords(&req, progress)
		}
		if req.Listing != nil {
			return encode(&wire.ShardSearchResponse{Listing: n.listAll(&req), Progress: progress}), err
		}
		return encode(&wire.ShardSearchResponse{Candidates: n.propose(&req), Progress: progress}), err
	case m == wire.MethodFetch:
		var req wire.FetchRequest
		err, resp := req.UnmarshalVT(body), &wire.FetchResponse{}
		n.fetches++
		labelled := contentSet{}
		for _, ref := range req.Refs {
			if req.Whole {
				resp.Items = append(resp.Items, n.fileOf(ref.Document, ref.Content).blob)
				continue
			}
			passage := n.passageOf(ref.Document, ref.Content, ref.Chunk)
			if n.isFaithful && passage != nil && !labelled.add(ref.Content) {
				passage = content.CutLabel(passage)
			}
			resp.Items = append(resp.Items, passage)
		}
		return encode(resp), err
	}
	return encode(progress), nil
}

func (n fakeShard) has(doc string) bool {
	return n.layout.Home(doc) == n.number && (!n.fetchesPatches || n.states[n.latest()][doc].patched <= n.indexed)
}

func (n fakeShard) fileOf(doc string, id uint64) file {
	f := n.states[n.indexed][doc]
	for _, later := range n.states[n.indexed:] { // content is staged before it is indexed
		if staged := later[doc]; (staged.patched > n.indexed || n.replaysSaves) && staged.blob.Key().ID == id {
			f = staged
		}
	}
	return f
}

// passageOf returns nothing for a chunk that the shard knows to be retracted, since it erases those at once.
func (n fakeShard) passageOf(doc string, id uint64, chunk uint32) []byte {
	f := n.fileOf(doc, id)
	if slices.Contains(f.retracted, chunk) {
		return nil
	}
	sealed := f.blob.AppendPassage(nil, int(chunk))
	if n.passage != nil {
		return n.passage(doc, chunk, sealed)
	}
	return sealed
}

func (n fakeShard) propose(req *wire.ShardSearchRequest) (found []*wire.Candidate) {
	if n.tamper != nil {
		n.tamper(req)
	}
	for _, doc := range slices.Sorted(maps.Keys(n.states[n.indexed])) {
		if f := n.states[n.indexed][doc]; n.has(doc) && wantsDocument(req, doc, f) {
			found = append(found, wantedChunks(req, doc, f)...)
		}
	}
	byScore := func(a, b *wire.Candidate) int { return cmp.Compare(b.Score, a.Score) }
	slices.SortStableFunc(found, byScore)
	for n.misses != nil && len(found) > int(req.Limit) && n.misses.IntN(2) == 0 {
		missed := n.misses.IntN(int(req.Limit))
		found = slices.Delete(found, missed, missed+1)
	}
	found = found[:min(len(found), int(req.Limit))]
	for _, c := range found[:min(len(found), int(req.Passages))] {
		c.Passage = n.passageOf(c.Document, c.Content, c.Chunk)
	}
	return found
}

// listAll ignores the request's limit, and lists each document by its first chunk.
func (n fakeShard) listAll(req *wire.ShardSearchRequest) *wire.Listing {
	l := &wire.Listing{}
	for _, doc := range slices.Sorted(maps.Keys(n.states[n.indexed])) {
		if f := n.states[n.indexed][doc]; n.has(doc) && wantsDocument(req, doc, f) {
			addListed(l, doc, f.blob.Key().ID, 0)
		}
	}
	return l
}

func addListed(l *wire.Listing, doc string, content uint64, chunk uint32) {
	l.Names += doc
	l.NameEnds, l.Contents = append(l.NameEnds, uint32(len(l.Names))), append(l.Contents, content)
	l.Chunks, l.Flags, l.SortKeys = append(l.Chunks, chunk), append(l.Flags, 0), append(l.SortKeys, nil)
}

func wantsDocument(req *wire.ShardSearchRequest, doc string, f file) bool {
	has := func(names [][]byte, name string) bool {
		return slices.ContainsFunc(names, func(b []byte) bool { return string(b) == name })
	}
	s, where := req.Selection, metadata.WhereOf(req.Selection.GetWhere())
	for i := range where {
		where[i].Key = "amount"
	}
	within := len(s.GetFolders())+len(s.GetDocuments()) == 0 ||
		has(s.Documents, doc) || has(s.Folders, f.folder) || has(s.Folders, "top")
	passes := slices.Contains(s.GetExempt(), f.blob.Key().ID) || where.Matches(f.blob.Metadata(), nil)
	return within && passes && !slices.Contains(req.Skip, f.blob.Key().ID)
}

func wantedChunks(req *wire.ShardSearchRequest, doc string, f file) (found []*wire.Candidate) {
	id, s := f.blob.Key().ID, req.Selection
	var shown, skipped []uint32
	for i, content := range s.GetShownContents() {
		if content == id {
			shown = append(shown, s.ShownChunks[i])
		}
	}
	for _, ref := range req.SkipChunks {
		if ref.Content == id {
			skipped = append(skipped, ref.Chunk)
		}
	}
	for i, score := range f.scores {
		if chunk := uint32(
			i,
		); f.shows(chunk) && score >= req.Floor &&
			!slices.Contains(slices.Concat(shown, skipped), chunk) {
			found = append(found, &wire.Candidate{Document: doc, Content: id, Chunk: chunk, Score: score})
		}
	}
	if most := int(s.GetMaxPerDocument()); most > 0 {
		slices.SortStableFunc(found, func(a, b *wire.Candidate) int { return cmp.Compare(b.Score, a.Score) })
		found = found[:min(len(found), most-len(shown))]
	}
	return found
}
