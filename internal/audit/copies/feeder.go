package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	sendBytes = 1 << 20
	// heartbeatEvery is how often an idle feeder checks that its keeper lives and still has the copy.
	heartbeatEvery = 300 * time.Millisecond
	// sendTimeout is how long a keeper may be silent. It grows while one keeper after another fails, since all may be slow.
	sendTimeout = 500 * time.Millisecond
	// recentSegments is how far one feeder may be behind another, and still have its extra copies removed.
	recentSegments = 4
)

// A feeder sends a chain to one keeper, from the segment that is growing, until the keeper fails or a better one is found.
type feeder struct {
	*Stream
	keeperRank
	timeout atomic.Int64
	stop    context.CancelFunc
	// The keeper has the chain's segment-th segment up to offset.
	segment int
	offset  int64

	// follows says that the keeper has caught up, and so may be waited for. Stream.mu guards it and copied.
	follows bool
	copied  progress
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
		grew, err := f.catchUp(ctx)
		if err != nil {
			return err
		}
		select {
		case <-grew:
		case <-time.After(heartbeatEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// catchUp sends all that is offered now. The channel is closed once there is more.
func (f *feeder) catchUp(ctx context.Context) (grew <-chan struct{}, _ error) {
	for {
		began, offer := time.Now(), f.writer.Offer(f.segment)
		if err := f.send(ctx, offer.Extent); err != nil {
			return nil, err
		}
		switch {
		case f.offset < offer.Size:
		case offer.Newest:
			f.report(progress{at: began, entry: offer.Last, segment: f.segment})
			return offer.Grew, nil
		default:
			f.finishSegment(offer.Segment)
		}
	}
}

// send sends one page, which may be empty.
func (f *feeder) send(ctx context.Context, extent trail.Extent) error {
	want := min(extent.Size-f.offset, sendBytes)
	data, size, err := f.dir.ReadAt(extent.Segment, f.offset, want)
	if err == nil && (size < extent.Size || int64(len(data)) < want) { // also when there is nothing to send
		err = errors.New("it has been cut short or deleted")
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", errOwnDisk, extent.Name(), err)
	}
	began, timeout := time.Now(), time.Duration(f.timeout.Load())
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	resp, err := f.nodes.To(f.name).Write(ctx, &wire.WriteTrailRequest{Gateway: f.gateway, File: extent.Name(), Offset: f.offset, Data: data})
	switch {
	case err != nil:
		return fmt.Errorf("%s did not take it: %s", f.name, refusal.Message(err))
	case resp.Short: // the keeper's disk was lost or went back
		f.mu.Lock()
		defer f.mu.Unlock()
		f.offset, f.follows = 0, false
	case want > 0:
		f.offset += want
		f.timeout.Store(int64(min(timeout, max(sendTimeout, 4*time.Since(began)))))
	}
	return nil
}

func (f *feeder) report(copied progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.follows {
		f.wake()
	}
	f.copied, f.follows = copied, true
	f.confirm()
}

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
	f.segment, f.offset = f.segment+1, 0
}

// prune may fail. The copy then ages out with the others.
func (s *Stream) prune(keeper string, of trail.Segment) {
	_, _ = s.nodes.To(keeper).Prune(context.Background(), &wire.PruneTrailRequest{Gateway: s.gateway, Files: []string{of.Name()}})
}
