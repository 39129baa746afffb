package audit

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/audit/past"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/mirror"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// watchWait is short, so that a gateway that stops needn't wait for its watchers.
	watchWait = 2 * time.Second
	// parallelWatches bounds those that read the stores' history at a time.
	parallelWatches = 8
	// mostAhead is more than two gateways' snapshots can differ by while the clocks are right.
	mostAhead = 4 * fence.MaxUncertainty
)

// A Watcher implements picketv1connect.WatchServiceHandler. It keeps nothing of its callers.
type Watcher struct {
	audit   *Service
	mirror  func() (*mirror.Mirror, error)
	reading *semaphore.Weighted
}

// NewWatcher takes a function that returns the gateway's current mirror.
func NewWatcher(s *Service, current func() (*mirror.Mirror, error)) *Watcher {
	return &Watcher{audit: s, mirror: current, reading: semaphore.NewWeighted(parallelWatches)}
}

// Watch returns the changes that follow the request's tokens.
func (w *Watcher) Watch(ctx context.Context, req *picketv1.WatchRequest) (*picketv1.WatchResponse, error) {
	if err := validate.Known(req); err != nil {
		return nil, err
	}
	now, err := w.audit.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	if len(req.After) == 0 {
		return &picketv1.WatchResponse{Token: w.audit.Tokens.Encode(now), CaughtUp: true}, nil
	}
	after, err := w.startOf(req.After)
	if err != nil {
		return nil, err
	}
	if after.Time > now.Time+mostAhead.Microseconds() {
		return nil, errWatchedAhead
	}
	waiting, cancel := context.WithTimeout(ctx, watchWait)
	defer cancel()
	for {
		now.Time = max(now.Time, after.Time) // another gateway's clock may be ahead
		resp, err := w.read(ctx, after, now)
		if errors.Is(err, past.ErrGone) {
			return nil, errUnwatchable
		}
		if err != nil || len(resp.Changes) > 0 || !resp.CaughtUp || waiting.Err() != nil || !w.hearsOfNewer(waiting, now.Pair) {
			return resp, err
		}
		after = now
		if now, err = w.audit.Snapshot(ctx); err != nil {
			return nil, err
		}
	}
}

func (w *Watcher) hearsOfNewer(ctx context.Context, seen token.Pair) bool {
	_, err := w.await(ctx, func(p mirror.Progress) bool { return !seen.Covers(p.Received) })
	return err == nil
}

func (w *Watcher) await(ctx context.Context, wanted func(mirror.Progress) bool) (*mirror.Mirror, error) {
	m, err := w.mirror()
	if err != nil {
		return nil, err
	}
	return m, m.Wait(ctx, wanted)
}

var errUnwatchable = refusal.New(connect.CodeFailedPrecondition, refusal.HistoryGone, "the changes since that token are no longer known: "+
	"it is older than history_keep, or from before a restore or a loss of writes; drop what you have cached, and begin again without it")

var errWatchedAhead = refusal.New(connect.CodeFailedPrecondition, refusal.HistoryGone, "that token's time may have been ahead, as before "+
	"picket reset-clock, so expiries and ends would be missed; drop what you have cached, and begin again without it")

// refuseIfReset refuses a token from before the clocks were set back, also once they have reached its time again.
func (w *Watcher) refuseIfReset(ctx context.Context, after, now token.Token) error {
	m, err := w.await(ctx, func(p mirror.Progress) bool { return p.Closed.Covers(now.Pair) })
	if err != nil {
		return err
	}
	var before wire.Point
	if err := before.UnmarshalVT(m.Control(token.Versions, keys.ClockResetKey)); err != nil {
		return err
	}
	if seen := after.Pair[token.Versions]; seen.History == before.History && seen.Revision <= before.Revision {
		return errWatchedAhead
	}
	return nil
}

func (w *Watcher) startOf(tokens []string) (start token.Token, _ error) {
	if len(tokens) > validate.MaxTokens {
		return start, refusal.Invalid("after has %d tokens; the limit is %d", len(tokens), validate.MaxTokens)
	}
	for _, text := range tokens {
		t, err := w.audit.Tokens.Decode(text)
		if err != nil {
			return start, err
		}
		var ok bool
		if start, ok = start.Join(t); !ok {
			return start, errUnwatchable
		}
	}
	for _, of := range token.Stores {
		if start.Pair[of] == (token.Point{}) {
			return start, refusal.Invalid("after says nothing of the %s: give a snapshot, or a token of each store", of)
		}
	}
	return start, nil
}

// read returns a page of the changes up to a snapshot.
func (w *Watcher) read(ctx context.Context, after, now token.Token) (*picketv1.WatchResponse, error) {
	if _, sameHistory := now.Join(after); !sameHistory {
		return nil, past.ErrGone
	} else if !now.Pair.Covers(after.Pair) {
		return nil, refusal.Unavailable(refusal.CatchingUp, "this gateway has not caught up with that token")
	}
	if err := w.refuseIfReset(ctx, after, now); err != nil {
		return nil, err
	}
	if err := w.reading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.reading.Release(1)
	var feeds [2]*changeFeed
	for _, of := range token.Stores {
		feeds[of] = &changeFeed{
			log: w.audit.logOf(of, now), buckets: past.RuleBuckets(of), after: after.Pair[of].Revision, last: now.Pair[of].Revision, until: math.MaxInt64,
		}
	}
	resp := &picketv1.WatchResponse{}
	for began := time.Now(); !resp.CaughtUp && len(resp.Changes) < changesAPage && time.Since(began) < changesTimeout; {
		of, change, ended, err := earlierOf(ctx, feeds)
		if resp.CaughtUp = ended; change != nil {
			resp.Changes, err = appendWatched(resp.Changes, of, change)
		}
		if err != nil {
			return nil, err
		}
	}
	if !resp.CaughtUp {
		now.Time = after.Time // what has come due since is given with the last page
		for of, feed := range feeds {
			now.Pair[of].Revision = min(feed.position(), feed.last)
		}
	}
	var err error
	if resp.Token = w.audit.Tokens.Encode(now); resp.CaughtUp {
		resp.Changes, err = w.appendDue(ctx, resp.Changes, after.Time, now)
	}
	return resp, err
}

func appendWatched(all []*picketv1.RecordedChange, of token.Store, change *wire.Change) ([]*picketv1.RecordedChange, error) {
	found, err := describeChange(of, change)
	described := map[string]bool{}
	for _, c := range found {
		c.Author, described[c.Object] = "", true
	}
	if all = append(all, found...); err != nil || of != token.Versions {
		return all, err
	}
	for _, op := range netOps(change.Ops) {
		id := string(keys.Name(op.Key))
		if described["doc:"+id] || keys.IsCopy(id) {
			continue
		}
		var was, is wire.Version
		if err := errors.Join(was.UnmarshalVT(op.Old), is.UnmarshalVT(op.Value)); err != nil {
			return nil, err
		}
		if !servesTheSame(id, &was, &is) {
			all = append(all, &picketv1.RecordedChange{
				Action: "changed", Object: "doc:" + id, Version: is.Number, Revision: change.Revision, Time: timestamppb.New(time.UnixMicro(change.Time)),
			})
		}
	}
	return all, nil
}

func servesTheSame(id string, a, b *wire.Version) bool {
	return a.Retracted == b.Retracted && (a.Retracted || slices.Equal(a.RetractedChunks, b.RetractedChunks) &&
		keys.TitleWithheld(id, a) == keys.TitleWithheld(id, b) && keys.WithheldValues(id, a) == keys.WithheldValues(id, b))
}
