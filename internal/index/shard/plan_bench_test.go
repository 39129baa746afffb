package shard

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/client"
	"larkmoor.example/picket/internal/index/vector/nearest"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
)

var withLimits = flag.Bool("limits", false, "give BenchmarkPlan's claims the limits of picket bench --limits")

// BenchmarkPlan times the plans of one shard of the claims workload, and whole searches by vector. Each search starts
// with cold caches, as it does on a node. The rows have no text, so a shard of full size is quick to make.
func BenchmarkPlan(b *testing.B) {
	c, s := openTextless(b)
	defer s.Close()
	planAll := func(req *wire.ShardSearchRequest) (runs, rows int) {
		v := s.acquire()
		defer v.release()
		q := s.searchers.Get().(*searcher)
		q.start(v, req)
		for i := range v.parts {
			q.part = &v.parts[i]
			plan := q.plan()
			runs, rows = runs+len(plan), rows+nearest.CountRows(plan)
		}
		q.finish()
		return runs, rows
	}
	b.Run("byWords", func(b *testing.B) {
		c.timeCold(b, func(req *wire.ShardSearchRequest) (runs, rows int) {
			req.Vector, req.Keywords = nil, &wire.Keywords{}
			return planAll(req)
		})
	})
	b.Run("filtered", func(b *testing.B) {
		var selections []*wire.Selection
		for i := uint64(0); len(selections) < 1000; i++ {
			q, where := c.TypedQuery(1, i), client.Where{}
			for _, r := range q.Ranges {
				where[r.Key] = client.Between(r.First, r.Last)
			}
			if len(where)+len(q.Filter) > 0 {
				selections = append(selections, selecting(q.Filter, where))
			}
		}
		next := 0
		c.timeCold(b, func(req *wire.ShardSearchRequest) (runs, rows int) {
			next++
			req.Vector, req.Keywords, req.Selection = nil, &wire.Keywords{}, selections[next%len(selections)]
			return planAll(req)
		})
	})
	b.Run("byVector", func(b *testing.B) { c.timeCold(b, planAll) })
	b.Run("searchByVector", func(b *testing.B) {
		c.timeCold(b, func(req *wire.ShardSearchRequest) (runs, rows int) { return 0, len(s.Search(req)) })
	})
}

// A textlessCorpus has all that a plan depends on, and vectors.
type textlessCorpus struct{ *madeCorpus }

func (c textlessCorpus) Read(key content.Key) (content.Blob, error) {
	d := c.Doc(uint32(key.ID))
	document := c.Document(&d, 0, d.Expires)
	for _, chunk := range document.Chunks {
		chunk.Text = "."
	}
	return sealer.Encode(key.ID, document), nil
}

func (c textlessCorpus) timeCold(b *testing.B, search func(*wire.ShardSearchRequest) (runs, rows int)) {
	type tally struct {
		times      []time.Duration
		runs, rows int
	}
	evictor, tallies := make([]byte, 4<<20), map[string]tally{}
	for b.Loop() {
		for i := range uint64(*typedQueries) {
			var vector larkmoor.Vector
			user := c.Query(1, i, &vector)
			encoded, err := c.request(user, &vector, 7).MarshalVT()
			require.NoError(b, err)
			for at := 0; at < len(evictor); at += 64 {
				evictor[at]++
			}
			req := new(wire.ShardSearchRequest)
			require.NoError(b, req.UnmarshalVT(encoded))
			began := time.Now()
			runs, rows := search(req)
			took := time.Since(began)
			for _, kind := range []string{"all", c.Users[user].Kind.String()} {
				t := tallies[kind]
				tallies[kind] = tally{append(t.times, took), t.runs + runs, t.rows + rows}
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(tallies)) {
		t, sum := tallies[kind], time.Duration(0)
		slices.Sort(t.times)
		for _, took := range t.times {
			sum += took
		}
		n := len(t.times)
		fmt.Fprintf(b.Output(), "%-12s µs: mean %5d, median %5d, p99 %5d; %5d runs of %d rows\n",
			kind, sum.Microseconds()/int64(n), t.times[n/2].Microseconds(), t.times[n*99/100].Microseconds(), t.runs/n, t.rows/n)
	}
}

// openTextless loads a shard and leaves it as a running one is, with moved folders and a few small segments.
func openTextless(b *testing.B) (textlessCorpus, *Shard) {
	claims := make([]uint32, larkmoor.DefaultClaims(typedShards**corpusRows))
	world, err := larkmoor.New(larkmoor.Config{Seed: 1, Chunks: *corpusRows, Claims: len(claims), Typed: true, Limits: *withLimits})
	require.NoError(b, err)
	c, dir := textlessCorpus{&madeCorpus{corpus: &corpus{World: world}}}, *typedDir
	if dir == "" {
		dir = b.TempDir()
	}
	s := open(dir, embed.DefaultSpace, c, slog.New(slog.NewTextHandler(b.Output(), nil)), defaultTuning)
	for i := range claims {
		claims[i] = uint32(i)
	}
	rules := opsOf(world.ClaimRules(claims)...)
	var updates []Update
	c.parcels(2400, usualRules, func(p parcel) { rules, updates = append(rules, p.rules...), append(updates, p.updates...) })
	require.NoError(b, s.LoadRules(rules))
	require.Empty(b, s.SetVersions(updates))
	s.Settle()
	for time.Sleep(time.Second); s.Stats().Merging; {
		time.Sleep(100 * time.Millisecond)
	}
	s.mu.Lock()
	s.inflow = meter{}
	s.mu.Unlock()
	for edition, documents := range []int{1000, 25} {
		updates = updates[:0]
		for _, doc := range c.Volatile[:min(documents, len(c.Volatile))] {
			updates = append(updates, c.update(int(doc), 1+edition))
		}
		require.Empty(b, s.SetVersions(updates))
	}
	c.churn(b, s)
	var recent larkmoor.Changes // since the folders were last ordered
	for i, move := range c.Moves[len(c.Moves)/2:][:len(c.Moves)/40] {
		recent = slices.Concat(recent, move.Changes(true), c.Refile(uint32(2*i), 1)[:2], c.Refile(uint32(2*i+1), 1)[:2+max(0, 1-i%5)])
	}
	require.NoError(b, s.ApplyRules(opsOf(recent...)))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.folders.Reordered(time.Now().Add(-time.Hour)) // so that no other is due
	return c, s
}
