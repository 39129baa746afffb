package copies

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
)

const (
	// MaxLag is how far the chain may get ahead of its copy, by entries whose responses are waiting. Past it, reads wait
	// before they make an entry.
	MaxLag = 2 * time.Second
	// copyTimeout is how long a read waits for a keeper.
	copyTimeout = 5 * time.Second
	// longestSleep is how late a response may learn that the gateway's own disk has failed.
	longestSleep = 100 * time.Millisecond
)

var (
	errOwnDisk = errors.New("the trail can't be read back")
	errEnded   = errors.New("its chain has just ended")
)

// A Stream copies a chain to two keepers as it is written, and lets each response go once one of them has synced its entry.
// The lead keeper is sent each entry at once, and the other only if the lead is late. So a keeper that is slow or dead delays
// little. One that shares more of the gateway's fate than the other, such as its zone, counts only once the other has failed.
type Stream struct {
	nodes   Nodes
	send    Sender
	gateway string
	dir     trail.Dir
	writer  *trail.Writer

	confirmed atomic.Pointer[confirmation]
	problem   atomic.Pointer[error]
	// changed has Run look at its feeders again, and reviewNow also for better keepers.
	changed   chan struct{}
	reviewNow atomic.Bool
	// ended is closed by end, when nothing more will be confirmed.
	ended chan struct{}
	end   func()

	// mu guards the rest, and the progress of each feeder.
	mu      sync.Mutex
	feeders []*feeder
	failed  map[string]time.Time
	// sleepers has, by entry, the channels that its confirmation closes. Without any, nothing is pushed.
	sleepers map[uint64]chan struct{}
	// overdue is the last entry whose response has waited too long for the lead.
	overdue uint64
	// failures counts the feeders that have failed since the last confirmation.
	failures int
	// whole has, for each recent segment that is finished, the best keeper that got all of it.
	whole map[int]keeperRank
}

// A confirmation says that the chain's entries up to some point are on keepers' disks.
type confirmation struct {
	progress
	// keeper is empty at first.
	keeper string
	// outdated is closed by the next one.
	outdated chan struct{}
}

// progress says that all that was offered at some time has been copied.
type progress struct {
	at time.Time
	// entry is the last of those, and segment the place in the chain of the segment that has it.
	entry   uint64
	segment int
}

func (p progress) orLater(other progress) progress {
	if other.at.After(p.at) {
		p.at = other.at
	}
	return progress{p.at, max(p.entry, other.entry), max(p.segment, other.segment)}
}

// NewStream returns a stream of the chain that a gateway is writing to dir.
func NewStream(nodes Nodes, send Sender, gateway string, dir trail.Dir, writer *trail.Writer) *Stream {
	s := &Stream{
		nodes: nodes, send: send, gateway: gateway, dir: dir, writer: writer,
		changed: make(chan struct{}, 1), ended: make(chan struct{}), failed: map[string]time.Time{}, whole: map[int]keeperRank{},
		sleepers: map[uint64]chan struct{}{},
	}
	s.end = sync.OnceFunc(func() { close(s.ended) })
	s.confirmed.Store(&confirmation{outdated: make(chan struct{})})
	s.problem.Store(new(errors.New("no other node has answered yet")))
	return s
}

// Append adds an entry to the chain, and returns its number once it is on the gateway's disk and a keeper's.
// After an error the entry may be in the trail, but its response must not be sent.
func (s *Stream) Append(ctx context.Context, start int64, payload []byte) (uint64, error) {
	if err := s.await(ctx, func(p progress) bool { return time.Since(p.at) <= MaxLag }); err != nil {
		return 0, err
	}
	entry, err := s.writer.Add(start, payload)
	if err != nil {
		return 0, err
	}
	if !entry.InTail {
		if err := entry.AwaitSync(ctx); err != nil {
			return 0, err
		}
	}
	s.push(ctx, entry.Number)
	if err := entry.AwaitSync(ctx); err != nil {
		return 0, err
	}
	return entry.Number, s.await(ctx, func(p progress) bool { return p.entry >= entry.Number })
}

// push has an entry sent, and may return before it is copied. The copy is nearly always the later of a response's two
// syncs, so the response then wakes once: not for the gateway's own sync, nor for the copies of earlier entries.
func (s *Stream) push(ctx context.Context, entry uint64) {
	copied := make(chan struct{})
	var lateness time.Duration
	s.update(func() {
		lateness = s.lateness()
		if s.confirmed.Load().entry >= entry {
			close(copied)
		} else {
			s.sleepers[entry] = copied
		}
	})
	select {
	case <-copied:
		return
	case <-ctx.Done():
		return
	case <-time.After(lateness):
	}
	s.update(func() { s.overdue = max(s.overdue, entry) })
	select {
	case <-copied:
	case <-time.After(longestSleep):
	case <-ctx.Done():
	}
}

func (s *Stream) await(ctx context.Context, isEnough func(progress) bool) error {
	var giveUp <-chan time.Time
	for last := s.confirmed.Load(); !isEnough(last.progress); last = s.confirmed.Load() {
		if giveUp == nil {
			giveUp = time.After(copyTimeout)
		}
		select { // a flood of reads that polled here would starve the copy that they wait for
		case <-last.outdated:
		case <-s.ended:
			if !isEnough(s.confirmed.Load().progress) {
				return errEnded
			}
		case <-giveUp:
			return s.errNoKeeper()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Ready returns nil unless reads are being refused.
func (s *Stream) Ready() error {
	if time.Since(s.confirmed.Load().at) > copyTimeout {
		return s.errNoKeeper()
	}
	return nil
}

func (s *Stream) errNoKeeper() error {
	return fmt.Errorf("no other node has taken its second copy for %v: %s", copyTimeout, refusal.Message(*s.problem.Load()))
}

// Keeper returns the node that has confirmed the growing segment last, or "" if none has had it yet.
func (s *Stream) Keeper() string { return s.confirmed.Load().keeper }

// Review has the stream look for better keepers now.
func (s *Stream) Review() {
	s.reviewNow.Store(true)
	s.wake()
}

func (s *Stream) wake() { signal(s.changed) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// confirm passes on the progress of the farthest keepers that are following the chain. It needs mu.
func (s *Stream) confirm() {
	var best *feeder
	for _, f := range s.feeders {
		if f.follows && (best == nil || f.outdoes(best)) {
			best = f
		}
	}
	last := s.confirmed.Load()
	if best == nil || !best.copied.at.After(last.at) && best.copied.entry <= last.entry {
		return
	}
	next := &confirmation{progress: best.copied.orLater(last.progress), keeper: best.name, outdated: make(chan struct{})}
	s.failures = 0
	s.confirmed.Store(next)
	close(last.outdated)
	for entry := last.entry + 1; entry <= next.entry && len(s.sleepers) > 0; entry++ {
		if copied, ok := s.sleepers[entry]; ok {
			close(copied)
			delete(s.sleepers, entry)
		}
	}
}
