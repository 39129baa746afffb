package shard

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// A changer makes random changes to a corpus's shard.
type changer struct {
	*corpus
	shard *Shard
	rng   *rand.Rand
}

func (c changer) leaf() int { return len(c.Folders) - 1 - c.rng.IntN(15_000) }

func (c changer) move(object string, folder int) error {
	return c.shard.ApplyRules([]*wire.Op{{Key: keys.FactKey(object, keys.Parent, ""), Value: fmt.Append(nil, "f", folder)}})
}

func (c changer) moveFolder() error {
	return c.move(fmt.Sprint("folder:f", c.leaf()), int(c.Folders[c.leaf()].Parent))
}

func (c changer) moveDocument() error {
	return c.move(fmt.Sprint("doc:d", c.rng.IntN(c.Documents)), c.leaf())
}

func (c changer) toggle() error {
	for {
		if t := c.Toggles[c.rng.IntN(len(c.Toggles))]; t.Relation != larkmoor.Member {
			return c.shard.ApplyRules(opsOf(t.Change(c.rng.IntN(2) == 0)))
		}
	}
}

func (c changer) newVersion() error {
	c.shard.SetVersions([]Update{c.update(c.rng.IntN(c.Documents), c.rng.Int())})
	return nil
}

func timeUpdates(b *testing.B, corpus *corpus, s *Shard) {
	c := changer{corpus, s, rand.New(rand.NewPCG(1, 0))}
	for i, change := range []func() error{c.toggle, c.newVersion, c.moveFolder, c.moveDocument} {
		b.Run([]string{"toggle", "newVersion", "moveFolder", "moveDocument"}[i], func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, change())
			}
		})
	}
}

// every calls do, so many times a second, until it is stopped.
func every(rate int, do func(due time.Time)) (stop func()) {
	done := make(chan struct{})
	var running sync.WaitGroup
	running.Go(func() {
		for due := time.Now(); ; due = due.Add(time.Second / time.Duration(rate)) {
			select {
			case <-done:
				return
			case <-time.After(time.Until(due)):
				do(due)
			}
		}
	})
	return func() { close(done); running.Wait() }
}

// churn makes so many changes a second until it is stopped. Besides the
// workload's toggles, one permission change in 10 moves a document, and one in 100 a folder.
func churn(b *testing.B, corpus *corpus, s *Shard, rules, versions int) (stop func()) {
	c := changer{corpus, s, rand.New(rand.NewPCG(uint64(rules), 0))}
	return every(rules+versions, func(time.Time) {
		change := c.toggle
		switch n := c.rng.IntN(100); {
		case c.rng.IntN(rules+versions) < versions:
			change = c.newVersion
		case n == 0:
			change = c.moveFolder
		case n <= 10:
			change = c.moveDocument
		}
		if err := change(); err != nil {
			b.Error(err)
		}
	})
}

// openLoop sends the workload's mix at 1,000 searches a second during a task,
// and times those of contractors and staff from when they were due.
func openLoop(b *testing.B, c *corpus, s *Shard, task func()) {
	var mix []*wire.ShardSearchRequest
	for kind, share := range []int{5, 85, 9, 1} {
		mix = append(mix, c.requests(larkmoor.Kind(kind), 40*share, 5)...)
	}
	var (
		mu       sync.Mutex
		times    []time.Duration
		searches sync.WaitGroup
	)
	rng := rand.New(rand.NewPCG(1, 0))
	stop := every(1000, func(due time.Time) {
		i := rng.IntN(len(mix))
		searches.Go(func() {
			s.Search(mix[i])
			mu.Lock()
			defer mu.Unlock()
			if i < 40*90 {
				times = append(times, time.Since(due))
			}
		})
	})
	for b.Loop() {
		task()
	}
	stop()
	searches.Wait()
	reportTimes(b, times)
	b.ReportMetric(float64(times[len(times)-1].Microseconds()), "max-µs")
}

// mergeAll makes the largest segment look scattered, and waits for its successor to be saved.
func mergeAll(s *Shard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	largest := s.segments[0]
	largest.regranted = 1 << 30
	s.publish()
	for s.segments[0] == largest || s.segments[0].file == "" {
		s.mu.Unlock()
		time.Sleep(10 * time.Millisecond)
		s.mu.Lock()
	}
}
