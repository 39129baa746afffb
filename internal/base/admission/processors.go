package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// LeastThreads is what a gateway's GOMAXPROCS should be at least, so that leastTurns leave it two. Go looks at
	// the network only from an idle thread, or every 10 ms. With more threads than cores, the kernel lets short work in.
	LeastThreads = 2 * leastTurns
	// leastTurns lets other work pass a long document.
	leastTurns = 2
	// longWork is the size in bytes from which work may keep a processor for long. It never gets the last one.
	longWork = 256 << 10
	// searchMemory is how long half of the processors are kept for searches, after one has begun.
	searchMemory = time.Second
)

// Processors bounds how many goroutines compute for writes at a time.
//
// A lane counts requests by an estimate of their cost, and Go's scheduler has no priorities. So without this bound,
// writes that cost more than their estimate would put every search and revocation behind hundreds of goroutines.
// Work takes turns instead: it holds a processor while it computes, and none while it waits for another node.
// The callers of each lane are served in rotation. It is safe for concurrent use.
type Processors struct {
	// beside is the bound while anyone searches, and alone is that at other times.
	beside, alone int
	// searched is when a search last began, as the time since started.
	searched atomic.Int64
	started  time.Time

	mu sync.Mutex
	// held counts the turns that have a processor, and heldLong those of them that are long.
	held, heldLong int
	// queues has those that aren't empty, in the order in which they are served.
	queues []*turnQueue
}

// A turnQueue has the waiting turns of one kind.
type turnQueue struct {
	turnKind
	waiting []*turn
}

type turnKind struct {
	lane   *Lane
	caller string
	isLong bool
	// sort is explained at Apart.
	sort any
}

// A turn is one call of Compute.
type turn struct {
	processors *Processors
	turnKind
	granted chan struct{}

	// mu guards the rest, and isLong while the turn is paused. Work may share its context between goroutines.
	mu           sync.Mutex
	size, pauses int
	ended        bool
}

type turnKey struct{}

type apartKey struct{}

// Apart has a request's turns queue only with its caller's others of the same sort, which must be comparable.
func Apart(ctx context.Context, sort any) context.Context {
	return context.WithValue(ctx, apartKey{}, sort)
}

// NewProcessors returns the bound for a process with so many threads.
func NewProcessors(threads int) *Processors {
	return &Processors{
		beside: max(leastTurns, threads/2), alone: max(leastTurns, threads-1), started: time.Now().Add(-searchMemory),
	}
}

func (p *Processors) noteSearch() { p.searched.Store(int64(time.Since(p.started))) }

// Compute runs work on about so many bytes once it has a processor, unless ctx ends first. The work must call Pause
// before it waits for anything, and must not wait for a lock that is held across a Pause. Outside of a request, or in
// a lane without Processors, it runs at once.
func Compute(ctx context.Context, size int, work func(context.Context) error) error {
	ticket, _ := ctx.Value(TicketKey{}).(*Ticket)
	if ticket == nil || ticket.lane.limits.Processors == nil {
		return work(ctx)
	}
	defer Pause(ctx)(0) // nothing waits for one processor while it holds another
	t := &turn{
		processors: ticket.lane.limits.Processors, size: size, granted: make(chan struct{}, 1),
		turnKind: turnKind{ticket.lane, ticket.Caller(), size >= longWork, ctx.Value(apartKey{})},
	}
	if err := t.begin(ctx); err != nil {
		return err
	}
	defer t.end()
	return work(context.WithValue(ctx, turnKey{}, t))
}

// Pause gives up the processor of the work that ctx belongs to, if it has one. resume takes the number of bytes that the
// work has gained meanwhile, and returns once it has a processor again. It gets one before its caller's new work does.
func Pause(ctx context.Context) (resume func(gained int)) {
	t, ok := ctx.Value(turnKey{}).(*turn)
	if !ok {
		return func(int) {}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.pauses++; t.pauses == 1 && !t.ended {
		t.processors.release(t)
	}
	return t.resume
}

func (t *turn) begin(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	t.processors.enqueue(t, false)
	select {
	case <-t.granted:
		return nil
	case <-ctx.Done():
		if !t.processors.withdraw(t) {
			t.processors.release(t)
		}
		return ctx.Err()
	}
}

func (t *turn) resume(gained int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.size += gained
	if t.pauses--; t.pauses == 0 && !t.ended {
		t.isLong = t.size >= longWork
		t.processors.enqueue(t, true)
		<-t.granted
	}
}

func (t *turn) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended = true; t.pauses == 0 {
		t.processors.release(t)
	}
}

// queueOf returns the position of a turn's queue, or -1.
func (p *Processors) queueOf(t *turn) int {
	return slices.IndexFunc(p.queues, func(q *turnQueue) bool { return q.turnKind == t.turnKind })
}

func (p *Processors) enqueue(t *turn, first bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch i := p.queueOf(t); {
	case i < 0:
		p.queues = append(p.queues, &turnQueue{t.turnKind, []*turn{t}})
	case first:
		p.queues[i].waiting = slices.Insert(p.queues[i].waiting, 0, t)
	default:
		p.queues[i].waiting = append(p.queues[i].waiting, t)
	}
	p.grant()
}

// withdraw reports false if the turn has got a processor meanwhile.
func (p *Processors) withdraw(t *turn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(t.granted) > 0 {
		return false
	}
	i := p.queueOf(t)
	q := p.queues[i]
	if q.waiting = slices.DeleteFunc(q.waiting, func(other *turn) bool { return other == t }); len(q.waiting) == 0 {
		p.queues = slices.Delete(p.queues, i, i+1)
	}
	return true
}

func (p *Processors) release(t *turn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held--; t.isLong {
		p.heldLong--
	}
	p.grant()
}

// grant hands out the free processors. It needs the mutex.
func (p *Processors) grant() {
	bound := p.alone
	if time.Since(p.started)-time.Duration(p.searched.Load()) < searchMemory {
		bound = p.beside
	}
	for p.held < bound {
		i := slices.IndexFunc(p.queues, func(q *turnQueue) bool { return !q.isLong || p.heldLong < p.beside-1 })
		if i < 0 {
			return
		}
		q := p.queues[i]
		t := q.waiting[0]
		p.queues = slices.Delete(p.queues, i, i+1)
		if q.waiting[0], q.waiting = nil, q.waiting[1:]; len(q.waiting) > 0 {
			p.queues = append(p.queues, q)
		}
		if p.held++; t.isLong {
			p.heldLong++
		}
		t.granted <- struct{}{}
	}
}
