package replica

import (
	"cmp"
	"errors"

	"go.etcd.io/raft/v3"

	"larkmoor.example/picket/internal/consistency/quorum"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// The roster. An earlier incarnation of a replica may still be running: on a machine that
// froze and was replaced, or on a copy of the disk. So incarnations are ordered, and each
// replica keeps the newest that it has heard of for every voter. The roster is synced
// before it is shown, never goes back, and rides on every message and every reply to
// a poll. A replica hears only the incarnations on it, and package quorum counts only those.
//
// A starting incarnation numbers itself above any that its peers know, and their answers
// count for the start-up rule only if they have it on their rosters.
//
// A number begins with the generation of its process's place, which a move or a repair raises. So a process that was
// replaced can't number itself above its successor, and any roster that has the successor tells of the replacement,
// also to a replica whose disk has an older membership.

// countBits is how much of a number counts the starts in one place. The rest has room for a time in milliseconds.
const countBits = 21

// ErrSuperseded ends an incarnation that has heard of a newer one.
var ErrSuperseded = errors.New("another process has started as this replica")

// A rosterEntry is an incarnation's nonce, and its place among that replica's incarnations.
type rosterEntry struct{ number, incarnation uint64 }

func entryIn(roster *wire.Roster, voter int) rosterEntry {
	known := rosterEntry{incarnation: quorum.Incarnation(roster, voter)}
	if numbers := roster.GetNumbers(); voter < len(numbers) {
		known.number = numbers[voter]
	}
	return known
}

func (a rosterEntry) place() uint64 { return a.number >> countBits }

func (a rosterEntry) newerThan(b rosterEntry) bool {
	return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.incarnation, b.incarnation)) > 0
}

type incarnations struct {
	// roster is replaced, never changed. Its entry for this replica is always this incarnation.
	roster *wire.Roster
	// rival is the newest other incarnation of this replica that a peer knows.
	rival rosterEntry
	// predecessor is the incarnation that last used the disk.
	predecessor uint64
}

func (r *Replica) self() rosterEntry { return entryIn(r.roster, r.cfg.Self) }

// rosterWith returns a copy of the roster in which a voter has another incarnation.
func (r *Replica) rosterWith(voter int, newest rosterEntry) *wire.Roster {
	roster := &wire.Roster{}
	for i := range r.cfg.Voters {
		known := entryIn(r.roster, i)
		if i == voter {
			known = newest
		}
		roster.Incarnations = append(roster.Incarnations, known.incarnation)
		roster.Numbers = append(roster.Numbers, known.number)
	}
	return roster
}

// openRoster adds this incarnation to the roster on the disk.
func (r *Replica) openRoster() {
	r.roster = r.log.Header().Roster
	r.roster = r.rosterWith(r.cfg.Self, rosterEntry{max(r.self().number, r.cfg.Place()<<countBits) + 1, r.incarnation})
	r.feed.SetRoster(r.roster, r.cfg.Self)
}

func (r *Replica) saveRoster(roster *wire.Roster) {
	if r.err == nil && !r.fail(r.log.SaveRoster(roster)) {
		r.roster = roster
		r.updateNote()
		r.feed.SetRoster(roster, r.cfg.Self)
	}
}

// learnOf takes a peer's incarnation for the true one, unless a newer one is known.
func (r *Replica) learnOf(p *peer, heard rosterEntry) {
	known := entryIn(r.roster, p.index)
	if known.newerThan(heard) || r.sealed { // a peer that started after the seal gets no answer that counts
		return
	}
	if heard.incarnation != p.incarnation {
		r.believe(p, heard.incarnation)
	}
	if heard.incarnation != known.incarnation {
		p.replaced = known.incarnation
	}
	if heard.place() != known.place() { // the successor may have what the replaced process knew nothing of
		p.answer = nil
	}
	if heard != known {
		r.saveRoster(r.rosterWith(p.index, heard))
	}
}

// vouchers counts the peers that know of no incarnation between the disk's and this one. Each has synced this one to
// its roster, so it vouches for the disk to no other.
func (r *Replica) vouchers() int {
	return r.countAnswers(func(a *wire.Greeting) bool { return a.VouchesFor == r.predecessor })
}

// believe begins to hear a peer's incarnation. From here on nothing that its earlier ones said is heard or counted.
func (r *Replica) believe(p *peer, incarnation uint64) {
	r.drain() // what Raft has prepared is for the earlier incarnation
	r.sendAppend(p)
	replaced := p.incarnation != 0
	p.incarnation, p.challenge, p.knowsUs = incarnation, r.nonce(), false
	p.honoured, p.kept, p.confirmed, p.barrier, p.seal = p.kept, 0, false, nil, nil
	r.forgetProgress(p)
	if replaced && r.node != nil && r.node.BasicStatus().RaftState == raft.StateCandidate {
		r.fail(r.node.Campaign()) // standing again is Raft's only way to forget a vote
	}
	if replaced && r.node != nil && r.leader == raftID(p.index) { // there is no need to wait out the lease of a dead leader
		r.standAt = min(r.standAt, r.ticks+1+r.cfg.Rand.IntN(electionSpread/2))
		r.fail(r.node.ForgetLeader())
	}
}

// mergeRoster learns from a peer's roster.
func (r *Replica) mergeRoster(theirs *wire.Roster) {
	for _, p := range r.peers {
		if heard := entryIn(theirs, p.index); heard.newerThan(entryIn(r.roster, p.index)) {
			r.learnOf(p, heard)
		}
	}
	r.noteRival(theirs)
}

// Overhear takes a peer's reply to a poll. Peers send their messages to a replica's
// new address, so this is how the process at the old one learns that it was replaced.
func (r *Replica) Overhear(reply *wire.PollResponse) {
	if !r.starting && token.SameOrigin(reply.GetPoint().GetHistory(), r.history) {
		r.noteRival(reply.Roster)
	}
}

// wasReplaced reports whether a peer knows of a process that was given this one's place.
func (r *Replica) wasReplaced() bool { return r.rival.place() > max(r.self().place(), r.cfg.Place()) }

func (r *Replica) noteRival(theirs *wire.Roster) {
	if heard := entryIn(theirs, r.cfg.Self); heard.incarnation != r.incarnation && heard.newerThan(r.rival) {
		r.rival = heard
	}
	if !r.rival.newerThan(r.self()) {
		return
	}
	if !r.starting {
		r.fail(ErrSuperseded)
		return
	}
	if r.wasReplaced() {
		return
	}
	// A process that too few peers address could never join, and would only unseat the one that can.
	if greeted := r.countPeers(func(p *peer) bool { return p.greeted }); greeted < min(len(r.peers), r.majority()) {
		return
	}
	r.saveRoster(r.rosterWith(r.cfg.Self, rosterEntry{r.rival.number + 1, r.incarnation}))
	for _, p := range r.peers {
		p.answer = nil
	}
	r.greetAll()
}
