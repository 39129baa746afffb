package shard

import (
	"flag"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/metadata"
)

var (
	corpusRows = flag.Int("rows", 500_000, "chunks in the benchmarks' shard; 7500000 is full size")
	library    = flag.Bool("library", false, "open a sixth of the benchmarks' corpus to all staff")
	uniform    = flag.Bool("uniform", false, "benchmark uniform vectors, not clustered ones")
)

// A corpus is a Larkmoor world as one shard's Source. Its blobs are outside the
// heap, as a node's are. The low half of a content id is the document's number.
type corpus struct {
	*larkmoor.World
	blobs []content.Blob
	names sync.Map // user: hashed principals
}

func newCorpus(b testing.TB, rows int) *corpus {
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: rows, Uniform: *uniform, Library: *library})
	require.NoError(b, err)
	return corpusOf(b, world)
}

func corpusOf(b testing.TB, world *larkmoor.World) *corpus {
	blobBytes := 500
	if world.Claims > 0 {
		blobBytes = 1600
	}
	c := &corpus{World: world, blobs: make([]content.Blob, world.Documents)}
	var makers sync.WaitGroup
	for first, step := 0, min(4, runtime.GOMAXPROCS(0)); first < step; first++ {
		arena, err := unix.Mmap(-1, 0, 1<<20+blobBytes*world.Chunks/step, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, unix.Munmap(arena)) })
		makers.Go(func() {
			for i, free := first, arena; i < len(c.blobs); i += step {
				d := c.Doc(uint32(i))
				n := copy(free, sealer.Encode(uint64(i), c.Document(&d, 0, d.Expires)))
				c.blobs[i], free = free[:n], free[n:]
			}
		})
	}
	makers.Wait()
	return c
}

func (c *corpus) Read(key content.Key) (content.Blob, error) { return c.blobs[uint32(key.ID)], nil }

func (c *corpus) Prefetch([]Hit, Turn) {}

func (c *corpus) Vector(key content.Key, chunk uint32, into []float32) bool {
	return embed.ChunkVector(c.blobs[uint32(key.ID)], int(chunk), into)
}

func (c *corpus) Metadata(key content.Key, _ uint32) (values map[string]string, lists metadata.Lists, ok bool) {
	values, lists = c.blobs[uint32(key.ID)].AllMetadata()
	return values, lists, true
}

func (c *corpus) Text(key content.Key, chunk uint32) (title, text string, ok bool) {
	blob := c.blobs[uint32(key.ID)]
	return blob.Title(), blob.Text(int(chunk)), true
}

func (c *corpus) update(doc, edition int) Update {
	d := c.Doc(uint32(doc))
	v := &wire.Version{Content: uint64(edition)<<32 | uint64(doc), Chunks: d.Chunks}
	if d.Expires != larkmoor.Never {
		v.Expires = &d.Expires
	}
	return Update{larkmoor.DocumentID(d.ID), v}
}

func opsOf(changes ...*picketv1.PermissionChange) (ops []*wire.Op) {
	relations := map[string]keys.Relation{"viewer": keys.Viewer, "blocked": keys.Blocked, "requires": keys.Requires, "inherit": keys.NoInherit}
	for _, change := range changes {
		r := change.GetAdd()
		if r == nil {
			r = change.GetRemove()
		}
		if r.GetUntil() != nil && r.Relation == "viewer" {
			ops = append(ops, &wire.Op{Key: keys.FactKey(r.Object, keys.ViewerEnd, r.Subject), Value: keys.EndValue(r.Until.AsTime().UnixMicro())})
		}
		switch l := change.GetSetLevel(); {
		case l != nil:
			ops = append(ops, &wire.Op{Key: keys.FactKey(l.Object, keys.Level, ""), Value: []byte{byte(l.GetLevel())}})
		case r.Relation == "parent":
			ops = append(ops, &wire.Op{Key: keys.FactKey(r.Object, keys.Parent, ""), Value: []byte(r.Subject[len("folder:"):])})
		case r.Relation != "member":
			ops = append(ops, &wire.Op{Key: keys.FactKey(r.Object, relations[r.Relation], r.Subject), Deleted: change.GetAdd() == nil})
		}
	}
	return ops
}

// A parcel is the rules and versions of some documents.
type parcel struct {
	rules   []*wire.Op
	updates []Update
	rows    int
}

// parcels yields the organisation, and then the documents so many at a time.
func (c *corpus) parcels(size int, rules func(*larkmoor.Doc) larkmoor.Changes, each func(parcel)) {
	each(parcel{rules: opsOf(c.Organisation()...)})
	for first := 0; first < c.Documents; first += size {
		var p parcel
		for doc := first; doc < min(first+size, c.Documents); doc++ {
			d := c.Doc(uint32(doc))
			p.rules, p.updates = append(p.rules, opsOf(rules(&d)...)...), append(p.updates, c.update(doc, 0))
			p.rows += int(d.Chunks)
		}
		each(p)
	}
}

func usualRules(d *larkmoor.Doc) larkmoor.Changes { return d.AppendRules(nil) }

// requests makes searches by one kind of user, each with its own vector.
func (c *corpus) requests(kind larkmoor.Kind, n int, limit uint32) (reqs []*wire.ShardSearchRequest) {
	for i, users := 0, c.UsersOf(kind); i < n; i++ {
		user, vector := users[i%min(len(users), 1000)], new(larkmoor.Vector)
		c.Query(uint64(kind), uint64(i), vector)
		reqs = append(reqs, c.request(user, vector, limit))
	}
	return reqs
}

func (c *corpus) request(user uint32, vector *larkmoor.Vector, limit uint32) *wire.ShardSearchRequest {
	if _, ok := c.names.Load(user); !ok {
		var names [][]byte
		for _, name := range c.Principals(user) {
			names = append(names, []byte(name))
		}
		c.names.Store(user, names)
	}
	principals, _ := c.names.Load(user)
	return &wire.ShardSearchRequest{
		Vector: vector[:], Limit: limit, Floor: -2, Principals: principals.([][]byte),
		Level: uint32(c.Users[user].Level), Time: 1.8e15,
	}
}

// recall compares searches with exact ones over the rows that the shard allows.
func recall(s *Shard, reqs []*wire.ShardSearchRequest) float64 {
	v := s.acquire()
	defer v.release()
	found, wanted := 0, 0
	var vector [64]float32
	for i, best := range exactScores(s, v, reqs) {
		wanted += len(best)
		for _, h := range s.Search(reqs[i]) {
			if s.source.Vector(h.Key, h.Chunk, vector[:]); dot(vector[:], reqs[i].Vector) >= best[0] {
				found++
			}
		}
	}
	return float64(found) / float64(max(wanted, 1))
}

// exactScores returns each search's best scores, lowest first, reading each row once.
func exactScores(s *Shard, v *view, reqs []*wire.ShardSearchRequest) [][]float32 {
	best, searchers := make([][]float32, len(reqs)), make([]*searcher, len(reqs))
	for i, req := range reqs {
		searchers[i] = newSearcher(s)
		searchers[i].start(v, req)
	}
	var vector [64]float32
	for p := range v.parts {
		possible := make([]bool, len(reqs))
		for i, q := range searchers {
			q.part = &v.parts[p]
			q.plan() // which readies allows
			possible[i] = q.resolveWhere()
		}
		for row := range uint32(v.parts[p].Rows()) {
			read := false
			for i, q := range searchers {
				if !possible[i] || !q.allows(row) {
					continue
				}
				if !read {
					key, chunk := q.part.ChunkAt(row)
					read = s.source.Vector(key, chunk, vector[:])
				}
				if score, full := dot(vector[:], q.req.Vector), len(best[i]) == int(q.req.Limit); !full || score > best[i][0] {
					at, _ := slices.BinarySearch(best[i], score)
					best[i] = slices.Insert(best[i], at, score)
					best[i] = best[i][max(0, len(best[i])-int(q.req.Limit)):]
				}
			}
		}
	}
	return best
}
