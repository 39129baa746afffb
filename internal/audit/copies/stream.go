package copies

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// MaxLag is how far the second copy may be behind while reads are answered. Past it a read waits for the copy,
	// and is refused after lagTimeout more.
	MaxLag     = 2 * time.Second
	lagTimeout = 3 * time.Second
	// An entry after a quiet spell is sent at once. Others share a write, and so a sync, each sendGap.
	sendGap   = 100 * time.Millisecond
	sendBytes = 1 << 20
	// heartbeatEvery is how often an idle stream checks that its keeper lives and still has the copy.
	heartbeatEvery = 300 * time.Millisecond
	// sendTimeout leaves time to move to another keeper within MaxLag. It grows while one keeper after another fails.
	sendTimeout = 500 * time.Millisecond
	// preferFor is how long a better keeper is waited for, once a worse one has answered.
	preferFor = 200 * time.Millisecond
	// reviewEvery is how often the stream looks for a better keeper, and how long it avoids one that has failed.
	reviewEvery = 10 * time.Second
)

var errOwnDisk = errors.New("the trail can't be read back")

// A Stream copies a chain to one other node as it is written.
type Stream struct {
	nodes   Nodes
	gateway string
	dir     trail.Dir
	writer  *trail.Writer

	confirmed atomic.Pointer[confirmation]
	problem   atomic.Pointer[error]
	// reviewNow asks Run to look for a better keeper before that is due.
	reviewNow atomic.Bool

	// The rest belongs to Run and then to Finish. The keeper has the chain's segment-th segment up to offset.
	keeper   string
	chosen   time.Time
	failed   map[string]time.Time
	failures int
	segment  int
	offset   int64
}

// A confirmation says that all that was on the gateway's disk at some time is on a keeper's too.
type confirmation struct {
	// at and keeper are zero at first.
	at     time.Time
	keeper string
	// outdated is closed by the next one.
	outdated chan struct{}
}

// NewStream returns a stream of the chain that a gateway is writing to dir.
func NewStream(nodes Nodes, gateway string, dir trail.Dir, writer *trail.Writer) *Stream {
	s := &Stream{nodes: nodes, gateway: gateway, dir: dir, writer: writer, failed: map[string]time.Time{}}
	s.confirmed.Store(&confirmation{outdated: make(chan struct{})})
	s.problem.Store(new(errors.New("no other node has answered yet")))
	return s
}

// Run copies until ctx ends. It returns an error only if the gateway's own file can't be read.
func (s *Stream) Run(ctx context.Context) error {
	for {
		err := s.catchUp(ctx)
		if errors.Is(err, errOwnDisk) {
			return err
		}
		if !clock.Sleep(ctx, sendGap) {
			return nil
		}
		if err != nil {
			continue
		}
		select {
		case <-s.writer.Grew():
		case <-time.After(heartbeatEvery - sendGap):
		case <-ctx.Done():
			return nil
		}
	}
}

// Finish sends the rest of a closed chain, after Run has returned. It tries two keepers.
func (s *Stream) Finish(ctx context.Context) error {
	if s.catchUp(ctx) == nil {
		return nil
	}
	return s.catchUp(ctx)
}

// Await returns once the copy is within MaxLag, or says why it is not.
func (s *Stream) Await(ctx context.Context) error {
	var giveUp <-chan time.Time
	for last := s.confirmed.Load(); time.Since(last.at) > MaxLag; last = s.confirmed.Load() {
		if giveUp == nil {
			giveUp = time.After(lagTimeout)
		}
		select { // a flood of reads that polled here would starve the copy that they wait for
		case <-last.outdated:
		case <-giveUp:
			return s.errBehind()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Ready returns nil unless reads are being refused.
func (s *Stream) Ready() error {
	if s.lag() > MaxLag+lagTimeout {
		return s.errBehind()
	}
	return nil
}

// Keeper returns the node that has the second copy of the growing segment, or "" if none has had it yet.
func (s *Stream) Keeper() string { return s.confirmed.Load().keeper }

// Review has the stream look for a better keeper with its next write.
func (s *Stream) Review() { s.reviewNow.Store(true) }

func (s *Stream) lag() time.Duration { return time.Since(s.confirmed.Load().at) }

func (s *Stream) errBehind() error {
	return fmt.Errorf("its second copy is over %v behind: %s", MaxLag, refusal.Message(*s.problem.Load()))
}

// catchUp sends all that is on disk now. After a failure, the next call tries another keeper.
func (s *Stream) catchUp(ctx context.Context) error {
	timeout := sendTimeout << min(s.failures/2, 4)
	err := s.review(ctx, timeout)
	began := time.Now()
	for done := false; err == nil && !done; {
		done, err = s.send(ctx, timeout)
	}
	switch {
	case err == nil:
		s.failures = 0
		close(s.confirmed.Swap(&confirmation{at: began, keeper: s.keeper, outdated: make(chan struct{})}).outdated)
	case ctx.Err() == nil:
		s.failed[s.keeper], s.keeper = time.Now(), ""
		s.failures++
		s.problem.Store(&err)
	}
	return err
}

// send sends one page, which may be empty, and reports whether that was all.
func (s *Stream) send(ctx context.Context, timeout time.Duration) (done bool, err error) {
	extent, newest := s.writer.Extent(s.segment)
	want := min(extent.Size-s.offset, sendBytes)
	data, size, err := s.dir.ReadAt(extent.Segment, s.offset, want)
	if err == nil && (size < extent.Size || int64(len(data)) < want) { // also when there is nothing to send
		err = errors.New("it has been cut short or deleted")
	}
	if err != nil {
		return false, fmt.Errorf("%w: %s: %w", errOwnDisk, extent.Name(), err)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req := &wire.WriteTrailRequest{Gateway: s.gateway, File: extent.Name(), Offset: s.offset, Data: data}
	resp, err := s.nodes.To(s.keeper).Write(ctx, req)
	switch {
	case err != nil:
		return false, fmt.Errorf("%s did not take it: %s", s.keeper, refusal.Message(err))
	case resp.Short: // the keeper's disk was lost or went back
		s.offset = 0
	case s.offset+want < extent.Size || newest:
		s.offset += want
		return s.offset == extent.Size, nil
	default:
		s.segment, s.offset = s.segment+1, 0
	}
	return false, nil
}

// review chooses a keeper if there is none, and now and then moves to a better one.
func (s *Stream) review(ctx context.Context, timeout time.Duration) error {
	if asked := s.reviewNow.Swap(false); !asked && s.keeper != "" && time.Since(s.chosen) < reviewEvery {
		return nil
	}
	all := cluster.Names(rank(s.nodes.Config(), s.gateway))
	candidates := slices.DeleteFunc(slices.Clone(all), func(name string) bool {
		return time.Since(s.failed[name]) < reviewEvery
	})
	if at := slices.Index(candidates, s.keeper); at >= 0 {
		candidates = candidates[:at+1]
	}
	best := s.bestThatAnswers(ctx, candidates, timeout)
	if best == "" {
		clear(s.failed) // they get another chance
		return errors.New("no other node takes it")
	}
	if s.chosen = time.Now(); best != s.keeper {
		s.keeper, s.offset = best, 0
	}
	return nil
}

// bestThatAnswers pings all the candidates at once, so that a dead machine with many nodes costs one wait.
func (s *Stream) bestThatAnswers(ctx context.Context, candidates []string, timeout time.Duration) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		rank int
		err  error
	}
	answers := make(chan answer, len(candidates))
	for i, name := range candidates {
		go func() { answers <- answer{i, s.nodes.Ping(ctx, name, timeout)} }()
	}
	best, heard := len(candidates), make([]bool, len(candidates))
	var enough <-chan time.Time
	for slices.Contains(heard[:best], false) {
		select {
		case a := <-answers:
			heard[a.rank] = true
			if a.err == nil && enough == nil {
				enough = time.After(preferFor)
			}
			if a.err == nil {
				best = min(best, a.rank)
			}
		case <-enough:
			return candidates[best]
		}
	}
	if best == len(candidates) {
		return ""
	}
	return candidates[best]
}
