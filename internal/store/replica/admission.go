package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// unstampedEvery is the pause, in ticks, between batches of unstamped writes.
// A reader needs a moment with none arriving to close a pair of revisions.
const unstampedEvery = 5

// quietBulkShare is the share of a page that two bulk writes may fill in the log while no small writes come:
// about 6,000 changes. A load's next write is then replicated while the last one is applied.
const quietBulkShare = 4

// mostSmallBytes is the size above which a write counts as bulk, however few its items.
const mostSmallBytes = 1 << 20

// ErrNotLeader means that a write should be tried at the leader. If the replica
// led when the write arrived, it may yet take effect.
var ErrNotLeader = refusal.Unavailable(refusal.NoMajority, "the replica is not the store's leader")

// ErrOverload refuses a write that there is no room for. Nothing was done.
var ErrOverload = refusal.Overloaded("the store has too many writes waiting: retry later")

// A Write is a command on its way to the log.
type Write struct {
	encoded       []byte
	stamped, bulk bool
	// date is the one that its sender gave, or 0. It was true when the host's Elapsed was arrived.
	date    int64
	arrived time.Duration
	// request has only what a receipt is found and checked by.
	request *wire.Command
	// reply runs once, on any goroutine. An outcome is not yet an
	// acknowledgment: a majority must have applied its revision.
	reply func(*wire.Outcome, error)
	index uint64 // once proposed
}

// NewWrite prepares an encoded wire.Command, and its wire.WriteRequest's date or 0. It needn't run on the loop.
func NewWrite(encoded []byte, date int64, reply func(*wire.Outcome, error)) (*Write, error) {
	var command wire.Command
	if err := command.UnmarshalVT(encoded); err != nil || len(encoded) == 0 {
		return nil, refusal.Invalid("malformed or empty command")
	}
	request := &wire.Command{RequestId: command.RequestId, Author: command.Author, Fingerprint: command.Fingerprint}
	bulk := command.Bulk || len(encoded) > mostSmallBytes
	date = max(date, command.PastTime) // gateways of protocol 7 send only the second
	return &Write{encoded: encoded, stamped: command.Stamp != nil, bulk: bulk, date: date, request: request, reply: reply}, nil
}

// dateAt returns the write's date with its wait added, or 0 if it has none.
func (w *Write) dateAt(now time.Duration) int64 {
	if w.date == 0 {
		return 0
	}
	return w.date + (now - w.arrived).Microseconds()
}

// Bulk reports whether the write gives way to others.
func (w *Write) Bulk() bool { return w.bulk }

// admission is a leader's writes. Bulk ones enter the log one at a time while there are small ones, so a
// revocation is behind one of them at most, or two after a quiet spell. The host bounds how many there are.
type admission struct {
	small, bulk []*Write
	unstamped   []*Write   // small ones, awaiting their batch
	proposed    []*Write   // in log order
	unapplied   []*Write   // the bulk ones that are in the log
	held        *heldWrite // one of bulk, or nil
	smallIndex  uint64     // of a write in the last batch of small ones
	bulkIndex   uint64     // of the last bulk write proposed
	forkIndex   uint64     // of the last wire.Fork proposed
	foundIndex  uint64     // of the last entry that earlier leaders left
	nextBatchAt int
	quietAt     int // the tick from which small writes count as having stopped
	minted      bool
	elapsed     time.Duration // led since the last proposal
}

// Write queues a write.
func (r *Replica) Write(w *Write) {
	w.arrived = r.cfg.Host.Elapsed()
	switch {
	case r.leading == 0 || r.node == nil || r.stopAsked:
		w.reply(nil, ErrNotLeader)
	case w.bulk:
		r.bulk = append(r.bulk, w)
	case w.stamped:
		r.small = append(r.small, w)
	default:
		r.unstamped = append(r.unstamped, w)
	}
}

// dropWrites sends every waiting write elsewhere. The places that they were
// given in the log may go to others now.
func (r *Replica) dropWrites() {
	dropped := slices.Concat(r.proposed, r.small, r.unstamped, r.bulk)
	r.admission = admission{foundIndex: r.log.Last().Index}
	for _, w := range dropped {
		w.reply(nil, ErrNotLeader)
	}
}

// admit proposes the writes whose turn has come. Raft must be drained, so that
// the log's end tells their places.
func (r *Replica) admit() {
	if r.leading == 0 || r.node == nil {
		return
	}
	if r.history == 0 && !r.minted {
		r.minted = r.propose(&wire.LogEntry{Mint: r.nonce(), MintProtocol: r.cfg.Protocol})
		if r.drain(); !r.minted {
			return
		}
	}
	if r.hearingDue() || r.pendingDoubt() != 0 {
		return // if the store has gone back, a put before the wire.Fork would get the number of a lost version
	}
	writes := r.takeTurns()
	if len(writes) == 0 {
		return
	}
	entries := make([]*wire.LogEntry, len(writes))
	for i, w := range writes {
		entries[i] = &wire.LogEntry{Command: w.encoded, Time: w.dateAt(r.cfg.Host.Elapsed())}
		w.index = r.log.Last().Index + uint64(i) + 1
	}
	r.proposed = append(r.proposed, writes...)
	r.batches++
	if !writes[0].bulk {
		r.smallIndex = writes[0].index
	}
	if last := writes[len(writes)-1]; last.bulk {
		r.bulkIndex, r.unapplied = last.index, append(r.unapplied, last)
	}
	if !r.propose(entries...) {
		r.dropWrites()
	}
}

func (r *Replica) takeTurns() []*Write {
	var writes []*Write
	batchDue := r.ticks >= r.nextBatchAt
	// Small writes that come while a batch is being replicated wait to form the next. So batches grow with the
	// load and the round trip, a lone write waits for nothing, and a batch carries the commit of the one before.
	if r.committed >= r.smallIndex {
		writes, r.small = r.small, nil
	}
	if batchDue {
		writes, r.unstamped = append(writes, r.unstamped...), nil
	}
	if len(writes) > 0 {
		r.quietAt = r.ticks + smallWriteTicks
	}
	// No bulk write overtakes small ones that wait.
	isNext := func(w *Write) bool {
		return len(r.small) == 0 && (w.stamped || batchDue) && (r.held == nil || r.held.write == w)
	}
	i := slices.IndexFunc(r.bulk, isNext)
	for i >= 0 && r.hasRoomFor(r.bulk[i]) && r.answerRepeat(r.bulk[i]) {
		r.bulk, r.held = slices.Delete(r.bulk, i, i+1), nil
		i = slices.IndexFunc(r.bulk, isNext)
	}
	if i >= 0 && r.hasRoomFor(r.bulk[i]) && r.rehearsed(r.bulk[i]) {
		writes = append(writes, r.bulk[i])
		r.bulk, r.held = slices.Delete(r.bulk, i, i+1), nil
	}
	if slices.ContainsFunc(writes, func(w *Write) bool { return !w.stamped }) {
		r.nextBatchAt = r.ticks + unstampedEvery
	}
	return writes
}

// answerRepeat answers a write from its receipt, and reports whether it did. On a slow link a large write outlasts
// its sender's patience, and so would each repeat that crossed the link again. In any doubt, the log decides.
func (r *Replica) answerRepeat(w *Write) bool {
	if w.request.RequestId == "" || r.RequestIDIsNew(w.request.RequestId) {
		return false
	}
	view, err := r.View(0)
	if err != nil {
		return false
	}
	effect, found, err := view.Repeat(w.request)
	view.Close()
	if err != nil || !found || effect.Outcome.GetPoint().GetRevision() > r.applied {
		return false
	}
	if outcome := effect.Outcome; outcome != nil {
		outcome.Term = r.feed.TermOf(outcome.Point.Revision)
	}
	w.reply(effect.Outcome, effect.Rejection)
	return true
}

// hasRoomFor reports whether a bulk write may join those that are in the log and not yet applied.
func (r *Replica) hasRoomFor(next *Write) bool {
	if r.applied < r.foundIndex {
		return false // it may repeat one of those entries, and cost this leader its lease as it did the last
	}
	r.unapplied = slices.DeleteFunc(r.unapplied, func(w *Write) bool { return w.index <= r.applied })
	if len(r.unapplied) != 1 {
		return len(r.unapplied) == 0
	}
	return r.ticks >= r.quietAt && len(r.unapplied[0].encoded)+len(next.encoded) <= r.cfg.PageBytes/quietBulkShare
}

// propose appends entries to a leader's log, and reports whether Raft took them.
// Each has the date that its write carries, or none.
func (r *Replica) propose(entries ...*wire.LogEntry) bool {
	m := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(raftID(r.cfg.Self))}
	for _, entry := range entries {
		r.dateEntry(entry)
		entry.ElapsedMs, r.elapsed = uint64(r.elapsed.Milliseconds()), 0
		entry.Protocol = r.state.Load().Protocol()
		data, err := entry.MarshalVT()
		if r.fail(err) {
			return false
		}
		m.Entries = append(m.Entries, &raftpb.Entry{Data: data})
	}
	return r.node != nil && r.node.BasicStatus().RaftState == raft.StateLeader && r.node.Step(m) == nil
}
