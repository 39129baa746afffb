package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// Each retraction and purge leaves a trace in the permission store. Without one, a version store that goes back
// couldn't tell text that was purged from text that was replaced. See internal/admin/setback.

const (
	// tracePatience is how long a retraction waits for its trace. It must work while the permission store is down.
	tracePatience = 100 * time.Millisecond
	traceRetry    = 250 * time.Millisecond
	// traceBytes is the size at which a write takes no more traces.
	traceBytes = 256 << 10
)

// A traceQueue has the traces that are still to be written. It is safe for concurrent use.
type traceQueue struct {
	mu      sync.Mutex
	batches []*traceBatch
	// added has room for one signal.
	added chan struct{}
}

type traceBatch struct {
	entries []*wire.RawWrite_Entry
	size    int
	written chan struct{}
}

func traceEntry(value []byte) *wire.RawWrite_Entry {
	return &wire.RawWrite_Entry{Key: keys.RetractionTraceKey, Value: value, Delete: value == nil, OpensNothing: true, ClosesNothing: true}
}

func (q *traceQueue) add(trace []byte) (written <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if n := len(q.batches); n == 0 || q.batches[n-1].size >= traceBytes {
		q.batches = append(q.batches, &traceBatch{written: make(chan struct{})})
	}
	last := q.batches[len(q.batches)-1]
	last.entries, last.size = append(last.entries, traceEntry(trace)), last.size+len(trace)
	select {
	case q.added <- struct{}{}:
	default:
	}
	return last.written
}

func (q *traceQueue) take() (batches []*traceBatch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batches, q.batches = q.batches, nil
	return batches
}

// writeTraces tries each batch until the permission store has it.
func (g *gateway) writeTraces(ctx context.Context) {
	for {
		select {
		case <-g.traces.added:
		case <-ctx.Done():
			return
		}
		for _, batch := range g.traces.take() {
			w := g.ownWrite()
			w.store, w.command.Bulk = token.Permissions, false
			cmd := &wire.PermissionCommand{Raw: &wire.RawWrite{Entries: append(batch.entries, traceEntry(nil))}}
			for {
				_, err := w.commit(ctx, cmd, &wire.PermissionResult{})
				if err == nil {
					break
				}
				g.Log.Debug("the traces of retractions will be written again", "cause", err)
				if !clock.Sleep(ctx, traceRetry) {
					return
				}
			}
			close(batch.written)
		}
	}
}

// commitRetraction is commit for a command that retracts or purges.
func (w *write) commitRetraction(ctx context.Context, cmd *wire.VersionCommand, result *wire.VersionResult) (string, error) {
	saved, err := w.commit(ctx, cmd, result)
	if err != nil {
		return "", err
	}
	trace, err := traceOf(w.committed, cmd, result).MarshalVT()
	if err != nil {
		return "", err
	}
	if written := w.traces.add(trace); w.command.Stamp != nil { // or else the store has just failed to answer
		select {
		case <-written:
		case <-time.After(tracePatience):
		}
	}
	return saved, nil
}

func traceOf(at *wire.Point, cmd *wire.VersionCommand, result *wire.VersionResult) *wire.RetractionTrace {
	trace, marked := &wire.RetractionTrace{At: at, Spare: cmd.Spare}, map[string]*uint64{}
	for _, note := range cmd.Notes {
		marked[note.Id] = &note.Number
	}
	named := map[string]bool{}
	for _, r := range cmd.Retracts {
		traced := &wire.VersionCommand_Retract{Id: r.Id, Chunks: r.Chunks, ExpectedVersion: r.ExpectedVersion}
		if r.ExpectedVersion == nil {
			traced.ExpectedVersion = marked[r.Id]
		}
		trace.Retracts, named[r.Id] = append(trace.Retracts, traced), true
	}
	// Chunks are retracted only from unchanged copies, which a repeat reaches again.
	if slices.ContainsFunc(cmd.Retracts, func(r *wire.VersionCommand_Retract) bool { return len(r.Chunks) == 0 }) {
		for _, id := range result.OtherDocuments {
			if !named[id] {
				trace.Retracts = append(trace.Retracts, &wire.VersionCommand_Retract{Id: id})
			}
		}
	}
	return trace
}
