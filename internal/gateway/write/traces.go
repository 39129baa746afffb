package write

import (
	"context"
	"errors"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/durable"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Each retraction, purge and move leaves a trace in the permission store. Without one, a version store that goes back
// couldn't tell text that was purged from text that was replaced. See internal/backup/setback.

const (
	// traceTimeout is how long a write waits for its trace. It must work while the permission store is down.
	traceTimeout = 100 * time.Millisecond
	// hungTraceTimeout is for when the disk hangs. That makes each write to a store take a second, and one may be ahead.
	hungTraceTimeout = 3 * time.Second
	traceRetry       = 250 * time.Millisecond
)

// leaveTrace takes a wire.VersionResult.Trace. It returns once that is in the permission store or on the gateway's disk,
// or the disk has failed or hung.
func (w *write) leaveTrace(at *wire.Point, rest []byte) error {
	head, err := (&wire.RetractionTrace{At: at}).MarshalVT()
	if err != nil {
		return err
	}
	written := w.traces.add(append(head, rest...)) // two encoded messages read as one
	isWrittenIn := func(timeout time.Duration) bool {
		if w.command.Stamp == nil { // the store has just failed to answer
			return false
		}
		select {
		case <-written:
			return true
		case <-time.After(timeout):
			return false
		}
	}
	if isWrittenIn(traceTimeout) {
		return nil
	}
	err = w.traces.saveUnless(written)
	if errors.Is(err, durable.ErrHung) && isWrittenIn(hungTraceTimeout) {
		return nil
	}
	if err != nil {
		w.Log.Warn("the traces of retractions can't be saved, and are lost if the gateway stops", "cause", err)
	}
	return nil
}

func (svc *Service) watchRemovals(ctx context.Context) {
	clock.Every(ctx, traceRetry, svc.noteRemovals)
}

// noteRemovals counts another gateway's removal as a loss of traces, since nobody can ask that one any more.
func (svc *Service) noteRemovals() {
	q, retired := &svc.traces, svc.RetiredGateways()
	q.mu.Lock()
	defer q.mu.Unlock()
	if retired > q.retired {
		q.retired, q.since = retired, max(q.since, time.Now().UnixMicro())
	}
}

// writeTraces tries each batch until the permission store has it.
func (svc *Service) writeTraces(ctx context.Context) {
	defer func() { _ = svc.traces.save() }() // so that no write of the file outlasts the gateway
	for batch := svc.traces.next(ctx); batch != nil; batch = svc.traces.next(ctx) {
		w, raw := svc.ownWrite(), &wire.RawWrite{}
		w.store, w.command.Bulk = token.Permissions, false
		for _, trace := range append(batch, nil) {
			raw.Entries = append(raw.Entries, &wire.RawWrite_Entry{
				Key: keys.RetractionTraceKey, Value: trace, Delete: trace == nil, OpensNothing: true, ClosesNothing: true,
			})
		}
		for {
			_, err := w.commit(ctx, &wire.PermissionCommand{Raw: raw}, &wire.PermissionResult{})
			if err == nil {
				break
			}
			svc.Log.Debug("the traces of retractions will be written again", "cause", err)
			if !clock.Sleep(ctx, traceRetry) {
				return
			}
		}
		svc.traces.done(len(batch))
	}
}
