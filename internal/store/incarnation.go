package store

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/store/disk"
	"larkmoor.example/picket/internal/store/replica"
)

// Standstill is the least time without a tick that a replica tells its readers of. A store whose replicas all stand
// still, as when their machines are paused, goes on without an election.
const Standstill = 4 * time.Second

// An incarnation runs one replica.Replica: it is its host, and its loop.
type incarnation struct {
	server  *server
	replica *replica.Replica
	status  atomic.Pointer[replica.Status]
	ticked  atomic.Int64 // when the loop last ticked, in Unix nanoseconds
	woke    atomic.Int64 // when its last standstill ended, likewise
	faults  chan error
	jobs    sync.WaitGroup
	// idleWorker takes a job while the resident worker has none. It is nil while that worker isn't running.
	idleWorker chan func()
	// calls has the peers' calls that the loop has taken and not yet answered, oldest first.
	calls []peerCall
	// reaches has one for each voter. Only the loop uses them.
	reaches []reach

	mu     sync.Mutex
	inputs []func() // bounded by the server's budgets
	ended  bool
	wake   chan struct{}
}

// live runs one incarnation, until ctx ends or the disk fails.
func (s *server) live(ctx context.Context) (err error) {
	l := &incarnation{server: s, faults: make(chan error, 1), wake: make(chan struct{}, 1)}
	l.reaches = make([]reach, len(s.cfg.Voters))
	if err := disk.CheckWhole(s.fs, s.dataDir()); err != nil {
		return err
	}
	s.fs.ForgetJournals()
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // it never fails
	var witnesses replica.Witnesses
	if s.cfg.Witnesses != nil {
		witnesses = remoteWitnesses{s.cfg.Witnesses, l}
	}
	l.replica, err = replica.Open(replica.Config{
		Voters: s.cfg.Voters, Self: s.self, Place: s.cfg.Place, Machine: s.cfg.Machine, Host: l, Rand: rand.New(rand.NewChaCha8(seed)),
		Disk:    disk.Disk{FS: s.fs, Dir: s.dataDir(), Log: s.cfg.Log, OnFault: l.fault},
		LogKeep: s.cfg.LogKeep, Witnesses: witnesses, Notepad: s.notepad, Together: s.cfg.Server.Together,
	})
	if err != nil {
		return err
	}
	s.refilling.Store(l.replica.Status().History == 0 || s.refilling.Load())
	l.report()
	s.incarnation.Store(l)
	s.fs.SetOnFault(l.fault)
	stopScrubbing := l.startScrubbing()
	err = l.loop(ctx)
	s.incarnation.Store(nil)
	s.fs.SetOnFault(nil)
	stopScrubbing()
	return errors.Join(err, l.end())
}

func (l *incarnation) loop(ctx context.Context) error {
	tickEvery := replica.TickEvery
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	defer l.startWorker()()
	for stop := ctx.Done(); !l.replica.Stopped(); {
		select {
		case <-l.wake:
		case <-ticker.C:
			l.runInputs(false) // a heartbeat that has waited for a slow sync is not a missing one
			l.replica.Tick()
			l.report()
			l.server.cursors.expire()
			if due := l.server.tickEvery(); due != tickEvery {
				tickEvery = due
				ticker.Reset(due)
			}
		case <-stop:
			stop = nil
			l.replica.Stop()
		case err := <-l.faults:
			return err
		}
		// A leader that can't flush its state might still sync its log, and so
		// keep a lead that it can do nothing with. Going quiet gives it up.
		for l.server.fs.Blocked() != nil && ctx.Err() == nil {
			time.Sleep(replica.TickEvery)
		}
		l.runInputs(false)
		l.replica.Settle()
		l.endCalls()
	}
	if err := l.replica.Err(); err != nil {
		return err
	}
	return l.replica.Flush()
}

func (l *incarnation) end() error {
	err := l.replica.Close()
	l.jobs.Wait()
	l.runInputs(true) // a closed replica refuses them
	l.endCalls()
	return err
}

func (l *incarnation) report() {
	status := l.replica.Status()
	if status.Problem == "" {
		l.server.refilling.Store(false)
	}
	if !status.Starting && l.replica.Err() == nil {
		l.server.superseded.Store(false)
	} else if l.server.superseded.Load() {
		status.Problem = supersededProblem
	}
	l.status.Store(&status)
	now := time.Now()
	if last := l.ticked.Load(); isStandstill(last, now) {
		l.woke.Store(now.UnixNano())
	}
	l.ticked.Store(now.UnixNano())
}

func isStandstill(lastTick int64, now time.Time) bool {
	return lastTick != 0 && now.Sub(time.Unix(0, lastTick)) >= Standstill
}

// stoodStill returns wire.GetResponse's StoodStill. A read may come before the loop has woken.
func (l *incarnation) stoodStill() int64 {
	at := l.ticked.Load()
	if !isStandstill(at, time.Now()) {
		at = l.woke.Load()
	}
	return time.Unix(0, at).UnixMicro()
}

func (l *incarnation) fault(err error) {
	select {
	case l.faults <- err:
	default:
	}
}

// post has the loop run an input, and reports whether it will.
func (l *incarnation) post(input func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended {
		return false
	}
	l.inputs = append(l.inputs, input)
	select {
	case l.wake <- struct{}{}:
	default:
	}
	return true
}

func (l *incarnation) runInputs(last bool) {
	l.mu.Lock()
	inputs := l.inputs
	l.inputs, l.ended = nil, last
	l.mu.Unlock()
	for _, input := range inputs {
		input()
	}
}

// Go implements replica.Host.
func (l *incarnation) Go(work, done func()) {
	job := func() {
		work()
		l.post(done)
	}
	select {
	case l.idleWorker <- job:
	default:
		l.jobs.Go(job)
	}
}

// startWorker starts a goroutine for jobs, whose stack then needn't grow again for each entry that it applies.
// Only the loop may call it, and stop.
func (l *incarnation) startWorker() (stop func()) {
	jobs := make(chan func())
	l.idleWorker = jobs
	l.jobs.Go(func() {
		for job := range jobs {
			job()
		}
	})
	return func() {
		l.idleWorker = nil
		close(jobs)
	}
}

// Now implements replica.Host.
func (l *incarnation) Now() time.Time { return l.server.cfg.Clock.Now() }

// Elapsed implements replica.Host.
func (l *incarnation) Elapsed() time.Duration { return elapsed() }

// A budget bounds the memory of messages that wait for the loop.
type budget struct {
	limit int64
	used  atomic.Int64
}

// messageCost is charged on top of each message's bytes, and so bounds their number.
const messageCost = 4 << 10

// take reserves room for a message. The first always fits, whatever its size.
func (b *budget) take(size int) (release func(), ok bool) {
	cost := int64(size + messageCost)
	if used := b.used.Add(cost); used > b.limit && used > cost {
		b.used.Add(-cost)
		return nil, false
	}
	return func() { b.used.Add(-cost) }, true
}
