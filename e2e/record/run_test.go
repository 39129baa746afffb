package record

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestTheRecordKeepsEveryPromise(t *testing.T) {
	seed, err := strconv.ParseUint(cmp.Or(os.Getenv("PICKET_RECORD_SEED"), "1"), 10, 64)
	require.NoError(t, err)
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("PICKET_RECORD_DURATION"), "25s"))
	require.NoError(t, err)
	rng, backups := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
	r := &record{counts: map[string]int{}, points: map[string]point{}}

	var j *judge
	t.Run("faults", func(t *testing.T) {
		drive(t, r, rng, duration, backups)
		j = newJudge(r, replay(r))
		j.checkWrites()
		j.checkAnswers()
		report(t, j)
	})
	for _, what := range slices.Sorted(maps.Keys(r.counts)) {
		t.Logf("%8d %s", r.counts[what], what)
	}
	if t.Failed() {
		return
	}
	for _, check := range []string{"1 saved", "2, 4 allowed", "7 nothing lost", "key revoked", "key scope", "response is in the trail", "explain agrees"} {
		require.Greater(t, j.observed[check], 30, "too little was seen of %q", check)
	}
	t.Run("doctored", func(t *testing.T) { doctor(t, r, j.model) })
	for range 1 + duration/time.Minute {
		t.Run("restore", func(t *testing.T) {
			j := newJudge(r, j.model)
			restore(t, j, pick(rng, r.backups), rng)
			report(t, j)
		})
	}
}

func report(t *testing.T, j *judge) {
	for _, promise := range slices.Sorted(maps.Keys(j.observed)) {
		broken := j.broken[promise]
		t.Logf("%8d observed, %d broken: %s", j.observed[promise], len(broken), promise)
		for _, violation := range broken[:min(5, len(broken))] {
			t.Errorf("%s: %s", promise, violation)
		}
	}
}

// drive runs the load, the operator and the faults for the duration. Then the
// load goes on until a shard has come, another has gone and a backup is made.
func drive(t *testing.T, r *record, rng *rand.Rand, duration time.Duration, backups string) {
	c := clustertest.Start(t, clustertest.Options{Links: true, Options: cluster.Options{
		Shards: 2, Replicas: 3, StoreReplicas: 3, Gateways: 3, Settings: cluster.Settings{StagingEpoch: 2 * time.Second, LogKeep: 300},
	}})
	running, stop := context.WithCancel(t.Context())
	l := &load{record: r, seeds: rng, running: running}
	l.gateways, l.admin = dial(t, c)
	defer l.workers.Wait()
	defer stop()

	var first []*pb.Document
	for _, id := range documents {
		first = append(first, newVersion(rng, id))
	}
	l.save(rng, write{changes: firstRules(rng)})
	l.save(rng, write{put: first})
	l.assistant = l.createKey(rng, "search")
	c.WaitReady()

	l.start()
	(&operator{load: l, t: t, binary: clustertest.Binary(t), dir: c.Dir, backups: backups}).start()
	n := &nemesis{record: r, t: t, c: c, rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), older: map[string]func(){}}
	for end := time.Now().Add(duration); time.Now().Before(end); follow(t, c) {
		if n.round(); n.badDisk {
			settle(t, c)
		}
	}
	clustertest.Eventually(t, "the operator has done each job", func() (done bool) {
		time.Sleep(300 * time.Millisecond)
		follow(t, c)
		r.add(func() { done = !slices.Contains(c.Shards(), 0) && len(r.backups) > 0 })
		return done
	})
	stop()
	l.workers.Wait()
	settle(t, c)
	readBack(t, c, l, rng)
}

// readBack asks the healed cluster for everything, and has it spell out every token.
func readBack(t *testing.T, c *clustertest.Cluster, l *load, rng *rand.Rand) {
	g := l.gateways[0]
	var newest [2]uint64
	for _, w := range l.writes {
		l.points[w.token] = g.decode(t, l.admin, w.token)
		if revision := l.points[w.token].revision[w.store]; revision > newest[w.store] {
			newest[w.store], l.latest[w.store] = revision, w.token
		}
	}
	for _, user := range slices.Backward(readers) {
		r, err := g.search(l.admin, clustertest.Patience, &pb.SearchRequest{
			User: user, Vector: vector(rng), Limit: everything, AtLeast: l.latest[:], WaitForIndex: true, RequireComplete: true,
		})
		require.NoError(t, err)
		l.reads = append(l.reads, r)
	}
	for _, r := range l.reads {
		if !r.notFound {
			l.points[r.snapshot] = g.decode(t, l.admin, r.snapshot)
		}
	}
	for _, e := range l.explanations {
		l.points[e.answer.Snapshot] = g.decode(t, l.admin, e.answer.Snapshot)
	}
	l.listed = g.listRules(t, l.admin)

	for _, id := range documents {
		w := whoSaw{span: span{start: time.Now()}, document: id, answer: &pb.WhoSawResponse{More: true}}
		for request := (&pb.WhoSawRequest{DocumentId: id, Limit: 10000}); w.answer.More; {
			page := must(t, l.admin, g.WhoSaw, request)
			assert.Empty(t, page.Problems)
			if w.answer.Showings, w.answer.More = append(w.answer.Showings, page.Showings...), page.More; page.More {
				request.To = page.Showings[len(page.Showings)-1].Time
			}
		}
		l.whoSaws = append(l.whoSaws, w)
	}
	out, err := clustertest.Run(t, "audit", "verify", "--dir", c.Dir, "--json", "--all-text")
	assert.NoError(t, err)
	assert.NoError(t, json.Unmarshal([]byte(out), &l.final))
}
