package replica

import (
	"go.etcd.io/raft/v3/raftpb"
)

// For each batch, Raft sends a follower the entries and then their commit, and the follower acknowledges both.
// Messages cost a busy replica more than applying does, so those that say nothing new are left out.
// That can't be unsafe, since the network may lose any message.

// An acknowledgment is what a follower has told its leader, and at which tick.
type acknowledgment struct {
	term, index uint64
	tick        int
}

// dispatch sends one of Raft's messages, unless it can do without. One that only gives a commit position
// waits for sendCommits, since the leader may be about to send new entries, which give that too.
func (r *Replica) dispatch(m *raftpb.Message) {
	if m.GetType() == raftpb.MsgApp {
		to := r.peer(m.GetTo())
		if to.commitNotice = nil; len(m.Entries) == 0 {
			to.commitNotice = m
			return
		}
	}
	if !r.repeatsAcknowledgment(m) {
		r.sendRaft(m)
	}
}

// sendCommits sends the commit positions that no entries have taken along.
func (r *Replica) sendCommits() {
	for _, p := range r.peers {
		if m := p.commitNotice; m != nil {
			p.commitNotice = nil
			r.sendRaft(m)
		}
	}
}

// repeatsAcknowledgment reports whether a message acknowledges just what the last one did, in the same tick.
// If that one was lost, the leader asks again after its next heartbeat, in a later tick.
func (r *Replica) repeatsAcknowledgment(m *raftpb.Message) bool {
	if m.GetType() != raftpb.MsgAppResp || m.GetReject() {
		return false
	}
	last := r.acknowledged
	r.acknowledged = acknowledgment{term: m.GetTerm(), index: m.GetIndex(), tick: r.ticks}
	return r.acknowledged == last
}
