package index

import "time"

// mostAway bounds the searches that have given up their turns to wait for the disk, since each keeps its buffers and a
// thread. Any more keep their turns, so a disk that can't keep up fills the queue, and searches are shed.
const mostAway = 64

// A turn is the shard.Turn of the call that one of a pool's goroutines is answering.
type turn struct {
	pool  *pool
	call  *call
	began time.Time
}

// begin starts a turn of a call that has been waiting for one.
func (t *turn) begin(c *call) {
	t.call, t.began = c, time.Now()
	c.queued += t.began.Sub(c.queuedAt)
}

// err says why the search should stop, if it should.
func (t *turn) err() error {
	if t.call.isAbandoned() {
		return errAbandoned
	}
	return nil
}

func (t *turn) Yield() bool {
	if took := time.Since(t.began); took >= turnLength {
		p := t.pool
		p.mu.Lock()
		p.running--
		t.requeue(took)
	}
	return !t.call.isAbandoned()
}

func (t *turn) Wait(read func()) {
	p, took := t.pool, time.Since(t.began)
	p.mu.Lock()
	if p.away < mostAway {
		p.away++
		p.running--
		p.start(p.next())
		defer func() { // a read of a damaged file panics
			p.mu.Lock()
			p.away--
			t.requeue(took)
		}()
	}
	p.mu.Unlock()
	read()
}

// requeue charges for a turn that has ended, and returns when the call has another. It releases the pool's mutex.
func (t *turn) requeue(took time.Duration) {
	p := t.pool
	t.call.queuedAt = time.Now()
	p.queue.pause(t.call, took)
	p.start(p.next())
	p.mu.Unlock()
	<-t.call.resume
	t.begin(t.call)
}

// Borrow charges nobody for the core, since it takes only time that nobody else wants.
func (t *turn) Borrow(step func() (more bool), done func()) bool {
	p := t.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running >= p.queue.cores {
		return false
	}
	p.running++
	p.goroutines.Go(func() {
		for step() && !p.hasWaiting() {
			continue
		}
		done()
		p.mu.Lock()
		defer p.mu.Unlock()
		p.running--
		p.start(p.next())
	})
	return true
}

func (p *pool) hasWaiting() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queue.all.waiting > 0
}
