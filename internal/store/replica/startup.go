package replica

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/wire"
)

// The start-up rule. A replica can't tell its disk from an older copy, so at
// every start it may have forgotten votes and acknowledgments. It stays out of
// Raft until it has learned from the others what it may have promised, or has proof that it
// has forgotten nothing: see note.go, seal.go and stop.go.

// Times, in ticks.
const (
	greetEvery = 10 // when nothing is awaited
	// minLogTimeout is how long a minimum log stands with no leader in sight before
	// the replica asks again. The log that set it may be gone.
	minLogTimeout = 60
	// hesitationTicks is how long a replica puts off a start that would bring a hearing, if later answers may spare it that.
	hesitationTicks = 40
)

// maxTermJump leaves room for four billion starts, and makes two of them unlikely to meet.
const maxTermJump = 1 << 32

// A peer is another voter.
type peer struct {
	index   int
	heardAt int
	// applied and wantsProgress are those of its last message.
	applied       *uint64
	wantsProgress bool

	// incarnation is the peer's incarnation that this replica believes in. A new one must echo
	// challenge, which then changes, so a delayed greeting can't bring back an old one.
	incarnation uint64
	challenge   uint64
	knowsUs     bool // that incarnation believes in ours
	greeted     bool // some incarnation of it has addressed ours
	foreign     bool // its disk holds another history

	// answer is its latest greeting to this incarnation, sent after it had forgotten the last.
	answer *wire.Greeting
	minLog *wire.EntryID

	// replaced is the incarnation whose place on the roster the present one took, if this process saw that.
	replaced uint64
	// seal is the one that the present incarnation started on, or nil.
	seal *wire.Seal
	// kept is the proof that its present incarnation has left here. honoured is the
	// one from its previous incarnation, which is shown to the present one only.
	kept, honoured uint64
	// confirmed says that its present incarnation keeps the proof that this replica offers.
	confirmed bool
	// barrier is an entry that this replica, as leader, proposed after the peer's start.
	barrier        *wire.EntryID
	readingHistory bool
	pin            *pin
	appends
}

type startup struct {
	starting bool
	// founder says that this incarnation joined a store with no history, so its disk has lost nothing.
	founder bool
	// continued says that it joined with the proof of continuesRun, and had made up for any earlier loss of its disk.
	continued bool
	// hesitatesUntil is the tick from which it joins even if that brings a hearing, or 0.
	hesitatesUntil int
	// rejoined stands in for the logs of peers that didn't answer. It is an entry that was proposed after this start and
	// committed without us, or the minimum log in the note.
	rejoined *wire.EntryID
	// seal is the one that the disk had, or nil.
	seal *wire.Seal
}

// compareLogs orders the ends of logs as Raft's elections do.
func compareLogs(a, b *wire.EntryID) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// reachesMinLog reports whether a log is sure to hold whatever this replica
// helped to commit in earlier incarnations. It backs no other candidate, itself included.
func (r *Replica) reachesMinLog(last *wire.EntryID) bool { return compareLogs(last, r.minLog()) >= 0 }

func (r *Replica) minLog() *wire.EntryID {
	highest := r.rejoined
	for _, p := range r.peers {
		if compareLogs(p.minLog, highest) > 0 {
			highest = p.minLog
		}
	}
	return highest
}

func (r *Replica) greetAll() {
	for _, p := range r.peers {
		if r.starting || !p.knowsUs && r.ticks%2 == 0 || r.ticks%greetEvery == 0 {
			r.greet(p, 0, true)
		}
	}
}

func (r *Replica) greet(p *peer, echo uint64, wantsReply bool) {
	greeting := r.greeting(p, echo)
	greeting.WantsReply = wantsReply
	r.send(p, &wire.Envelope{Greeting: greeting})
}

func (r *Replica) greeting(p *peer, echo uint64) *wire.Greeting {
	greeting := &wire.Greeting{
		Challenge: p.challenge, Echo: echo, Starting: r.starting, Behind: !r.serving && !r.founder && !r.continued,
		CleanStopProof: p.honoured, Term: r.log.Header().Term, Last: r.log.Last(), Committed: r.lastCommitted(),
		History: r.history, Copied: r.copied(), Doubt: r.pendingDoubt(), Unheard: r.unheard(),
		VouchesFor: p.replaced, Seal: r.seal, RecalledGateways: r.recalledGateways, Comparison: r.describeComparison(),
	}
	if p.barrier != nil && r.committed >= p.barrier.Index && r.log.Holds(p.barrier) && r.leading == p.barrier.Term {
		greeting.Rejoin = p.barrier
	}
	return greeting
}

// onGreeting always answers, even while starting, or a joint start would deadlock.
func (r *Replica) onGreeting(p *peer, m *wire.Envelope) {
	if r.refuseForeign(p, m.Greeting) {
		return
	}
	greeting, sender := m.Greeting, rosterEntry{entryIn(m.Roster, p.index).number, m.Incarnation}
	if m.Incarnation != p.incarnation && greeting.Echo != p.challenge {
		r.greet(p, greeting.Challenge, true)
		return
	}
	p.greeted = true
	r.learnOf(p, sender)
	if r.mergeRoster(m.Roster); r.err != nil || m.Incarnation != p.incarnation {
		if greeting.WantsReply { // the roster in the reply tells it of the newer incarnation
			r.greet(p, greeting.Challenge, false)
		}
		return
	}
	p.heardAt, p.seal, r.doubt = r.ticks, greeting.Seal, max(r.doubt, greeting.Doubt)
	r.requireHearing(m.HearFromTerms...)
	// Only a reply shows that the peer has checked this disk's history.
	if m.ToIncarnation == r.incarnation && entryIn(m.Roster, r.cfg.Self) == r.self() && greeting.Echo != 0 {
		p.knowsUs = true
		r.onAnswer(p, greeting)
	}
	r.compareAt(greeting.Comparison.GetRevision())
	if greeting.Starting {
		r.proposeBarrier(p)
	}
	if greeting.WantsReply {
		r.greet(p, greeting.Challenge, m.ToIncarnation != r.incarnation)
	}
}

// refuseForeign reports whether either end has found that the other's disk is of another history.
func (r *Replica) refuseForeign(p *peer, greeting *wire.Greeting) bool {
	if !greeting.Foreign && !r.diverges(greeting) {
		p.foreign = p.foreign && greeting.Echo == 0
		return false
	}
	p.foreign = true
	if greeting.WantsReply {
		refusal := r.greeting(p, 0)
		refusal.Foreign = true
		r.send(p, &wire.Envelope{Greeting: refusal})
	}
	return true
}

func (r *Replica) onAnswer(p *peer, answer *wire.Greeting) {
	if r.starting {
		p.answer = answer
		if r.mayJoin() && !r.hesitates() {
			r.join()
		}
		return
	}
	// Any answer to this incarnation is as good a reading as the first. An empty disk
	// keeps its minimum log, since it may be half of an empty majority.
	leaderless := r.ticks-r.leaderSeen > minLogTimeout
	mayLower := leaderless && (r.log.Last().Index > 0 || r.noHistoryHeard())
	if mayLower && compareLogs(answer.Last, p.minLog) < 0 {
		p.minLog = answer.Last
		if !r.serving && answer.Behind { // both disks may have lost a write that only they held
			r.requireHearing(r.log.Header().Term + 1)
		}
	}
	if p.answer = answer; mayLower {
		r.giveUpRejoining()
	}
}

// giveUpRejoining drops the entry that the replica rejoined at, if no log has it any more. That entry stood in for
// the voters that had not answered. All have now, so their logs take its place, as in an ordinary start.
func (r *Replica) giveUpRejoining() {
	lacks := func(last *wire.EntryID) bool { return compareLogs(last, r.rejoined) < 0 }
	if !lacks(r.log.Last()) || r.countAnswers(func(a *wire.Greeting) bool { return lacks(a.Last) }) < len(r.peers) {
		return
	}
	r.rejoined = nil
	for _, p := range r.peers {
		p.minLog = p.answer.Last
	}
	r.requireHearing(r.log.Header().Term + 1) // the entry was committed, so the store has gone back
}

func (r *Replica) countAnswers(test func(*wire.Greeting) bool) int {
	return r.countPeers(func(p *peer) bool { return p.answer != nil && test(p.answer) })
}

func (r *Replica) answers() int { return r.countAnswers(func(*wire.Greeting) bool { return true }) }

func (r *Replica) noHistoryHeard() bool {
	return r.countAnswers(func(a *wire.Greeting) bool { return a.History != 0 }) == 0
}

// used reports whether the store is known to have had a history.
func (r *Replica) used() bool { return r.history != 0 || !r.noHistoryHeard() }

func (r *Replica) mayJoin() bool {
	switch {
	case r.stopAsked || r.rival.newerThan(r.self()):
		return false
	case r.proofHonoured():
		return true
	case r.emptyMajority(): // or it seems so, until answers from before the store's founding are replaced
		return false
	default:
		return r.noteHonoured() || r.heardEnough() || r.sealHonoured()
	}
}

// hesitates reports whether a replica that may join should wait a little. A hearing stops the store for as long as a
// gateway is down. A peer that has yet to answer, or to finish its own start, may show that none is needed.
func (r *Replica) hesitates() bool {
	if !r.mayHaveGoneBack() || r.countAnswers((*wire.Greeting).GetBehind) > len(r.peers)/2 {
		return false // in the second case too few are left to have run on
	}
	r.hesitatesUntil = cmp.Or(r.hesitatesUntil, r.ticks+hesitationTicks)
	return r.ticks < r.hesitatesUntil
}

// heardEnough reports whether the answers cover all that the replica may have promised, whatever its disk holds.
func (r *Replica) heardEnough() bool {
	// The majority's answers void any proof that an earlier incarnation left: one of its holders is among them.
	return r.answers() == len(r.peers) ||
		r.answers() >= r.majority() && r.countAnswers(func(a *wire.Greeting) bool { return a.Rejoin != nil }) > 0
}

// proofHonoured reports whether the disk is as the previous incarnation left it.
func (r *Replica) proofHonoured() bool {
	header := r.log.Header()
	return header.CleanStopProof != 0 && !slices.ContainsFunc(header.ProofHolders, func(id uint32) bool {
		holder := r.peer(uint64(id))
		return holder == nil || holder.answer.GetCleanStopProof() != header.CleanStopProof
	})
}

// join enters Raft with the highest term heard, its vote spent, and a minimum log.
func (r *Replica) join() {
	header := r.log.Header()
	term, vote := header.Term, header.Vote
	if r.copied() && term > 0 {
		vote = raftID(r.cfg.Self) // the vote on the disk is another replica's
	}
	if r.noteHonoured() {
		r.recallNote()
	} else {
		r.takeMinLog()
	}
	for _, p := range r.peers {
		if heard := p.answer.GetTerm(); heard > term || heard == term && heard > 0 && vote == 0 {
			term, vote = heard, raftID(r.cfg.Self)
		}
	}
	if r.lostMajority() && !r.proofHonoured() { // a disk that was left empty has lost nothing
		r.doubt = max(term, r.doubt) + 1
	}
	r.founder, r.continued = !r.used(), r.continuesRun() && r.reachesMinLog(r.log.Last())
	coldStart := r.mayHaveGoneBack()
	if coldStart {
		r.requireHearing(term + 1)
		if r.seal == nil { // a sealed store may do with most
			r.needsAllBefore = term + 1
		}
	}
	if coldStart || r.pendingDoubt() > term {
		// The whole majority may have forgotten later terms. A random jump keeps a term the name of one leader's log.
		term, vote = max(term, r.doubt)+1+r.cfg.Rand.Uint64N(maxTermJump), raftID(r.cfg.Self)
	}
	if r.doubt != header.Doubt && r.fail(r.log.SaveDoubt(r.doubt)) {
		return
	}
	if r.saveRoster(r.roster); r.err != nil {
		return
	}
	if r.fail(r.log.Save(&raftpb.HardState{Term: &term, Vote: &vote, Commit: new(r.committed)}, nil)) {
		return
	}
	r.starting = false
	r.startRaft()
	r.updateNote()
	r.cfg.Disk.Log.Info("joined", "term", term, "revision", r.applied,
		"proof", r.proofHonoured(), "note", r.noteHonoured(), "seal", r.sealHonoured())
}

func (r *Replica) takeMinLog() {
	for _, p := range r.peers {
		p.minLog = p.answer.GetLast()
		if compareLogs(p.answer.GetRejoin(), r.rejoined) > 0 {
			r.rejoined = p.answer.Rejoin
		}
	}
}

// continuesRun reports whether the replica has forgotten nothing, by the word of peers that make a majority with it and
// have not gone back themselves. Peers that start with it show nothing: all may have run on from copies of their disks.
func (r *Replica) continuesRun() bool {
	ranOn := r.countAnswers(func(a *wire.Greeting) bool {
		return a.VouchesFor == r.predecessor && (!a.Behind || planted.On(planted.NoteSparesHearing))
	})
	return (r.noteHonoured() || r.proofHonoured()) && ranOn+1 >= r.majority()
}

// mayHaveGoneBack reports whether a joining replica may be one of a majority whose disks have gone back.
func (r *Replica) mayHaveGoneBack() bool {
	switch {
	case r.continuesRun():
		return false
	case r.proofHonoured() || r.heardEnough():
		return r.majorityBehind()
	default: // a silent peer may be behind too
		return r.used() && r.countAnswers(func(a *wire.Greeting) bool { return !a.Behind }) < r.majority()
	}
}

// majorityBehind reports whether this replica is one of a majority that have not caught up since they started.
func (r *Replica) majorityBehind() bool {
	return !r.serving && r.used() && r.countAnswers((*wire.Greeting).GetBehind)+1 >= r.majority()
}

// proposeBarrier lets a starting peer join without hearing from a voter that is
// down. With three voters, the barrier would need the same two that it must hear.
func (r *Replica) proposeBarrier(p *peer) {
	if len(r.peers) <= r.majority() || p.barrier.GetTerm() == r.leading {
		return
	}
	r.drain()
	if r.leading != 0 && r.propose(&wire.LogEntry{}) {
		p.barrier = &wire.EntryID{Term: r.leading, Index: r.log.Last().Index + 1}
	}
}
