package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

// settleTime lets a signal or a cut take hold before queries must be refused.
const settleTime = 250 * time.Millisecond

// schedule starts faults, which may overlap but never share a node.
type schedule struct {
	*Rig
	gap     time.Duration
	running sync.WaitGroup
	// shards and firstCopies count the shards and the serving copies that the cluster began with.
	shards, firstCopies int
	rotations           int

	mu        sync.Mutex
	claimed   map[*node]bool
	exclusive bool

	// The promises allow one bad disk in each store and shard, so a group has
	// to catch up between two. Only the scheduling goroutine uses this.
	badDisk map[*node]bool
}

func newSchedule(r *Rig, gap time.Duration) *schedule {
	return &schedule{
		Rig: r, gap: gap, shards: len(r.currentConfig().Shards()), firstCopies: len(r.copies()),
		claimed: map[*node]bool{}, badDisk: map[*node]bool{},
	}
}

// turn is one fault while it is planned and run.
type turn struct {
	*schedule
	ctx     context.Context // ends when the fault must be undone at once
	r       *rand.Rand
	name    string
	leading []string
}

// plan is a fault that is ready to run.
type plan struct {
	nodes    []*node // claimed while it runs
	badDisks []*node
	// exclusive faults run one at a time, so that most clocks stay true and one port serves every clone.
	exclusive bool
	// run breaks something, and has put it back when it returns.
	run func()
}

// Run injects the named faults until ctx ends. One starts one to two gaps after
// the last, or later if its nodes are busy. Every kind is dealt before any is
// dealt again. Meanwhile the operator does each of the named jobs again and
// again. On return every fault is undone, and every job finished.
func (r *Rig) Run(ctx context.Context, seed uint64, gap time.Duration, only []string) error {
	s := newSchedule(r, gap)
	var working sync.WaitGroup
	defer working.Wait()
	for i, j := range jobs {
		if slices.Contains(only, j.name) {
			t := &turn{schedule: s, ctx: ctx, r: rand.New(rand.NewPCG(seed, 1<<62|uint64(i))), name: j.name}
			working.Go(func() { t.work(j) })
		}
	}
	defer s.running.Wait()
	defer s.skipUndealt(only)
	random := rand.New(rand.NewPCG(seed, 1<<63))
	var deck []kind
	for last := time.Now(); ; last = time.Now() {
		if len(deck) == 0 {
			deck = deal(random, only)
		}
		if len(deck) == 0 {
			<-ctx.Done()
			return nil
		}
		next := deck[0]
		deck = deck[1:]
		t := &turn{schedule: s, ctx: ctx, r: rand.New(rand.NewPCG(seed, random.Uint64())), name: next.name}
		if !t.hold(time.Until(last.Add(t.between(gap, 2*gap)))) {
			return nil
		}
		if err := t.begin(next); err != nil && ctx.Err() == nil {
			return err
		}
	}
}

// skipUndealt records the kinds that the run was too short for.
func (s *schedule) skipUndealt(only []string) {
	for _, k := range kinds {
		if slices.Contains(only, k.name) && !s.accounted[k.name] {
			s.accounted[k.name] = true
			(&turn{schedule: s, name: k.name}).skip("its turn never came")
		}
	}
}

// work does a job at least once, however short the run.
func (t *turn) work(j job) {
	t.hold(t.between(0, t.gap/2))
	for t.must(j.do(t)) && t.hold(t.between(0, time.Duration(j.gaps*float64(t.gap)))) {
	}
}

func deal(r *rand.Rand, only []string) (deck []kind) {
	for _, k := range kinds {
		if slices.Contains(only, k.name) {
			deck = append(deck, slices.Repeat([]kind{k}, k.copies)...)
		}
	}
	r.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
	return deck
}

// begin starts a fault once its nodes are free.
func (t *turn) begin(k kind) error {
	t.leading, t.accounted[k.name] = t.leaders(t.ctx), true
	p := k.plan(t)
	for _, bad := range p.badDisks {
		if slices.ContainsFunc(t.group(bad), func(n *node) bool { return t.badDisk[n] }) {
			t.running.Wait()
			if err := Recover(t.ctx, t.picket.Dir, t.recorder); err != nil {
				return err
			}
			clear(t.badDisk)
		}
	}
	for _, bad := range p.badDisks {
		t.badDisk[bad] = true
	}
	for !t.claim(p, true) {
		if !t.hold(100 * time.Millisecond) {
			return nil
		}
	}
	window := t.recorder.Start(t.severity(p))
	t.running.Go(func() { t.carryOut(p, window) })
	return nil
}

// carryOut runs a plan whose nodes are claimed, records its window, and releases them.
func (t *turn) carryOut(p plan, window *history.Event) {
	p.run()
	window.End = history.Now()
	t.recorder.Add(window)
	t.claim(p, false)
}

// severity counts the nodes of the other faults in force too.
func (s *schedule) severity(p plan) history.Kind {
	for _, n := range p.nodes {
		voters := slices.DeleteFunc(s.group(n), func(other *node) bool { return other.Copy })
		if n.Role == cluster.Index && 2*s.countClaimed(voters) > len(voters) {
			return history.ShardOut
		}
	}
	return history.Faulty
}

func (s *schedule) countClaimed(nodes []*node) (count int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range nodes {
		if s.claimed[n] {
			count++
		}
	}
	return count
}

// claim takes or releases what a plan needs, and reports whether it could.
func (s *schedule) claim(p plan, take bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	busy := slices.ContainsFunc(p.nodes, func(n *node) bool { return s.claimed[n] })
	if take && (busy || p.exclusive && s.exclusive) {
		return false
	}
	for _, n := range p.nodes {
		s.claimed[n] = take
	}
	if p.exclusive {
		s.exclusive = take
	}
	return true
}

// announce records the fault as it starts.
func (t *turn) announce(nodes []*node, format string, args ...any) {
	who := names(nodes)
	for i, name := range who {
		if slices.Contains(t.leading, name) {
			who[i] += " (leader)"
		}
	}
	t.recorder.Note(history.Fault, strings.Join(strings.Fields(t.name+" "+strings.Join(who, ", ")+" "+fmt.Sprintf(format, args...)), " "))
}

// skip records that the fault can't run now, and returns a plan that does nothing.
func (t *turn) skip(why string) plan {
	t.recorder.Note(history.Skipped, t.name+" ("+why+")")
	return plan{run: func() {}}
}

// hold waits for d, and reports false if the run ended first.
func (t *turn) hold(d time.Duration) bool { return clock.Sleep(t.ctx, d) }

// holdRefusing waits for d, and records that the gateways had to refuse queries meanwhile.
func (t *turn) holdRefusing(why history.Kind, gateways []*node, d time.Duration) {
	if !t.hold(settleTime) {
		return
	}
	var windows []*history.Event
	for _, g := range gateways {
		e := t.recorder.Start(why)
		e.Gateway, e.Message = g.Name, t.name
		windows = append(windows, e)
	}
	t.hold(d)
	for _, e := range windows {
		e.End = history.Now()
		t.recorder.Add(e)
	}
}

func (t *turn) between(least, most time.Duration) time.Duration {
	return (least + time.Duration(t.r.Int64N(int64(most-least)))).Round(time.Millisecond)
}

// awhile is long enough to overlap the next fault, now and then.
func (t *turn) awhile() time.Duration { return t.between(time.Second, 9*time.Second) }

func oneOf[T any](r *rand.Rand, items ...T) T { return items[r.IntN(len(items))] }

func (t *turn) coin() bool { return t.r.IntN(2) == 0 }

// rank shuffles nodes, and puts first those that are free and, more often than not, a leader.
func (t *turn) rank(nodes []*node) []*node {
	t.r.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	leaderFirst := t.r.IntN(3) != 0
	t.mu.Lock()
	defer t.mu.Unlock()
	order := func(n *node) int {
		switch {
		case t.claimed[n]:
			return 2
		case leaderFirst && slices.Contains(t.leading, n.Name):
			return 0
		}
		return 1
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return order(a) - order(b) })
	return nodes
}

// one picks a node of one of the roles, or of any role.
func (t *turn) one(roles ...cluster.Role) *node {
	if len(roles) == 0 {
		roles = cluster.Roles
	}
	return t.rank(t.role(roles[t.r.IntN(len(roles))]))[0]
}

// store returns one store's replicas, ranked.
func (t *turn) store() []*node {
	return t.rank(t.group(t.one(cluster.Permissions, cluster.Versions)))
}

func majority(replicas []*node) []*node { return replicas[:len(replicas)/2+1] }
