package replica

import (
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/feed"
	"larkmoor.example/picket/internal/store/state"
)

const (
	applyBytes   = 4 << 20  // in one job
	logKeepBytes = 32 << 20 // besides Config.LogKeep entries
	// maxHeldBytes is how large the log may grow for the sake of a transfer.
	maxHeldBytes = maxLogBytes / 2
)

// After a crash, what the state had not flushed is applied again. These bound that to about a second's
// work, or to what was applied in the last flushEvery ticks: flushing more often would slow a load.
const (
	maxReplaySteps = 30_000 // entries, and the keys that they change
	maxReplayBytes = 4 << 20
	flushEvery     = 60
)

// applier applies entries off the loop, one job at a time, so that a large
// command delays no heartbeat.
type applier struct {
	history  uint64
	lineage  *wire.Lineage
	applied  uint64 // as of the last job that ended
	applying bool
	// toApply repeats committed, for other goroutines.
	toApply atomic.Uint64
	// applyingSince is the tick at which the running job began.
	applyingSince int
	flushing      bool
	// unflushed counts the bytes of entries applied since the last compaction.
	unflushed int
	// replay is what a crash would leave to apply again, at most.
	replay struct{ steps, bytes int }
	// flushedAt is the tick at which the last flush began.
	flushedAt int
}

func (r *Replica) applyNext() {
	r.pinForComparison()
	r.toApply.Store(r.committed)
	if r.applying || r.applied >= r.committed || r.err != nil || r.silent {
		return
	}
	entries, err := r.log.Entries(r.applied+1, r.applyLimit()+1, applyBytes)
	if r.fail(err) {
		return
	}
	through := entries[len(entries)-1].GetIndex()
	size := 0
	for _, entry := range entries {
		if r.fail(r.comparison.heedVerdict(entry.Data)) {
			return
		}
		size += len(entry.Data)
		r.dropLateRehearsal(entry)
	}
	r.unflushed += size
	n := 0
	for n < len(r.proposed) && r.proposed[n].index <= through {
		n++
	}
	writes, s := r.proposed[:n:n], r.state.Load()
	r.proposed, r.applying, r.applyingSince = r.proposed[n:], true, r.ticks
	var ops int
	r.background(func() (err error) {
		ops, err = r.apply(s, entries, writes)
		return err
	}, func() {
		_, r.history = s.Applied()
		r.applied, r.applying, r.lineage = through, false, s.Lineage()
		r.replay.steps += len(entries) + ops
		r.replay.bytes += size
	})
}

// apply runs off the loop, and answers the writes that the entries carry. It counts the keys that they change.
func (r *Replica) apply(s *state.State, entries []*raftpb.Entry, writes []*Write) (ops int, _ error) {
	var answers sharedAnswers
	defer answers.give(r)
	for _, entry := range entries {
		if answers.bytes += len(entry.Data); answers.bytes > mostSharingBytes {
			answers.give(r)
			answers.bytes = len(entry.Data)
		}
		effect, err := r.applyEntry(s, entry)
		if err != nil {
			for _, w := range writes {
				w.reply(nil, ErrNotLeader)
			}
			return ops, err
		}
		ops += len(effect.Change.GetOps())
		effect.Change = feed.Abridged(effect.Change, r.cfg.Machine)
		due := answer{Effect: effect, index: entry.GetIndex(), lineage: s.Lineage()}
		if len(writes) > 0 && writes[0].index == entry.GetIndex() {
			due.write, writes[0], writes = writes[0], nil, writes[1:]
		}
		answers.due = append(answers.due, due)
	}
	return ops, nil
}

// mostSharingBytes bounds the entries whose answers wait for each other. So a small write waits for no large one.
const mostSharingBytes = 2 << 10

// sharedAnswers holds the answers to a few small writes that are applied in a row, which then share their packets.
type sharedAnswers struct {
	due   []answer
	bytes int
}

// An answer is for those who await an entry's revision or its request, and for its write if this replica proposed it.
type answer struct {
	state.Effect
	index   uint64
	lineage *wire.Lineage
	write   *Write
}

func (a *sharedAnswers) give(r *Replica) {
	r.cfg.Together(func() {
		for _, due := range a.due {
			r.feed.Publish(due.lineage, due.index, due.Change)
			if outcome := due.Outcome; outcome != nil {
				outcome.Term = r.feed.TermOf(outcome.Point.Revision)
			}
			r.feed.Served(due.RequestID)
			if due.write != nil {
				due.write.reply(due.Outcome, due.Rejection)
			}
		}
	})
	clear(a.due)
	a.due = a.due[:0]
}

func (r *Replica) applyEntry(s *state.State, entry *raftpb.Entry) (state.Effect, error) {
	if err := state.CheckEntry(r.cfg.Machine, entry.Data); err != nil {
		return state.Effect{}, fmt.Errorf("stopping at log entry %d, which needs a newer release: %w", entry.GetIndex(), err)
	}
	return s.Apply(r.cfg.Machine, &wire.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}, entry.Data)
}

// boundReplay flushes the state. Left alone, it would do so only when a memtable is full.
func (r *Replica) boundReplay() {
	// Each replica keeps to its own part of the bounds. They then flush and compact at different
	// times, and a majority is quick throughout.
	part := 1 - float64(r.cfg.Self)/float64(2*len(r.cfg.Voters))
	long := float64(r.replay.steps) >= part*maxReplaySteps || float64(r.replay.bytes) >= part*maxReplayBytes
	if long && r.ticks-r.flushedAt >= flushEvery && !r.flushing && r.err == nil && !r.silent {
		r.flush(func() {})
	}
}

func (r *Replica) flush(done func()) {
	r.flushing, r.flushedAt = true, r.ticks
	r.replay.steps, r.replay.bytes = 0, 0
	r.background(r.state.Load().Flush, func() {
		r.flushing = false
		done()
	})
}

// compact halves a log that has grown to twice what is kept, once the state
// has made the dropped entries' effects durable.
func (r *Replica) compact() {
	base := r.log.Base().GetIndex()
	long := r.applied-base >= 2*r.cfg.LogKeep
	// A log that is large because it isn't applied yet gains nothing from a flush.
	large := r.log.Bytes() >= 2*logKeepBytes && r.unflushed >= logKeepBytes/2
	if !long && !large || r.flushing || r.err != nil || r.silent || r.sendingState() && r.log.Bytes() < maxHeldBytes {
		return
	}
	through := min(r.applied, r.log.Tail(r.cfg.LogKeep, logKeepBytes))
	if through <= base {
		return
	}
	r.unflushed = 0
	r.truncate(through)
}

// truncate drops applied entries once their effects are durable. No flush may be under way.
func (r *Replica) truncate(through uint64) {
	r.flush(func() {
		if !r.silent {
			r.fail(r.log.Truncate(through))
		}
	})
}
