package sim

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/store"
)

// epoch is the true time at which every run begins.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// A shape is what differs between runs besides the faults.
type shape struct {
	voters [2]int
	// spareGateways is how many there are besides the first two.
	spareGateways int
	logKeep       uint64
	pageBytes     int
	writeEvery    time.Duration
	faultEvery    time.Duration
	weather       weather
	// upgrading says that the replicas begin on the earlier build.
	upgrading bool
}

func drawShape(r *rand.Rand) shape {
	return shape{
		voters:        [2]int{pick(r, 3, 3, 5), pick(r, 1, 3, 3, 3)},
		spareGateways: pick(r, 0, 1, 1),
		logKeep:       pick[uint64](r, 3, 10, 1000),
		pageBytes:     pick(r, 200, 2000, 1<<20),
		writeEvery:    pick(r, 100*time.Millisecond, 300*time.Millisecond),
		faultEvery:    pick(r, 300*time.Millisecond, time.Second, 2*time.Second),
		weather:       drawWeather(r),
		upgrading:     r.IntN(4) == 0,
	}
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// A world is one run.
type world struct {
	// limits is nil in a run without any: see limit.
	limits *rand.Rand
	// movesWithoutLift is for half of the other runs: see departures.go.
	movesWithoutLift bool

	shape
	rand   *rand.Rand
	now    time.Duration
	queue  queue
	serial int

	nodes    []*node
	stores   [2][]*node
	replaced []*node // no longer in nodes or stores, but perhaps running
	gateways []*gateway
	cuts     map[[2]*process]bool // from, to
	model    model
	calm     bool // no more faults or load
	// membership is nil until there are spares.
	membership *cluster.Config
	// foundedAt has each store's first protocol, and finalizing says that no replica may go back to the earlier build.
	foundedAt  [2]uint32
	finalizing bool
	// onAck, if set, runs once at the next acknowledgment.
	onAck func(*write)

	trace  io.Writer
	counts Counts
	digest uint64
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0)), trace: trace, cuts: map[[2]*process]bool{}, model: newModel()}
	if seed%2 == 1 {
		w.limits = rand.New(rand.NewPCG(seed, 1))
	}
	w.movesWithoutLift = w.limits == nil && seed%4 >= 2
	return w
}

func (w *world) build(s shape) {
	w.shape = s
	for _, s := range token.Stores {
		for i := range w.voters[s] {
			w.stores[s] = append(w.stores[s], newNode(w, s, i))
		}
		w.nodes = append(w.nodes, w.stores[s]...)
	}
	for _, n := range w.nodes {
		n.start()
	}
	for i := range 2 + w.spareGateways {
		w.gateways = append(w.gateways, &gateway{process: process{w: w, name: fmt.Sprint("gateway-", i), zone: i % zones}})
		w.gateways[i].start()
	}
}

// A violation is a broken promise. It ends the run by a panic, which play recovers.
type violation string

func (w *world) violate(format string, args ...any) { panic(violation(fmt.Sprintf(format, args...))) }

func (w *world) must(err error) {
	if err != nil {
		w.violate("unexpected error: %v", err)
	}
}

func (w *world) say(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.4f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

// about returns a random time with that mean.
func (w *world) about(mean time.Duration) time.Duration {
	return time.Duration(w.rand.ExpFloat64() * float64(mean))
}

func (w *world) trueTime() int64 { return epoch.Add(w.now).UnixMicro() }

func (w *world) mix(data []byte) { w.digest = xxh3.HashSeed(data, w.digest+uint64(w.now)) }

type event struct {
	at     time.Duration
	serial int
	run    func()
}

type queue []*event

func (q queue) Len() int      { return len(q) }
func (q queue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q queue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].serial < q[j].serial
}
func (q *queue) Push(e any) { *q = append(*q, e.(*event)) }
func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) after(delay time.Duration, run func()) {
	w.serial++
	heap.Push(&w.queue, &event{w.now + delay, w.serial, run})
}

// repeat calls run at random times, until the faults end.
func (w *world) repeat(mean time.Duration, run func()) {
	w.after(w.about(mean), func() {
		if !w.calm {
			run()
			w.repeat(mean, run)
		}
	})
}

func (w *world) runFor(d time.Duration) {
	end := w.now + d
	for len(w.queue) > 0 && w.queue[0].at <= end {
		next := heap.Pop(&w.queue).(*event)
		w.now = next.at
		w.counts.Events++
		next.run()
	}
	w.now = end
}

// A process is a node or a gateway.
type process struct {
	w    *world
	name string
	up   bool
	life int
	zone int
	// loss is the share of its messages to and from other zones that are lost, besides the weather's.
	loss float64
	// A paused process does nothing, and keeps its inputs.
	pausedUntil time.Duration
	clockError  time.Duration
	// witnesses are on the process's disk, and outlast its crashes.
	witnesses [2]store.Witness
}

// after runs a step of the process's present life.
func (p *process) after(delay time.Duration, run func()) {
	life := p.life
	p.w.after(delay, func() {
		if p.life == life {
			p.step(run)
		}
	})
}

// step runs now if the process is up, or when its pause ends.
func (p *process) step(run func()) {
	if wait := p.pausedUntil - p.w.now; p.up && wait > 0 {
		p.after(wait, run)
	} else if p.up {
		run()
	}
}

func (p *process) String() string { return p.name }

func (p *process) end() { p.up, p.life, p.pausedUntil = false, p.life+1, 0 }

// Now is the process's wall clock.
func (p *process) Now() time.Time { return epoch.Add(p.w.now + p.clockError) }

// Elapsed is the process's monotonic clock.
func (p *process) Elapsed() time.Duration { return p.w.now }
