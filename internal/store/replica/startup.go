package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/wire"
)

// The start-up rule. A replica can't tell its disk from an older copy, so at
// every start it may have forgotten votes and acknowledgments. It stays out of
// Raft until it has learned from the others what it may have promised.

// Times, in ticks.
const (
	greetEvery = 10 // when nothing is awaited
	// floorPatience is how long a floor stands with no leader in sight before
	// the replica asks again. The log that set it may be gone.
	floorPatience = 60
)

// A peer is another voter.
type peer struct {
	index   int
	heardAt int

	// life is the peer's life that this replica believes in. A new one must echo
	// challenge, which then changes, so a delayed greeting can't bring back an old one.
	life      uint64
	challenge uint64
	knowsUs   bool // that life believes in ours
	foreign   bool // its disk holds another history

	// answer is its latest greeting to this life, sent after it had forgotten the last.
	answer *wire.Greeting
	floor  *wire.LogPlace

	// kept is the ticket that its present life has left here. honoured is the
	// one from its previous life, which is shown to the present one only.
	kept, honoured uint64
	// confirmed says that its present life keeps the ticket that this replica offers.
	confirmed bool
	// barrier is an entry that this replica, as leader, proposed after the peer's start.
	barrier *wire.LogPlace
	pin     *pin
}

type startup struct {
	starting bool
	// rejoined is an entry that was proposed after this start and committed without us.
	rejoined *wire.LogPlace
}

// compareLogs orders the ends of logs as Raft's elections do.
func compareLogs(a, b *wire.LogPlace) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// reachesFloor reports whether a log is sure to hold whatever this replica
// helped to commit in earlier lives. It backs no other candidate, itself included.
func (r *Replica) reachesFloor(last *wire.LogPlace) bool {
	return compareLogs(last, r.rejoined) >= 0 &&
		!slices.ContainsFunc(r.peers, func(p *peer) bool { return compareLogs(last, p.floor) < 0 })
}

func (r *Replica) greetAll() {
	for _, p := range r.peers {
		if r.starting || !p.knowsUs && r.ticks%2 == 0 || r.ticks%greetEvery == 0 {
			r.greet(p, 0, true)
		}
	}
}

func (r *Replica) greet(p *peer, echo uint64, wantsReply bool) {
	greeting := &wire.Greeting{Challenge: p.challenge, Echo: echo, WantsReply: wantsReply, Starting: r.starting,
		Term: r.log.Header().Term, Last: r.log.Last(), History: r.history, Ticket: p.honoured}
	if p.barrier != nil && r.committed >= p.barrier.Index && r.log.Holds(p.barrier) && r.leading == p.barrier.Term {
		greeting.Rejoin = p.barrier
	}
	r.send(p, &wire.Envelope{Greeting: greeting})
}

// onGreeting always answers, even while starting, or a joint start would deadlock.
func (r *Replica) onGreeting(p *peer, m *wire.Envelope) {
	greeting := m.Greeting
	if p.foreign = r.history != 0 && greeting.History != 0 && greeting.History != r.history; p.foreign {
		if greeting.WantsReply {
			r.greet(p, 0, false)
		}
		return
	}
	if m.Life != p.life {
		if greeting.Echo != p.challenge {
			r.greet(p, greeting.Challenge, true)
			return
		}
		r.believe(p, m.Life)
	}
	p.heardAt = r.ticks
	if m.ToLife == r.life {
		p.knowsUs = true
		r.onAnswer(p, greeting)
	}
	if greeting.Starting {
		r.proposeBarrier(p)
	}
	if greeting.WantsReply {
		r.greet(p, greeting.Challenge, m.ToLife != r.life)
	}
}

// believe takes a peer's new life for the true one. From here on nothing that
// its earlier lives said is heard or counted.
func (r *Replica) believe(p *peer, life uint64) {
	r.drain() // what Raft has prepared is for the earlier life
	p.life, p.challenge, p.knowsUs = life, r.nonce(), false
	p.honoured, p.kept, p.confirmed, p.barrier = p.kept, 0, false, nil
	r.forgetProgress(p)
}

func (r *Replica) onAnswer(p *peer, answer *wire.Greeting) {
	if r.starting {
		p.answer = answer
		if r.mayJoin() {
			r.join()
		}
		return
	}
	// Any answer to this life is as good a reading as the first. An empty disk
	// keeps its floor, since it may be half of an empty majority.
	if r.ticks-r.leaderSeen > floorPatience && (r.log.Last().Index > 0 || r.noHistoryHeard()) && compareLogs(answer.Last, p.floor) < 0 {
		p.floor = answer.Last
	}
	p.answer = answer
}

func (r *Replica) countAnswers(test func(*wire.Greeting) bool) (n int) {
	for _, p := range r.peers {
		if p.answer != nil && test(p.answer) {
			n++
		}
	}
	return n
}

func (r *Replica) noHistoryHeard() bool {
	return r.countAnswers(func(a *wire.Greeting) bool { return a.History != 0 }) == 0
}

// emptyMajority reports whether this replica is one of a majority of empty
// disks in a store that has been used. Acknowledged writes may be gone then,
// and only an operator can say that the rest will do.
func (r *Replica) emptyMajority() bool {
	empty := r.countAnswers(func(a *wire.Greeting) bool { return a.Last.GetIndex() == 0 })
	return r.log.Last().Index == 0 && empty+1 >= r.majority() && !r.noHistoryHeard()
}

func (r *Replica) mayJoin() bool {
	answers := r.countAnswers(func(*wire.Greeting) bool { return true })
	switch {
	case r.stopAsked:
		return false
	case r.ticketHonoured():
		return true
	case answers == len(r.peers):
		return !r.emptyMajority()
	default:
		// The majority's answers void any ticket that an earlier life left: one
		// of its holders is among them.
		return answers >= r.majority() && r.countAnswers(func(a *wire.Greeting) bool { return a.Rejoin != nil }) > 0
	}
}

// ticketHonoured reports whether the disk is as the previous life left it.
func (r *Replica) ticketHonoured() bool {
	header := r.log.Header()
	return header.Ticket != 0 && !slices.ContainsFunc(header.TicketHolders, func(id uint32) bool {
		holder := r.peer(uint64(id))
		return holder == nil || holder.answer.GetTicket() != header.Ticket
	})
}

// join enters Raft with the highest term heard, its vote spent, and a floor.
func (r *Replica) join() {
	header := r.log.Header()
	term, vote := header.Term, header.Vote
	for _, p := range r.peers {
		p.floor = p.answer.GetLast()
		if compareLogs(p.answer.GetRejoin(), r.rejoined) > 0 {
			r.rejoined = p.answer.Rejoin
		}
		if heard := p.answer.GetTerm(); heard > term || heard == term && heard > 0 && vote == 0 {
			term, vote = heard, raftID(r.cfg.Self)
		}
	}
	if r.fail(r.log.Save(&raftpb.HardState{Term: &term, Vote: &vote, Commit: new(r.committed)}, nil)) {
		return
	}
	r.starting = false
	r.startRaft()
	r.cfg.Disk.Log.Info("joined", "term", term, "revision", r.applied, "ticket", r.ticketHonoured())
}

// proposeBarrier lets a starting peer join without hearing from a voter that is
// down. With three voters, the barrier would need the same two that it must hear.
func (r *Replica) proposeBarrier(p *peer) {
	if len(r.peers) <= r.majority() || p.barrier.GetTerm() == r.leading {
		return
	}
	r.drain()
	if r.leading != 0 && r.propose(&wire.LogEntry{}) {
		p.barrier = &wire.LogPlace{Term: r.leading, Index: r.log.Last().Index + 1}
	}
}
