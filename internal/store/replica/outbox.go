package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"larkmoor.example/picket/internal/schema/wire"
)

// For each batch, Raft sends every follower the entries and then their commit, and the follower acknowledges both.
// Messages cost a busy replica more than applying does, so the leader joins a follower's appends into one, and
// messages that say nothing new are left out. None of that can be unsafe, since the network may delay or lose any message.
//
// A busy leader of five also lets one follower rest: its append waits to be joined with the next. The other three
// are one more than a commit needs, so a slow one still delays nothing. Nobody rests while a follower is down or behind.

const (
	// A leader is busy if it proposed busyBatches batches in the last tick.
	busyBatches = 3
	// mostJoinedBytes is the size from which an append is worth its message.
	mostJoinedBytes = 32 << 10
)

// An outbox is what a replica knows of the messages that it may leave out or hold back.
type outbox struct {
	// acknowledged is what a follower last told its leader.
	acknowledged acknowledgment
	// batches counts a leader's proposals in this tick, and lastAtTick is where its log ended when the tick began.
	batches    int
	lastAtTick uint64
	// mayRest says that the last tick had many proposals, and that every follower kept up.
	mayRest bool
}

// An acknowledgment is what a follower has told its leader, and at which tick.
type acknowledgment struct {
	term, index uint64
	tick        int
}

// appends is what a leader has for one follower.
type appends struct {
	// unsent is the append that waits, or nil, and unsentBytes is the size of its entries.
	unsent      *raftpb.Message
	unsentBytes int
	// unanswered says that entries have been sent since the follower last answered any, with stored as its last index.
	unanswered bool
	stored     uint64
	// large is the last large append, until the follower next answers any.
	large appendPlace
}

// An appendPlace is the term in which an append was sent, and the index that its entries follow.
type appendPlace struct{ term, after uint64 }

// dispatch sends one of Raft's messages, unless it can do without. An append waits for sendAppends, since the
// leader may be about to make another.
func (r *Replica) dispatch(m *raftpb.Message) {
	switch {
	case m.GetType() == raftpb.MsgApp:
		r.queueAppend(r.peer(m.GetTo()), m)
	case m.GetType() == raftpb.MsgHeartbeat && r.isDeaf():
	case !r.repeatsAcknowledgment(m):
		r.sendRaft(m)
	}
}

// isDeaf reports whether the replica has heard no majority for half a lease. Raft would let such a leader go on for up
// to two leases, and its followers would then wait for a third. So it holds its messages back until it hears them again,
// which is when their slow syncs end, or at their next greetings.
func (r *Replica) isDeaf() bool {
	return r.countPeers(func(p *peer) bool { return r.ticks-p.heardAt < leaseTicks/2 })+1 < r.majority()
}

// queueAppend joins an append to the one that waits, if it continues that.
func (r *Replica) queueAppend(to *peer, m *raftpb.Message) {
	earlier := to.unsent
	switch {
	case earlier == nil:
	case earlier.GetTerm() == m.GetTerm() && earlier.GetIndex()+uint64(len(earlier.Entries)) == m.GetIndex():
		m.Index, m.LogTerm = earlier.Index, earlier.LogTerm
	default:
		r.sendAppend(to)
	}
	for _, entry := range m.Entries {
		to.unsentBytes += len(entry.Data)
	}
	m.Entries = slices.Concat(to.unsent.GetEntries(), m.Entries)
	if to.unsent = m; to.unsentBytes >= mostJoinedBytes {
		r.sendAppend(to)
	}
}

func (r *Replica) sendAppend(to *peer) {
	if m := to.unsent; m != nil {
		if to.unsentBytes >= mostJoinedBytes {
			to.sendOnce(m)
		}
		to.unsent, to.unsentBytes = nil, 0
		to.unanswered = to.unanswered || len(m.Entries) > 0
		r.sendRaft(m)
	}
}

// sendOnce takes the entries out of a large append that may still be on its way. While Raft probes a follower it repeats
// the append after each heartbeat, which would choke a slow link. The empty one gets an answer if the first was lost.
func (a *appends) sendOnce(m *raftpb.Message) {
	place := appendPlace{term: m.GetTerm(), after: m.GetIndex()}
	if a.large == place {
		m.Entries = nil
	}
	a.large = place
}

// sendAppends sends the appends that wait, but for a resting follower's.
func (r *Replica) sendAppends() {
	if r.isDeaf() {
		return
	}
	resting := r.resting()
	for _, p := range r.peers {
		if p != resting {
			r.sendAppend(p)
		}
	}
}

// resting returns the follower whose append can wait, or nil. It is one that has yet to answer the last,
// or else the one that is furthest behind.
func (r *Replica) resting() (slowest *peer) {
	if !r.mayRest || r.stopAsked || len(r.peers) <= r.majority() {
		return nil
	}
	for _, p := range r.peers {
		if p.unsent != nil && (slowest == nil || p.slowerThan(slowest)) {
			slowest = p
		}
	}
	return slowest
}

func (p *peer) slowerThan(other *peer) bool {
	if p.unanswered != other.unanswered {
		return p.unanswered
	}
	return p.stored < other.stored
}

// tickOutbox sees that no append waits for longer than a tick, while the leader hears its followers.
func (r *Replica) tickOutbox() {
	behind := func(p *peer) bool { return p.stored < r.lastAtTick }
	r.mayRest = r.batches >= busyBatches && !slices.ContainsFunc(r.peers, behind)
	r.batches, r.lastAtTick = 0, r.log.Last().Index
	for _, p := range r.peers {
		if !r.isDeaf() {
			r.sendAppend(p)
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

// mostHeartbeatBytes saves decoding the messages that are too large to be heartbeats.
const mostHeartbeatBytes = 128

// IsHeartbeat reports whether a message is a leader's heartbeat. A host must not keep those, or greetings, waiting behind
// a long message that is crossing a slow link, or that would depose the leader.
func IsHeartbeat(m *wire.Envelope) bool {
	if !m.ExpectsAnswer || len(m.Raft) > mostHeartbeatBytes {
		return false
	}
	var inner raftpb.Message
	return proto.Unmarshal(m.Raft, &inner) == nil && inner.GetType() == raftpb.MsgHeartbeat
}

// Progress is how much of its leader's log a follower has stored, in a term.
type Progress struct {
	Term, Stored uint64
	Behind       bool
}

// Followers returns each other voter's progress, by its place. Only a leader may call it.
func (r *Replica) Followers() map[int]Progress {
	followers, last := map[int]Progress{}, r.log.Last().Index
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id != raftID(r.cfg.Self) {
			followers[r.peer(id).index] = Progress{Term: r.leading, Stored: p.Match, Behind: p.Match < last}
		}
	})
	return followers
}
