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

// bytesPerCost is how many bytes of a command's body take about as long to apply as an entry with none.
const bytesPerCost = 128

// ErrNotLeader means that a write should be tried at the leader. If the replica
// led when the write arrived, it may yet take effect.
var ErrNotLeader = refusal.Unavailable(refusal.NoMajority, "the replica is not the store's leader")

// A Write is a command on its way to the log.
type Write struct {
	// Restricts is its wire.WriteRequest's.
	Restricts bool

	encoded       []byte
	stamped, bulk bool
	// rehearse is its command's.
	rehearse bool
	// cost is a guess at the work of applying it. Bulk writes go one at a time, so they all cost the same.
	cost int
	// date is the one that its sender gave, or 0. It was true when the host's Elapsed was arrived.
	date    int64
	arrived time.Duration
	// request has only what a receipt is found and checked by.
	request *wire.Command
	// reply runs once, on any goroutine. An outcome is not yet an
	// acknowledgment: a majority must have applied its revision.
	reply func(*wire.Outcome, error)
	index uint64 // once proposed
	// repeats has the later copies of its request.
	repeats []*Write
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
	w := &Write{encoded: encoded, stamped: command.Stamp != nil, bulk: bulk, rehearse: command.Rehearse,
		cost: 1, date: date, request: request, reply: reply}
	if !bulk {
		w.cost += len(command.Body) / bytesPerCost
	}
	return w, nil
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

// DropCommand frees the memory of a write that will only be refused.
func (w *Write) DropCommand() { w.encoded = nil }

// IsLightRestriction reports whether the write is one that nothing should hold up.
func (w *Write) IsLightRestriction() bool { return w.Restricts && !w.bulk && w.cost <= lightCost }

// admission is a leader's writes. Small ones enter the log at the pace at which they are applied (pacing.go). Bulk ones
// enter it one at a time, so a revocation is behind one of them at most, or two after a quiet spell.
type admission struct {
	arrived     []*Write // in no queue yet
	small, bulk fairQueue
	// nextBulk has had its turn, and waits for room or for its rehearsal. It may be nil.
	nextBulk *Write
	held     *heldWrite // nextBulk, or nil
	// underWay has the first copy of each request, from its queue until it has left logged.
	underWay map[requestKey]*Write
	// These are in log order. A write is in proposed until a job takes it, and in logged until that has ended.
	proposed, logged []*Write
	unapplied        []*Write // the bulk ones that a majority has yet to apply
	pacer            pacer

	smallIndex uint64 // of a write in the last batch of small ones
	bulkIndex  uint64 // of the last bulk write proposed
	forkIndex  uint64 // of the last wire.Fork proposed
	foundIndex uint64 // of the last entry that earlier leaders left
	// These are ticks.
	nextBatchAt int // of unstamped writes
	quietAt     int // from which small writes count as having stopped
	bulkAt      int // at which the last bulk write was proposed
	bulkTurnAt  int // from which the next may overtake small ones

	minted  bool
	elapsed time.Duration // led since the last proposal
}

// Write queues a write.
func (r *Replica) Write(w *Write) {
	w.arrived = r.cfg.Host.Elapsed()
	if r.leading == 0 || r.node == nil || r.stopAsked {
		w.reply(nil, ErrNotLeader)
	} else {
		r.arrived = append(r.arrived, w)
	}
}

// dropWrites sends every waiting write elsewhere. The places that they were
// given in the log may go to others now.
func (r *Replica) dropWrites() {
	queued := slices.Concat(r.small.all(), r.bulk.all())
	if r.nextBulk != nil {
		queued = append(queued, r.nextBulk)
	}
	dropped := slices.Concat(r.proposed, queued, r.arrived)
	for _, first := range slices.Concat(r.logged, queued) {
		dropped = append(dropped, first.repeats...)
	}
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
	entries, now := make([]*wire.LogEntry, len(writes)), r.cfg.Host.Elapsed()
	for i, w := range writes {
		entries[i] = &wire.LogEntry{Command: w.encoded, Time: w.dateAt(now)}
		w.index = r.log.Last().Index + uint64(i) + 1
		if w.bulk {
			r.bulkIndex, r.bulkAt, r.unapplied = w.index, r.ticks, append(r.unapplied, w)
		} else {
			r.smallIndex = w.index
			r.pacer.noteProposed(w, now)
		}
		if !w.stamped {
			r.nextBatchAt = r.ticks + unstampedEvery
		}
	}
	r.proposed, r.logged = append(r.proposed, writes...), append(r.logged, writes...)
	r.batches++
	if !r.propose(entries...) {
		r.dropWrites()
	}
}

// takeTurns returns the writes of the next batch, and refuses those that won't be in one soon.
func (r *Replica) takeTurns() []*Write {
	r.releaseApplied()
	r.queueArrived()
	applied := r.acknowledgeable()
	writes := r.takeSmall(applied)
	if w := r.takeBulk(applied, len(writes) > 0); w != nil {
		writes = append(writes, w)
	}
	r.refuseExcess(&r.small)
	r.refuseExcess(&r.bulk)
	return writes
}

func (r *Replica) queueArrived() {
	for _, w := range r.arrived {
		switch {
		case !r.isFirstCopy(w):
		case w.bulk:
			r.bulk.push(w)
		default:
			r.small.push(w)
		}
	}
	r.arrived = nil
}

func (r *Replica) isBatchDue() bool { return r.ticks >= r.nextBatchAt }

func (r *Replica) takeSmall(applied uint64) (writes []*Write) {
	var batchGap time.Duration
	if !r.isBatchDue() || r.small.hasUnstamped() {
		batchGap = unstampedEvery * TickEvery
	}
	room := r.pacer.room(applied, batchGap, r.cfg.Host.Elapsed())
	// Small writes that come while a batch is being replicated wait to form the next. So batches grow with the
	// load and the round trip, a lone write waits for nothing, and a batch carries the commit of the one before.
	if r.small.isEmpty() || r.committed < r.smallIndex {
		return nil
	}
	r.quietAt = r.ticks + smallWriteTicks
	for room > 0 {
		w := r.small.take(r.isBatchDue())
		if w == nil {
			return writes
		}
		if !r.isServed(w) {
			writes, room = append(writes, w), room-w.cost
		}
	}
	if !r.small.isEmpty() {
		r.followClosely()
	}
	return writes
}

// takeBulk returns nil unless a bulk write may be proposed now. None overtakes small ones that wait, until those
// have had the log for as long as the last bulk write did. It then follows a batch of them.
func (r *Replica) takeBulk(applied uint64, followsSmall bool) *Write {
	for len(r.unapplied) > 0 && r.unapplied[0].index <= applied {
		r.unapplied = slices.Delete(r.unapplied, 0, 1)
		r.bulkTurnAt = r.ticks + 1 + min(r.ticks-r.bulkAt, smallWriteTicks)
	}
	if r.nextBulk == nil && r.bulk.isEmpty() {
		return nil
	}
	if len(r.unapplied) > 0 {
		r.followClosely()
	}
	hasTurn := r.small.isEmpty() || followsSmall && r.ticks >= r.bulkTurnAt
	// It may repeat an entry that an earlier leader left, and cost this leader its lease as it did the last.
	if !hasTurn || r.applied < r.foundIndex {
		return nil
	}
	for r.nextBulk == nil && r.hasRoomFor(0) {
		w := r.bulk.take(r.isBatchDue())
		if w == nil {
			return nil
		}
		if !r.isServed(w) {
			r.nextBulk = w
		}
	}
	w := r.nextBulk
	if w == nil || !w.stamped && !r.isBatchDue() || !r.hasRoomFor(len(w.encoded)) || !r.rehearsed(w) {
		return nil
	}
	r.nextBulk, r.held = nil, nil
	return w
}

// hasRoomFor reports whether a bulk write of a size may join those that are in the log and not yet applied.
func (r *Replica) hasRoomFor(size int) bool {
	if len(r.unapplied) != 1 {
		return len(r.unapplied) == 0
	}
	return r.ticks >= r.quietAt && len(r.unapplied[0].encoded)+size <= r.cfg.PageBytes/quietBulkShare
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
