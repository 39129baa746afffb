package replica

import (
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/feed"
)

// Lost writes. When a majority of the disks go back together, the start-up rule
// has nobody left to ask. The loss shows in one of two ways:
//
//   - A witness, which is any node that polls, names a committed point that the store lacks.
//     It does so in every poll, and at a hearing.
//   - A starting replica finds that a majority of the disks are empty, or copies of another's.
//
// Either way the leader proposes a wire.Fork, which gives the store a new history id and
// puts it on hold. Until then no fence succeeds for that witness, or with that replica.

// inquiryTicks is how long a leader waits for the ReadIndex that settles a witness's claim.
const inquiryTicks = leaseTicks

type losses struct {
	// disputed holds the latest witnessed points that a poll could not confirm. Any goroutine may set it.
	disputed atomic.Pointer[[]*wire.Point]
	inquiry  *inquiry
	// doubt is the term from which a Fork is needed, unless the lineage has one as late.
	doubt uint64
	// lossAccepted says that the operator wants a majority of empty disks to go on.
	lossAccepted bool
	// hearFromTerms has each term from which a hearing is needed, unless the lineage has one as late. The highest
	// alone won't do, since it asks nothing of a leader of an earlier term. It is replaced, never changed.
	hearFromTerms []uint64
	hearing       *hearing
}

// An inquiry settles whether points are lost, or only newer than this leader's state.
type inquiry struct {
	points   []*wire.Point
	deadline int
	// index covers all that was committed when the points were named. It is 0 until Raft has answered.
	index uint64
	// ends is the hearing that the points are from, or nil if a poll named them.
	ends *hearing
}

// pendingDoubt returns the term from which a Fork is still needed, or 0.
func (r *Replica) pendingDoubt() uint64 {
	if r.doubt > r.lineage.ForkedTerm {
		return r.doubt
	}
	return 0
}

// copied reports whether the disk was another replica's, and has not caught up since.
func (r *Replica) copied() bool {
	owner := r.log.Header().Owner
	return owner != 0 && uint64(owner) != raftID(r.cfg.Self)
}

func isEmpty(disk *wire.Greeting) bool { return disk.Last.GetIndex() == 0 }

// inMajority reports whether this replica's disk and most others pass a test, in a store that has been used.
func (r *Replica) inMajority(test func(*wire.Greeting) bool) bool {
	if planted.On(planted.NoWitnesses) {
		return false
	}
	own := &wire.Greeting{Last: r.log.Last(), Copied: r.copied()}
	return test(own) && r.countAnswers(test)+1 >= r.majority() && r.used()
}

// emptyMajority reports whether this replica waits for the operator. Going on would
// make the lost disks useless, and one of them may yet come back. An empty peer that
// has joined in doubt shows that the operator has spoken.
func (r *Replica) emptyMajority() bool {
	accepted := func(a *wire.Greeting) bool { return isEmpty(a) && !a.Starting && a.Doubt != 0 }
	return !r.lossAccepted && r.countAnswers(accepted) == 0 && r.inMajority(isEmpty)
}

// lostMajority reports whether this replica is one of a majority that have lost their own disks.
func (r *Replica) lostMajority() bool {
	return r.inMajority(func(a *wire.Greeting) bool { return isEmpty(a) || a.Copied })
}

// AcceptLoss lets a replica that waits in a majority of empty disks join. The store
// goes on from the best log that is left, on hold. It reports whether it was waiting.
func (r *Replica) AcceptLoss() bool {
	if r.err != nil || !r.starting || !r.emptyMajority() {
		return false
	}
	r.lossAccepted = true
	if r.mayJoin() {
		r.join()
	}
	return true
}

// goOnFromState saves an only replica whose log has lost its end. Nobody can repair it, and its
// state is whole, but the log may have gone further than the state. So the store is in doubt.
func (r *Replica) goOnFromState(applied *wire.EntryID) error {
	header := r.log.Header()
	term := max(header.Term, header.Doubt, applied.Term)
	if err := r.log.SaveDoubt(term + 1); err != nil {
		return err
	}
	return r.log.Restart(&raftpb.HardState{Term: &term}, applied, header.Generation)
}

// diverges reports whether a peer's disk has committed entries that this replica's log
// can never hold: it is another store's, or has writes that this one went on without.
func (r *Replica) diverges(greeting *wire.Greeting) bool {
	if r.history == 0 || greeting.History == 0 {
		return false
	}
	place := greeting.Committed
	committed := &wire.Point{History: r.history, Revision: place.GetIndex(), Term: place.GetTerm()}
	return !token.SameOrigin(greeting.History, r.history) || feed.Judge(r.lineage, r.applied, committed) == feed.Lost
}

// lastCommitted returns the place of the last entry that is known to be committed.
func (r *Replica) lastCommitted() *wire.EntryID {
	term, _ := r.log.Term(r.committed) // a term of 0 only makes the place say less
	return &wire.EntryID{Term: term, Index: r.committed}
}

// investigate has a leader put the store on hold if it has lost writes. Raft must be drained.
func (r *Replica) investigate() {
	disputed := r.disputed.Swap(nil)
	if r.leading == 0 || r.node == nil || r.history == 0 || r.applied < r.forkIndex {
		r.inquiry = nil
		return
	}
	if doubt := r.pendingDoubt(); doubt != 0 && r.leading >= doubt {
		evidence := "a majority of its replicas started with empty or copied disks"
		if len(r.peers) == 0 {
			evidence = "its log has lost its end"
		}
		r.proposeFork(0, evidence)
		return
	}
	testified, enough := r.hearWitnesses()
	switch in := r.inquiry; {
	case in != nil && (in.index != 0 || r.ticks <= in.deadline): // one at a time
	case enough && !r.isCleared(testified):
		r.inquire(&inquiry{points: testified, ends: r.hearing})
	case disputed != nil:
		r.inquire(&inquiry{points: *disputed})
	}
	if in := r.inquiry; in != nil && in.index != 0 && r.applied >= in.index {
		r.inquiry = nil
		r.settleInquiry(in)
	}
	if r.leading != 0 && r.applied >= r.forkIndex {
		r.endHearing()
	}
}

func (r *Replica) inquire(in *inquiry) {
	r.inquiry, in.deadline = in, r.ticks+inquiryTicks
	r.ReadIndex(func(index uint64) { in.index = index })
	r.drain()
}

// settleInquiry runs once the state has everything that was committed when the points were named.
func (r *Replica) settleInquiry(in *inquiry) {
	if lost := r.firstLost(in.points); lost != nil {
		r.proposeFork(lost.History, fmt.Sprintf("a node has seen a revision %d that it no longer has", lost.Revision))
	} else if in.ends != nil {
		r.clearHearing(in.ends)
	}
}

// firstLost returns the first of the points that the state doesn't include, or nil.
func (r *Replica) firstLost(points []*wire.Point) *wire.Point {
	for _, point := range points {
		if feed.Judge(r.lineage, r.applied, point) != feed.Kept {
			return point
		}
	}
	return nil
}

func (r *Replica) proposeFork(lost uint64, evidence string) {
	fork := &wire.Fork{From: r.history, To: token.Successor(r.history, r.nonce()), Lost: lost, Evidence: evidence}
	index := r.log.Last().Index + 1
	if r.propose(&wire.LogEntry{Fork: fork, MintProtocol: r.protocolAfterRestart()}) {
		r.cfg.Disk.Log.Error("the store has lost acknowledged writes, and is on hold until picket release",
			"evidence", evidence)
		r.forkIndex = index
		r.drain()
	}
}
