package replica

import (
	"cmp"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// Times, in ticks.
const (
	heartbeatTicks = 2
	// leaseTicks is how long a leader lasts without a majority, and how long
	// its followers ignore other candidates.
	leaseTicks = 14
	// A follower stands after the lease plus up to this much.
	electionSpread = 10
	readIndexRetry = 4
)

// maxLogBytes is where a follower that can't keep up stops taking entries.
const maxLogBytes = 1 << 30

// consensus is what the replica knows of Raft.
type consensus struct {
	leader     uint64 // its Raft id, or 0
	leaderSeen int    // the last tick with a leader in sight
	leading    uint64 // the term that this replica leads, or 0
	committed  uint64 // and in this replica's log
	standAt    int    // the tick at which to stand for election

	// A replica serves once it has applied readIndex, which it asks for at askAt.
	serving   bool
	readIndex uint64
	askAt     int
	// reads awaits ReadIndex answers, by nonce. Raft drops them silently when the leader changes.
	reads map[uint64]func(index uint64)
}

func (r *Replica) startRaft() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: raftID(r.cfg.Self), Storage: r.log, Applied: r.log.Header().Commit, Logger: disk.Logger{Log: r.cfg.Disk.Log},
		ElectionTick: leaseTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, MaxInflightBytes: 16 << 20, DisableProposalForwarding: true,
	})
	if r.fail(err) {
		return
	}
	r.node, r.leaderSeen, r.reads = node, r.ticks, map[uint64]func(uint64){}
	// Standing early disturbs nobody, thanks to PreVote.
	r.standAt = r.ticks + 1 + r.cfg.Rand.IntN(electionSpread/2)
	if len(r.peers) == 0 {
		r.fail(node.Campaign())
	}
}

func (r *Replica) postponeElection() {
	r.standAt = r.ticks + leaseTicks + 1 + r.cfg.Rand.IntN(electionSpread)
}

// tickConsensus keeps the election timer itself. Raft's own can't be seeded,
// nor held back while the replica is below its minimum log.
func (r *Replica) tickConsensus() {
	if r.node == nil {
		return
	}
	if r.node.BasicStatus().RaftState == raft.StateLeader {
		r.node.Tick()
		r.leaderSeen, r.elapsed = r.ticks, r.elapsed+TickEvery
		r.postponeElection()
		return
	}
	if r.ticks-r.leaderSeen >= leaseTicks && r.node.BasicStatus().Lead != raft.None {
		if r.fail(r.node.ForgetLeader()) { // its lease is over, so other candidates may have this replica's vote
			return
		}
	}
	if r.ticks < r.standAt {
		return
	}
	r.standAt = r.ticks + electionSpread/2 + r.cfg.Rand.IntN(electionSpread)
	if r.backs(r.log.Last()) {
		r.fail(r.node.Campaign())
	} else {
		r.fail(r.node.ForgetLeader())
	}
}

func (r *Replica) onRaft(from *peer, encoded []byte) {
	m := new(raftpb.Message)
	if r.node == nil || proto.Unmarshal(encoded, m) != nil || m.GetFrom() != raftID(from.index) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgPreVote:
		if !r.backs(&wire.EntryID{Term: m.GetLogTerm(), Index: m.GetIndex()}) {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !r.backs(r.log.Last()) || r.stopAsked {
			return
		}
	case raftpb.MsgAppResp:
		from.unanswered, from.stored, from.large = false, m.GetIndex(), appendPlace{}
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		if m.GetTerm() >= r.node.BasicStatus().GetTerm() {
			r.leaderSeen = r.ticks
			r.postponeElection()
		}
		if r.log.Bytes() > maxLogBytes && r.committed > r.applied {
			m.Entries = nil
		}
	}
	if m.GetType() == raftpb.MsgSnap && m.Snapshot.GetMetadata().GetIndex() > r.node.BasicStatus().GetCommit() {
		r.needState(from)
		return
	}
	_ = r.node.Step(m) // Raft refuses only what it can do without
}

// drain does what Raft asks, in the order that safety needs: the disk first,
// and only then messages. That goes for a leader's own entries too, or a
// starting replica couldn't learn of them from its log.
func (r *Replica) drain() {
	for r.node != nil && r.node.HasReady() {
		ready := r.node.Ready()
		r.noteLeader(ready)
		if !raft.IsEmptySnap(ready.Snapshot) {
			r.switchState(ready.HardState)
		}
		// Entries already on disk can be applied while the next ones are synced.
		stable := r.log.Last().Index
		if len(ready.Entries) > 0 {
			stable = min(stable, ready.Entries[0].GetIndex()-1)
		}
		r.committed = max(r.committed, min(stable, ready.GetCommit()))
		r.applyNext()
		if r.err != nil || r.fail(r.log.Save(ready.HardState, ready.Entries)) {
			return
		}
		r.committed = max(r.committed, ready.GetCommit())
		r.pacer.noteCommitted(r.committed, r.cfg.Host.Elapsed())
		for _, read := range ready.ReadStates {
			nonce := binary.LittleEndian.Uint64(read.RequestCtx)
			if done := r.reads[nonce]; done != nil {
				delete(r.reads, nonce)
				done(read.Index)
			}
		}
		r.node.Advance(ready)
		for _, m := range ready.Messages {
			r.dispatch(m)
		}
	}
}

func (r *Replica) noteLeader(ready raft.Ready) {
	if ready.SoftState == nil && ready.HardState == nil {
		return
	}
	status := r.node.BasicStatus()
	term, leading := status.GetTerm(), uint64(0)
	if status.RaftState == raft.StateLeader {
		leading = term
	}
	if header := r.log.Header(); status.GetVote() != raft.None && (term != header.Term || status.GetVote() != header.Vote) {
		r.postponeElection() // give the candidate time to win
	}
	if status.Lead != r.leader || term != r.log.Header().Term {
		r.leader = status.Lead
		clear(r.reads)
		r.readIndex = 0 // if the store has gone back, the last leader's may never be reached
		r.feed.SetLeader(uint32(r.leader), term)
		if r.leader != raft.None {
			r.cfg.Disk.Log.Info("leader known", "leader", r.cfg.Voters[r.leader-1], "term", term)
		}
	}
	if leading != r.leading {
		r.leading = leading
		r.dropWrites()
	}
}

func (r *Replica) sendRaft(m *raftpb.Message) {
	encoded, err := proto.Marshal(m)
	if r.fail(err) {
		return
	}
	answered := len(m.Entries) > 0 || m.GetType() == raftpb.MsgHeartbeat
	r.send(r.peer(m.GetTo()), &wire.Envelope{Raft: encoded, ExpectsAnswer: answered})
	if m.GetType() == raftpb.MsgSnap {
		// The message only tells the follower to fetch the state. Calling it
		// lost makes Raft repeat it until the follower has.
		r.node.ReportSnapshot(m.GetTo(), raft.SnapshotFailure)
	}
}

// forgetProgress makes a leader forget how far a follower had got. Taking the
// voter out and putting it back is Raft's only way to say so. It is local, and
// safe because a majority of an odd number is as many as a majority of one fewer.
func (r *Replica) forgetProgress(p *peer) {
	if r.leading == 0 || r.node == nil {
		return
	}
	for _, kind := range []raftpb.ConfChangeType{raftpb.ConfChangeRemoveNode, raftpb.ConfChangeAddNode} {
		r.node.ApplyConfChange(&raftpb.ConfChange{Type: kind.Enum(), NodeId: new(raftID(p.index))})
	}
}

// ReadIndex asks for the leader's commit position, confirmed by a majority after
// this call. done runs on the loop, or never.
func (r *Replica) ReadIndex(done func(index uint64)) {
	if r.node == nil || r.leader == raft.None {
		return
	}
	nonce := r.nonce()
	r.reads[nonce] = done
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, nonce))
}

// catchUp starts serving once the replica has applied everything that was
// committed before its start, and so all that an earlier incarnation reported.
func (r *Replica) catchUp() {
	if r.serving || r.node == nil {
		return
	}
	if r.readIndex == 0 && r.leader != raft.None && r.ticks >= r.askAt {
		r.askAt = r.ticks + readIndexRetry
		r.ReadIndex(func(index uint64) { r.readIndex = cmp.Or(r.readIndex, index) })
		r.drain()
	}
	if r.err != nil || r.readIndex == 0 || r.applied < r.readIndex || r.history == 0 {
		return
	}
	if r.hearingDue() || r.pendingDoubt() != 0 {
		return
	}
	if owner := uint32(raftID(r.cfg.Self)); r.log.Header().Owner != owner && r.fail(r.log.SaveOwner(owner)) {
		return
	}
	r.serving = true
	r.feed.SetServing(true)
	r.cfg.Disk.Log.Info("caught up", "revision", r.applied)
}
