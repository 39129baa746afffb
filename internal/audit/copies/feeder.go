package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	sendBytes = 1 << 20
	// heartbeatEvery is how often a feeder checks that its keeper lives, and brings it up to date.
	heartbeatEvery = 300 * time.Millisecond
	// sendTimeout is how long a keeper may be silent. It grows while one keeper after another fails, since all may be slow.
	sendTimeout = 500 * time.Millisecond
	// recentSegments is how far one feeder may be behind another, and still have its extra copies removed.
	recentSegments = 4
)

// A feeder sends a chain to one keeper, from the segment that is growing, until the keeper fails or a better one is found.
// Its loop sends from the disk, at each heartbeat and when nudged. Between those, entries are pushed if they are waited for.
type feeder struct {
	*Stream
	keeperRank
	feeding context.Context
	stop    context.CancelFunc
	nudged  chan struct{}

	// Stream.mu guards the rest.
	timeout time.Duration
	// The keeper has the chain's segment-th segment up to offset, and pushes have gone as far as pushedTo.
	segment          int
	offset, pushedTo int64
	// restarts counts the times that offset has gone back to 0, after which earlier pages' answers mean nothing.
	restarts int
	// follows says that the keeper has caught up, and so may be waited for.
	follows bool
	copied  progress
	// pushes counts those under way, and prompt is the last entry of any that was not late.
	pushes int
	prompt uint64
	// trip is how long the keeper usually takes over a page.
	trip clock.Mean
}

// A page is one write to a keeper.
type page struct {
	to       *feeder
	req      *wire.WriteTrailRequest
	began    time.Time
	timeout  time.Duration
	restarts int
	// completes is set if the page ends with all that was offered.
	completes *progress
}

// outdoes reports whether a feeder's keeper is farther from the gateway than another's, or as far and further on.
func (f *feeder) outdoes(other *feeder) bool {
	return cmp.Or(
		other.crowding.Compare(f.crowding), cmp.Compare(f.copied.entry, other.copied.entry), f.copied.at.Compare(other.copied.at),
	) > 0
}

// run returns when ctx ends, or with the first failure.
func (f *feeder) run(ctx context.Context) error {
	for {
		if err := f.catchUp(ctx); err != nil {
			return err
		}
		select {
		case <-f.nudged:
		case <-time.After(heartbeatEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (f *feeder) nudge() { signal(f.nudged) }

// catchUp sends all that is on disk now, and at least an empty page.
func (f *feeder) catchUp(ctx context.Context) error {
	for {
		f.mu.Lock()
		offer := f.writer.Offer(f.segment)
		p := f.newPage(offer.Segment)
		isLastPage := offer.Size-f.offset <= sendBytes
		if isLastPage && offer.Newest {
			p.completes = &progress{at: p.began, entry: offer.Last, segment: f.segment}
		}
		f.mu.Unlock()
		isTaken, err := f.sendFromDisk(ctx, p, offer.Extent)
		switch {
		case err != nil:
			return err
		case !isTaken || !isLastPage:
		case offer.Newest:
			return nil
		default:
			f.finishSegment(offer.Segment)
		}
	}
}

func (f *feeder) sendFromDisk(ctx context.Context, p *page, extent trail.Extent) (isTaken bool, _ error) {
	want := min(max(0, extent.Size-p.req.Offset), sendBytes) // pushes may be ahead of the disk
	data, size, err := f.dir.ReadAt(extent.Segment, p.req.Offset, want)
	if err == nil && (size < extent.Size || int64(len(data)) < want) { // also when there is nothing to send
		err = errors.New("it has been cut short or deleted")
	}
	if err != nil {
		return false, fmt.Errorf("%w: %s: %w", errOwnDisk, extent.Name(), err)
	}
	p.req.Data = data
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	resp, err := f.nodes.To(f.name).Write(ctx, p.req)
	if err != nil {
		return false, p.refused(err)
	}
	f.update(func() { isTaken = p.taken(resp) })
	return isTaken, nil
}

// newPage returns an empty page at the end of what the keeper has. It needs mu.
func (f *feeder) newPage(of trail.Segment) *page {
	req := &wire.WriteTrailRequest{Gateway: f.gateway, File: of.Name(), Offset: f.offset}
	return &page{to: f, req: req, began: time.Now(), timeout: f.timeout, restarts: f.restarts}
}

func (p *page) end() int64 { return p.req.Offset + int64(len(p.req.Data)) }

func (p *page) refused(err error) error {
	return fmt.Errorf("%s did not take it: %s", p.to.name, refusal.Message(err))
}

// taken notes the keeper's answer, and reports whether the keeper has the segment up to the page's end. It needs mu.
func (p *page) taken(resp *wire.WriteTrailResponse) bool {
	f := p.to
	if p.restarts != f.restarts {
		return false
	}
	if resp.Short { // the keeper's disk was lost or went back
		f.restart()
		f.follows = false
		f.nudge()
		f.confirm()
		return false
	}
	f.offset = max(f.offset, p.end())
	if len(p.req.Data) > 0 {
		f.timeout = min(f.timeout, max(sendTimeout, 4*time.Since(p.began)))
		f.trip.Add(time.Since(p.began), latestAfter/2)
	}
	if p.completes != nil {
		if !f.follows {
			f.wake()
		}
		f.copied, f.follows = f.copied.orLater(*p.completes), true
		f.confirm()
	}
	return true
}

// restart needs mu.
func (f *feeder) restart() { f.offset, f.pushedTo, f.restarts = 0, 0, f.restarts+1 }

// finishSegment goes on to the next. A finished segment needs only one keeper, so the worse of two gives its copy up.
func (f *feeder) finishSegment(finished trail.Segment) {
	f.mu.Lock()
	defer f.mu.Unlock()
	kept := f.keeperRank
	if other, ok := f.whole[f.segment]; ok && other.name != f.name && f.feederOf(other.name) != nil {
		extra := other
		if other.compare(kept) < 0 {
			kept, extra = other, kept
		}
		go f.prune(extra.name, finished)
	}
	f.whole[f.segment] = kept
	delete(f.whole, f.segment-recentSegments)
	f.segment++
	f.restart()
}

// prune may fail. The copy then ages out with the others.
func (s *Stream) prune(keeper string, of trail.Segment) {
	_, _ = s.nodes.To(keeper).Prune(context.Background(), &wire.PruneTrailRequest{Gateway: s.gateway, Files: []string{of.Name()}})
}
