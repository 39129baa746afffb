package shard

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

var (
	claimFolders = flag.Int("claims", 1_000_000, "folders that BenchmarkClaimFolders adds")
	churnTime    = flag.Duration("churn", 15*time.Second, "how long BenchmarkClaimFolders times changes")
)

// A claimsShard has each document in the folder of a claim, which lies in the document's usual folder.
type claimsShard struct {
	changer
	folders int
}

func claimName(claim int) string { return fmt.Sprint("claim", claim) }

func viewerOp(object, subject string, present bool) *wire.Op {
	return &wire.Op{Key: keys.FactKey(object, keys.Viewer, subject), Deleted: !present}
}

// applyEach applies n ops, as many at a time as a node's load does.
func (c *claimsShard) applyEach(b *testing.B, n int, op func(i int) *wire.Op) {
	for first := 0; first < n; first += 2000 {
		var ops []*wire.Op
		for i := first; i < min(n, first+2000); i++ {
			ops = append(ops, op(i))
		}
		require.NoError(b, c.shard.ApplyRules(ops))
	}
}

func newClaimsShard(b *testing.B) *claimsShard {
	corpus := newCorpus(b, *corpusRows)
	c := &claimsShard{changer{corpus, nil, rand.New(rand.NewPCG(1, 0))}, max(*claimFolders, corpus.Documents)}
	c.shard = loadCorpus(b, corpus, b.TempDir(), usualRules)
	b.Cleanup(c.shard.Close)
	heap, start := heapBytes(), time.Now()
	c.applyEach(b, c.folders, func(i int) *wire.Op {
		return parentOp("folder:"+claimName(i), fmt.Sprint("f", c.Doc(uint32(i%c.Documents)).Folder))
	})
	took := time.Since(start)
	b.Logf("made %d folders in %v, of %.0f bytes each", c.folders, took, (heapBytes()-heap)/float64(c.folders))
	c.applyEach(b, c.Documents, func(i int) *wire.Op { return parentOp(fmt.Sprint("doc:d", i), claimName(i)) })
	c.applyEach(b, 30_000, func(int) *wire.Op {
		return viewerOp("folder:"+claimName(c.rng.IntN(c.folders)), "group:handlers", true)
	})
	c.applyEach(b, 45_000, func(i int) *wire.Op { return viewerOp("doc:d0", fmt.Sprint("user:wide", i), true) })
	time.Sleep(time.Second) // for the backlog
	mergeAll(c.shard)
	return c
}

func (c *claimsShard) makeOrMove() error {
	claim := c.rng.IntN(c.folders)
	if c.rng.IntN(2) == 0 {
		claim = c.folders
		c.folders++
	}
	return c.move("folder:"+claimName(claim), c.leaf())
}

func (c *claimsShard) grantOneMore() error {
	return c.shard.ApplyRules([]*wire.Op{
		viewerOp("folder:"+claimName(c.rng.IntN(c.folders)), "group:handlers", true),
		viewerOp("doc:d0", fmt.Sprint("user:wide", c.rng.IntN(45_000)), c.rng.IntN(2) == 0),
	})
}

// timeChanges makes 1,000 changes a second during a task, and reports how long the calls took.
func (c *claimsShard) timeChanges(b *testing.B, task func()) {
	changes := []func() error{
		c.makeOrMove, c.newVersion, c.toggle, c.toggle, c.toggle,
		c.makeOrMove, c.moveDocument, c.toggle, c.toggle, c.toggle,
	}
	var times []time.Duration
	stop := every(1000, func(time.Time) {
		start := time.Now()
		if err := changes[len(times)%len(changes)](); err != nil {
			b.Error(err)
		}
		times = append(times, time.Since(start))
	})
	for b.Loop() {
		task()
	}
	stop()
	reportTimes(b, times)
	fast, _ := slices.BinarySearch(times, 10*time.Millisecond)
	b.ReportMetric(float64(len(times)-fast), "over-10ms")
	b.ReportMetric(float64(slices.Max(times).Microseconds()), "max-µs")
}

func (c *claimsShard) timeSearches(b *testing.B, name string) {
	eachKind(b, c.corpus, c.shard, name, 5, nil)
	b.Run(name+"/30000folders", func(b *testing.B) {
		reqs := c.requests(larkmoor.Staff, 100, 5)
		for _, req := range reqs {
			req.Principals = [][]byte{[]byte("group:handlers")}
		}
		timeSearches(b, c.shard, reqs)
	})
}

// BenchmarkClaimFolders times searches and changes among a million folders, before and after their order decays.
func BenchmarkClaimFolders(b *testing.B) {
	c := newClaimsShard(b)
	c.timeSearches(b, "fresh")
	b.Run("changes", func(b *testing.B) { c.timeChanges(b, func() { time.Sleep(*churnTime) }) })
	c.timeSearches(b, "grafted")
	b.Run("changesMerging", func(b *testing.B) { c.timeChanges(b, func() { mergeAll(c.shard) }) })
	b.Run("wideRules", func(b *testing.B) {
		var times []time.Duration
		for b.Loop() {
			start := time.Now()
			require.NoError(b, c.grantOneMore())
			times = append(times, time.Since(start))
		}
		reportTimes(b, times)
	})
	b.Run("remove10000", func(b *testing.B) {
		for present := false; b.Loop(); present = !present {
			c.applyEach(b, 10_000, func(i int) *wire.Op {
				return viewerOp("doc:d0", fmt.Sprint("user:wide", i), present)
			})
		}
	})
	// Moving 7% of the folders is just short of what starts a merge.
	c.applyEach(b, c.folders*7/100, func(int) *wire.Op {
		return parentOp("folder:"+claimName(c.rng.IntN(c.folders)), fmt.Sprint("f", c.leaf()))
	})
	time.Sleep(2 * time.Second)
	c.timeSearches(b, "decayed")
}
