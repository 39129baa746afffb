package mirror

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/consistency/access"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	fullSize = 11_000_000
	// maxBatch is the most changes that one write may have.
	maxBatch = 10_000
)

func nth(prefix string, n int) string { return prefix + strconv.Itoa(n) }

func edge(owner string, relation keys.Relation, target string) *wire.Op {
	return &wire.Op{Key: keys.FactKey(owner, relation, target)}
}

func parent(owner, folder string) *wire.Op {
	return &wire.Op{Key: keys.FactKey(owner, keys.Parent, ""), Value: []byte(folder)}
}

func version(doc string, v *wire.Version) *wire.Op {
	value, _ := v.MarshalVT()
	return &wire.Op{Key: keys.VersionKey(doc), Value: value}
}

func put(doc string) *wire.Op { return version(doc, &wire.Version{Number: 1, Content: 1, Chunks: 1}) }

func deleted(op *wire.Op) *wire.Op { return &wire.Op{Key: op.Key, Deleted: true} }

func opsOf(n int, op func(i int) *wire.Op) []*wire.Op {
	ops := make([]*wire.Op, n)
	for i := range ops {
		ops[i] = op(i)
	}
	return ops
}

func started(m *Mirror) *Mirror {
	at := &wire.Position{Point: &wire.Point{History: 1, Revision: 1}}
	m.Start([2]*wire.Position{at, at})
	return m
}

// write gives the mirror one revision, and returns how long it took. A search that arrives meanwhile waits for it.
func write(t testing.TB, m *Mirror, s token.Store, ops ...*wire.Op) time.Duration {
	at := m.Progress().Received[s].Revision
	change := &wire.Change{Revision: at + 1, Stamp: &wire.Point{}, Ops: ops}
	began := time.Now()
	m.Offer(s, &wire.Batch{History: 1, After: at, Through: at + 1, Changes: []*wire.Change{change}})
	took := time.Since(began)
	require.NoError(t, m.Progress().Err)
	return took
}

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// largeMirror has full-size documents in folders of 27 subfolders each, and a user in 60 of 6,000 groups.
func largeMirror(b *testing.B, folders int) *Mirror {
	m := New()
	r := rand.New(rand.NewPCG(1, 1))
	group := func() string { return nth("group:", r.IntN(6000)) }
	var pages [2][]*wire.Op
	flush := func(s token.Store) {
		require.NoError(b, m.Load(s, pages[s]))
		pages[s] = pages[s][:0]
	}
	load := func(s token.Store, op *wire.Op) {
		pages[s] = append(pages[s], op)
		if len(pages[s]) == maxBatch {
			flush(s)
		}
	}
	for range 60 {
		load(token.Permissions, edge("user:ana", keys.MemberOf, group()))
	}
	for f := range folders {
		load(token.Permissions, edge(nth("folder:f", f), keys.Viewer, group()))
		if f >= 27 {
			load(token.Permissions, parent(nth("folder:f", f), nth("f", f/27-1)))
		}
	}
	var partitions [keys.Partitions][]int32
	for d := range fullSize {
		p := keys.Partition(nth("d", d))
		partitions[p] = append(partitions[p], int32(d))
	}
	for _, d := range slices.Concat(partitions[:]...) {
		load(token.Versions, put(nth("d", int(d))))
		load(token.Permissions, parent(nth("doc:d", int(d)), nth("f", r.IntN(folders))))
		if r.IntN(10) < 3 {
			load(token.Permissions, edge(nth("doc:d", int(d)), keys.Viewer, group()))
		}
	}
	flush(token.Permissions)
	flush(token.Versions)
	return started(m)
}

func recheck(b *testing.B, m *Mirror, user string, docs []string) {
	err := m.Read(token.Token{}, user, func(snap *Snapshot) {
		snap.Warm(len(docs), func(i int) string { return docs[i] })
		for _, doc := range docs {
			snap.Recheck(doc, access.Chunk{Content: 1})
		}
	})
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkRecheck rechecks documents of a full-size mirror, which miss every cache.
func BenchmarkRecheck(b *testing.B) {
	r := rand.New(rand.NewPCG(2, 2))
	names := make([]string, 2_000_000)
	for i := range names {
		names[i] = nth("d", r.IntN(fullSize))
	}
	for _, folders := range []int{20_000, 1_000_000} {
		before := liveHeap()
		m := sync.OnceValue(func() *Mirror { return largeMirror(b, folders) })
		for _, n := range []int{10, 100} {
			b.Run(fmt.Sprintf("folders=%d/documents=%d", folders, n), func(b *testing.B) {
				m := m()
				for at := 0; b.Loop(); at = (at + n) % len(names) {
					recheck(b, m, "ana", names[at:at+n])
				}
				b.ReportMetric(float64(liveHeap()-before)/fullSize, "B/document")
				runtime.KeepAlive(m)
			})
		}
	}
}

// BenchmarkStalls times the writes and reads that keep a full-size mirror busy for longest.
// Each case runs a fixed number of times, so give it -benchtime 1x.
func BenchmarkStalls(b *testing.B) {
	m := largeMirror(b, 1_000_000)
	r := rand.New(rand.NewPCG(3, 3))
	report := func(name string, rounds int, round func(n int) time.Duration) {
		runtime.GC()
		var took []time.Duration
		for n := range rounds {
			took = append(took, round(n).Round(10*time.Microsecond))
		}
		slices.Sort(took)
		fmt.Printf("%-50s median %-9v p90 %-9v longest %v\n", name, took[rounds/2], took[rounds*9/10], took[rounds-1])
	}
	writes := func(name string, rounds int, s token.Store, op func(i int) *wire.Op) {
		report(name, rounds, func(n int) time.Duration {
			return write(b, m, s, opsOf(maxBatch, func(i int) *wire.Op { return op(n*maxBatch + i) })...)
		})
	}
	reads := func(name, user, prefix string) {
		docs := make([]string, 1000)
		for i := range docs {
			docs[i] = nth(prefix, i)
		}
		report(name, 5, func(int) time.Duration {
			began := time.Now()
			recheck(b, m, user, docs)
			return time.Since(began)
		})
	}
	permit := func(n int, op func(i int) *wire.Op) { write(b, m, token.Permissions, opsOf(n, op)...) }

	viewer := func(i int) *wire.Op { return edge("folder:wide", keys.Viewer, nth("user:u", i)) }
	writes("add 10,000 viewers to one folder", 5, token.Permissions, viewer)
	permit(1000, func(i int) *wire.Op { return parent(nth("doc:wide", i), "wide") })
	reads("recheck 1,000 under 50,000 viewers", "ana", "wide")
	permit(5000, func(i int) *wire.Op { return edge("user:busy", keys.MemberOf, nth("group:g", i)) })
	reads("the same, for a user in 5,000 groups", "busy", "wide")
	writes("remove 10,000 of those viewers", 3, token.Permissions, func(i int) *wire.Op { return deleted(viewer(i)) })
	reads("recheck 1,000 anywhere", "ana", "d")
	permit(256_000, func(i int) *wire.Op { return parent(nth("folder:deep", i), nth("deep", i+1000)) })
	permit(1000, func(i int) *wire.Op { return parent(nth("doc:deep", i), nth("deep", i%10*1000)) })
	reads("recheck 1,000 in one chain 256 deep", "ana", "deep")
	permit(1000, func(i int) *wire.Op { return parent(nth("doc:deep", i), nth("deep", i)) })
	reads("recheck 1,000, each in its own chain 256 deep", "ana", "deep")

	writes("add 10,000 members to a group", 3, token.Permissions, func(i int) *wire.Op {
		return edge(nth("user:u", i), keys.MemberOf, "group:all")
	})
	writes("move 10,000 documents", 30, token.Permissions, func(int) *wire.Op {
		return parent(nth("doc:d", r.IntN(fullSize)), nth("f", r.IntN(1_000_000)))
	})
	writes("replace 10,000 documents", 30, token.Versions, func(int) *wire.Op {
		return put(nth("d", r.IntN(fullSize)))
	})
	folder := func(i int) *wire.Op { return edge(nth("folder:new", i), keys.Viewer, nth("group:new", i)) }
	writes("make 10,000 folders and groups, to a million", 100, token.Permissions, folder)
	writes("remove them", 100, token.Permissions, func(i int) *wire.Op { return deleted(folder(i)) })
	writes("put 10,000 new documents, to 17 million", 600, token.Versions, func(i int) *wire.Op {
		return put(nth("new", i))
	})
	report("retract 100,000 chunks", 5, func(int) time.Duration {
		v := &wire.Version{Number: 1, Content: 1, Chunks: 200_000}
		for i := range uint32(100_000) {
			v.RetractedChunks = append(v.RetractedChunks, 2*i)
		}
		return write(b, m, token.Versions, version("d0", v))
	})
}

// BenchmarkLoad loads a quarter of a full-size mirror from pages that are in the order of a scan.
func BenchmarkLoad(b *testing.B) {
	const documents, folders, pageOps = fullSize / 4, 250_000, 1000
	r := rand.New(rand.NewPCG(4, 4))
	var ops [2][]*wire.Op
	for d := range documents {
		ops[token.Versions] = append(ops[token.Versions], put(nth("claim-", d)))
		rules := []*wire.Op{parent(nth("doc:claim-", d), nth("f", r.IntN(folders)))}
		if d%3 == 0 {
			rules = append(rules, edge(nth("doc:claim-", d), keys.Viewer, nth("group:", r.IntN(6000))))
		}
		ops[token.Permissions] = append(ops[token.Permissions], rules...)
	}
	var pages [2][][]byte
	for s := range ops {
		slices.SortFunc(ops[s], func(a, b *wire.Op) int { return bytes.Compare(a.Key, b.Key) })
		for page := range slices.Chunk(ops[s], pageOps) {
			encoded, _ := (&wire.ScanResponse{Ops: page}).MarshalVT()
			pages[s] = append(pages[s], encoded)
		}
	}
	b.ReportAllocs()
	for b.Loop() {
		m := New()
		for _, s := range token.Stores {
			for _, encoded := range pages[s] {
				b.StopTimer()
				var page wire.ScanResponse
				require.NoError(b, page.UnmarshalVT(encoded))
				b.StartTimer()
				require.NoError(b, m.Load(s, page.Ops))
			}
		}
	}
}
