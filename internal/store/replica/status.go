package replica

import (
	"fmt"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/store/feed"
)

// maxLag is how many committed entries a replica may have yet to apply, and
// still call itself caught up.
const maxLag = 1000

// Status is what a replica says of itself.
type Status struct {
	// Problem is empty if the replica is serving and caught up. Otherwise it
	// says who waits for whom, and what to do.
	Problem  string
	Starting bool
	Leading  bool
	// Leaderless says that the replica knows of no leader.
	Leaderless bool
	// LostMajority says that the replica waits for AcceptLoss.
	LostMajority bool
	// LacksHistory says that the replica must not be counted on for the history.
	LacksHistory bool
	Term         uint64
	History      uint64
	Applied      uint64
	LogBytes     int
	Protocol     uint32
	// Applying is how long the replica has been at the same few entries.
	Applying time.Duration
}

// Status describes the replica.
func (r *Replica) Status() Status {
	status := Status{Problem: r.problem(), Starting: r.starting, Leading: r.leading != 0, Leaderless: r.leader == raft.None, Term: r.log.Header().Term,
		History: r.history, Applied: r.applied, LogBytes: r.log.Bytes(), LacksHistory: r.historyProblem() != "",
		LostMajority: r.starting && r.emptyMajority(), Protocol: r.state.Load().Protocol()}
	if r.applying {
		status.Applying = time.Duration(r.ticks-r.applyingSince) * TickEvery
	}
	return status
}

func (r *Replica) names(test func(*peer) bool) string {
	var names []string
	for _, p := range r.peers {
		if test(p) {
			names = append(names, r.cfg.Voters[p.index])
		}
	}
	return strings.Join(names, ", ")
}

func (r *Replica) problem() string {
	switch {
	case r.err != nil:
		return r.err.Error()
	case r.stopAsked:
		return "stopping"
	case r.starting:
		return r.startupProblem()
	case r.incoming != nil:
		return fmt.Sprintf("copying the state from %s (%d MiB so far)",
			r.cfg.Voters[r.incoming.from.index], r.incoming.bytes>>20)
	case r.holdsElectionForHearing():
		return r.hearingProblem()
	case r.leader == raft.None:
		return r.electionProblem()
	case !r.serving && r.pendingDoubt() != 0 && r.applied >= r.committed:
		return "acknowledged writes may have been lost: putting the store on hold"
	case r.hearingDue() && (!r.serving || r.leading != 0):
		return r.hearingProblem()
	case !r.serving || r.committed > r.applied+maxLag:
		return fmt.Sprintf("catching up with %s: at revision %d of %d", r.cfg.Voters[r.leader-1], r.applied, max(r.committed, r.readIndex, r.applied))
	}
	return r.historyProblem()
}

// whyNotServing is what polls are told of a replica that isn't serving, or nil if it only has to catch up.
func (r *Replica) whyNotServing() error {
	switch {
	case r.starting && r.emptyMajority():
		return feed.ErrWentBack
	case !r.serving && r.leader != raft.None && r.hearingDue(), r.holdsElectionForHearing():
		return refusal.Unavailable(quorum.AwaitingWitnesses, "%s", r.hearingProgress())
	}
	return nil
}

func (r *Replica) startupProblem() string {
	if foreign := r.names(func(p *peer) bool { return p.foreign }); foreign != "" {
		return fmt.Sprintf("its data is from another history than that of %s: "+
			"stop whichever has the wrong data, empty its data directory and start it again", foreign)
	}
	if r.wasReplaced() {
		return "another process has taken its place, by picket move or a repair: stop this one, or move the replica again"
	}
	if r.emptyMajority() {
		return fmt.Sprintf("a majority of the replicas have empty disks, so acknowledged writes may be missing from %s: "+
			"bring back one of the lost disks, restore a backup, or run picket accept-loss to go on from what is left",
			r.names(func(p *peer) bool { return p.answer.GetHistory() != 0 }))
	}
	if r.answers() == len(r.peers) {
		return "waiting for the other replicas to finish starting"
	}
	return fmt.Sprintf("waiting to hear from %s before it trusts its own disk: "+
		"start or reconnect each (an empty data directory will do if its own is lost)", r.names(func(p *peer) bool { return p.answer == nil }))
}

func (r *Replica) electionProblem() string {
	if missing := r.names(func(p *peer) bool { return !r.alive(p) }); missing != "" {
		if r.lacksWitnessed(r.log.Last()) {
			return fmt.Sprintf("no leader, and its log lacks writes that another node has seen: waiting to hear from %s "+
				"(an empty data directory will do if its own is lost)", missing)
		}
		return fmt.Sprintf("no leader, and no word from %s: start or reconnect each", missing)
	}
	if starting := r.names(func(p *peer) bool { return p.answer.GetStarting() }); starting != "" {
		return fmt.Sprintf("no leader: waiting for %s to finish starting", starting)
	}
	return "no leader: an election is under way"
}

// Fetching reports whether the replica is copying another's state.
func (r *Replica) Fetching() bool { return r.incoming != nil }

// Leading returns the term that the replica leads, or 0.
func (r *Replica) Leading() uint64 { return r.leading }
