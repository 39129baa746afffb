package shard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/vector"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/metadata"
)

var (
	quiet  = slog.New(slog.DiscardHandler)
	sealer = content.NewSealer([]byte("a secret for tests"))

	// longSpace has the engine for long vectors.
	longSpace = embed.Space{Dimensions: 200}

	// small makes a few hundred rows go through every kind of merge.
	small = tuning{
		shareRows: 8, stripedRows: 32, signsPerNanosecond: defaultTuning.signsPerNanosecond,
		batchRows: 40, tailRows: 8, saveRows: 16, costlyRows: 128, minorRows: 64, backlog: 6,
		refusals: 1, documents: 4, graftWork: 30, largePostings: 24_000, heapPostings: 1 << 20,
		batchBytes: 64 << 10, retryPause: 5 * time.Millisecond, freeBytes: freeBytes, inForce: func(uint32) bool { return true },
		engineFor:   defaultTuning.engineFor,
		rewriteRate: 1e9, loadRatio: 0.25, quietRatio: 2, parallelRows: 20, rankingAllowance: 1,
	}
)

// memory is a Source that counts its reads.
type memory struct {
	blobs sync.Map
	reads atomic.Int64
	// texts counts the reads of single chunks.
	texts atomic.Int64
}

func (m *memory) Read(key content.Key) (content.Blob, error) {
	m.reads.Add(1)
	if blob, ok := m.blobs.Load(key); ok {
		return blob.(content.Blob), nil
	}
	return nil, errors.New("no such content")
}

func (m *memory) Prefetch([]Hit, Turn) {}

func (m *memory) Vector(key content.Key, chunk uint32, into []float32) bool {
	blob, ok := m.blobs.Load(key)
	return ok && embed.ChunkVector(blob.(content.Blob), int(chunk), into)
}

func (m *memory) Metadata(key content.Key, _ uint32) (values map[string]string, lists metadata.Lists, ok bool) {
	blob, ok := m.blobs.Load(key)
	if ok {
		values, lists = blob.(content.Blob).AllMetadata()
	}
	return values, lists, ok
}

func (m *memory) Text(key content.Key, chunk uint32) (title, text string, ok bool) {
	m.texts.Add(1)
	blob, ok := m.blobs.Load(key)
	if !ok {
		return "", "", false
	}
	return blob.(content.Blob).Title(), blob.(content.Blob).Text(int(chunk)), true
}

// A twin passes changes to a shard, and answers the same searches naively.
type twin struct {
	t      *testing.T
	rng    *rand.Rand
	dir    string
	source *memory
	space  embed.Space
	tuning tuning
	shard  *Shard
	puts   uint64
	// wallsOnly makes half of a world's parents pass down no grants.
	wallsOnly bool
	// limits gives a world required groups, ends and "inherit false".
	limits bool
	// departures gives a world those.
	departures bool

	// engine and alone belong to similarityAlone.
	engine vector.Searcher
	alone  map[content.Key]vector.Set

	facts    map[string]*wire.Op // by key
	required map[string][]string // the groups that each object has ever required
	frozen   map[string]*wire.Frozen
	pending  []*wire.Op
	versions map[string]*wire.Version
}

func newTwin(t *testing.T, seed uint64, tuning tuning) *twin {
	return newTwinIn(t, embed.DefaultSpace, seed, tuning)
}

func newTwinIn(t *testing.T, space embed.Space, seed uint64, tuning tuning) *twin {
	w := &twin{
		space: space,
		t:     t, rng: rand.New(rand.NewPCG(seed, 0)), dir: t.TempDir(), source: &memory{}, tuning: tuning,
		facts: map[string]*wire.Op{}, required: map[string][]string{}, versions: map[string]*wire.Version{},
		frozen: map[string]*wire.Frozen{},
	}
	w.shard = open(w.dir, w.space, w.source, quiet, tuning)
	w.shard.Settle()
	t.Cleanup(func() { w.shard.Close() })
	return w
}

// set queues a fact for the next flush.
func (w *twin) set(object string, relation keys.Relation, target string, present bool) {
	op := &wire.Op{Key: keys.FactKey(object, relation, target), Deleted: !present}
	if relation == keys.Parent || relation == keys.Level {
		op.Key = keys.FactKey(object, relation, "")
		if present {
			op.Value = []byte(target)
		}
	}
	if relation == keys.Requires && !slices.Contains(w.required[object], target) {
		w.required[object] = append(w.required[object], target)
	}
	w.pending = append(w.pending, op)
	if delete(w.facts, string(op.Key)); present {
		w.facts[string(op.Key)] = op
	}
}

// setWallsOnlyParent is set for a parent that passes down no grants.
func (w *twin) setWallsOnlyParent(object, folder string) {
	w.set(object, keys.Parent, string(keys.WallsOnlyValue([]byte(folder), nil)), true)
}

func (w *twin) flush() {
	require.NoError(w.t, w.shard.ApplyRules(w.pending))
	w.pending = nil
}

func (w *twin) vector() []float32 {
	v, norm := make([]float32, w.space.Dimensions), 0.0
	for i := range v {
		v[i] = float32(w.rng.NormFloat64())
		norm += float64(v[i] * v[i])
	}
	for i := range v {
		v[i] /= float32(math.Sqrt(norm))
	}
	return v
}

// put stores new content, and returns the update that would make it searchable.
func (w *twin) put(name string, chunks int, metadata map[string]string) Update {
	doc, words := &picketv1.Document{Id: name, Metadata: metadata}, rand.New(rand.NewPCG(w.puts, 1))
	w.puts++
	doc.Title = prose(words, words.IntN(3))
	for range chunks {
		doc.Chunks = append(doc.Chunks, &picketv1.Chunk{Text: prose(words, 1+words.IntN(8)), Vector: w.vector()})
	}
	u := Update{name, &wire.Version{Content: w.rng.Uint64(), Chunks: uint32(chunks)}}
	w.source.blobs.Store(u.content(), sealer.Encode(u.Version.Content, doc))
	return u
}

func (w *twin) update(updates ...Update) {
	for _, u := range updates {
		if delete(w.versions, u.Doc); u.Version != nil {
			w.versions[u.Doc] = u.Version
		}
	}
	require.Empty(w.t, w.shard.SetVersions(updates))
}

// restart closes the shard, calls between, and loads rules and versions in either order.
func (w *twin) restart(between func()) {
	w.shard.Close()
	between()
	w.shard = open(w.dir, w.space, w.source, quiet, w.tuning)
	require.Zero(w.t, w.shard.Stats().Rows)
	w.awaitOpened()
	for _, key := range slices.Sorted(maps.Keys(w.facts)) {
		w.pending = append(w.pending, w.facts[key])
	}
	if w.rng.IntN(2) == 0 {
		require.NoError(w.t, w.shard.LoadRules(w.pending))
		w.pending = nil
	}
	var updates []Update
	for _, name := range slices.Sorted(maps.Keys(w.versions)) {
		updates = append(updates, Update{name, w.versions[name]})
	}
	w.update(updates...)
	w.flush()
}

// awaitOpened waits until the saved postings have been checked.
func (w *twin) awaitOpened() {
	require.Eventually(w.t, func() bool {
		w.shard.mu.Lock()
		defer w.shard.mu.Unlock()
		return !slices.ContainsFunc(w.shard.segments, func(seg *segment) bool { return seg.busy })
	}, time.Minute, time.Millisecond)
}

func (w *twin) awaitMerges() {
	require.Eventually(w.t, func() bool { return !w.shard.Stats().Merging }, time.Minute, time.Millisecond)
}

func (w *twin) value(object string, relation keys.Relation) []byte {
	return w.facts[string(keys.FactKey(object, relation, ""))].GetValue()
}

// chain returns an object and the folders above it. The grants of so many of the first reach it.
func (w *twin) chain(object string) (chain []string, granting int) {
	for cut := false; ; {
		if chain = append(chain, object); !cut {
			granting++
		}
		op := w.facts[string(keys.FactKey(object, keys.Parent, ""))]
		if op == nil {
			return chain, granting
		}
		parent, err := keys.ParseFact(op.Key, op.Value)
		require.NoError(w.t, err)
		object, cut = "folder:"+string(parent.Target), cut || parent.WallsOnly
	}
}

// A query is a search, with its names as strings.
type query struct {
	*wire.ShardSearchRequest
	names  []string
	left   map[string]int64 // the epoch of each group that the user has left
	filter map[string]string
	where  metadata.Where
}

func (w *twin) query(limit uint32, principals ...string) *query {
	q := &query{ShardSearchRequest: &wire.ShardSearchRequest{Vector: w.vector(), Limit: limit, Floor: -2}, names: principals}
	for _, name := range principals {
		q.Principals = append(q.Principals, []byte(name))
	}
	return q
}

func (q *query) require(key, value string) {
	if q.filter == nil {
		q.filter = map[string]string{}
	}
	q.filter[key] = value
	q.Selection = selecting(q.filter, nil)
}

func selecting(filter map[string]string, where map[string]*picketv1.Condition) *wire.Selection {
	parsed, err := metadata.Parse(filter, where)
	if err != nil {
		panic(err)
	}
	return &wire.Selection{Where: parsed.Wire()}
}

func (w *twin) permits(q *query, doc string) (viewer bool) {
	chain, granting := w.chain("doc:" + doc)
	for i, object := range chain {
		if level := w.value(object, keys.Level); level != nil && uint32(level[0]) > q.Level {
			return false
		}
		for _, group := range w.required[object] {
			if w.facts[string(keys.FactKey(object, keys.Requires, group))] != nil && !slices.Contains(q.names, group) {
				return false
			}
		}
		isKeptOut := w.isKeptOut(q, object)
		if isKeptOut && i == 0 {
			return false
		}
		if w.facts[string(keys.FactKey(object, keys.NoInherit, keys.InheritSubject))] != nil || isKeptOut {
			granting = min(granting, i+1)
		}
		for _, name := range q.names {
			if w.facts[string(keys.FactKey(object, keys.Blocked, name))] != nil {
				return false
			}
			if end := w.facts[string(keys.FactKey(object, keys.ViewerEnd, name))]; end != nil && q.Time >= keys.ParseEnd(end.Value) {
				continue
			}
			if i < granting && w.facts[string(keys.FactKey(object, keys.Viewer, name))] != nil {
				viewer = true
			}
		}
	}
	return viewer
}

// visible returns every chunk that a query may find, best first.
func (w *twin) visible(q *query) (hits []Hit) {
	for name, v := range w.versions {
		if v.Retracted || v.Expires != nil && q.Time >= *v.Expires || slices.Contains(q.Skip, v.Content) ||
			!w.permits(q, name) || !w.isWithin(q, name) {
			continue
		}
		key := content.Key{Doc: name, ID: v.Content}
		stored, _ := w.source.blobs.Load(key)
		blob, matches := stored.(content.Blob), true
		if q.where != nil {
			doc := blob.Document()
			matches = q.where.Matches(doc.Metadata, doc.MetadataLists)
		}
		for key, value := range q.filter {
			matches = matches && blob.Metadata()[key] == value
		}
		for chunk := range v.Chunks {
			skipped := slices.ContainsFunc(q.SkipChunks, func(r *wire.ChunkRef) bool {
				return r.Document == name && r.Content == v.Content && r.Chunk == chunk
			})
			if matches && !skipped && !slices.Contains(v.RetractedChunks, chunk) {
				vector := make([]float32, w.space.Dimensions)
				embed.ChunkVector(blob, int(chunk), vector)
				hits = append(hits, Hit{Key: key, Chunk: chunk, Score: dot(vector, q.Vector)})
			}
		}
	}
	slices.SortFunc(hits, func(a, b Hit) int { return cmp.Compare(b.Score, a.Score) })
	return hits
}

// check requires a full answer of visible chunks, none twice, and returns it
// with how many of them belong to the exact answer.
func (w *twin) check(q *query) (hits []Hit, best int) {
	w.t.Helper()
	hits, visible := w.shard.Search(q.ShardSearchRequest), w.visible(q)
	eligible, visible := withoutShown(q, visible, false), withoutShown(q, visible, true)
	require.Len(w.t, hits, min(len(visible), int(q.Limit)))
	require.Equal(w.t, len(hits), len(withoutShown(q, hits, true)), "too many of one document")
	scores := map[string]float32{}
	for _, h := range eligible {
		scores[fmt.Sprint(h.Key, h.Chunk)] = h.Score
	}
	for i, h := range hits {
		score, ok := scores[fmt.Sprint(h.Key, h.Chunk)]
		require.True(w.t, ok, "forbidden or repeated: %v", h)
		require.InDelta(w.t, score, h.Score, 0.01)
		require.True(w.t, i == 0 || hits[i-1].Score >= h.Score, "out of order")
		delete(scores, fmt.Sprint(h.Key, h.Chunk))
		if score >= visible[len(hits)-1].Score {
			best++
		}
	}
	return hits, best
}

func dot(a, b []float32) float32 {
	var sum float64
	for i, x := range a {
		sum += float64(x) * float64(b[i])
	}
	return float32(sum)
}
