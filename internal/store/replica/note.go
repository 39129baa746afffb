package replica

import (
	"bytes"
	"cmp"
	"slices"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/schema/wire"
)

// The note. A replica that has joined keeps a summary of its promises in its machine's memory, where it outlasts a
// crash of the process. The next incarnation has forgotten nothing if its disk is no older than the note, and if no
// other incarnation has joined meanwhile on another machine. Enough peers to make a majority with it vouch for that.
// It then makes an ordinary Raft restart. That brings a hearing unless those peers have run on: see continuesRun.
//
// Only a witness can tell that the machine's memory was restored with its disk: see note_check.go.

// A Notepad keeps one note. It may lose the note at any time, but never gives an earlier one than the last written.
type Notepad interface {
	// Read returns nil if there is no note.
	Read() []byte
	// Write replaces the note, and nil removes it. An error means that the earlier one may still be there.
	Write(note []byte) error
	// DropOthers removes the notes of the machine's other directories that pass a test.
	DropOthers(test func(note []byte) bool) error
}

type notes struct {
	// inherited is the previous incarnation's note, if the disk has all that it names.
	inherited *wire.Note
	// lastOnMachine is the last incarnation that joined from this directory since the machine booted, or 0.
	lastOnMachine uint64
	// written is this incarnation's latest note.
	written []byte
	noteCheck
}

// readNote must run before anything is written to the log.
func (r *Replica) readNote() {
	note := new(wire.Note)
	if r.cfg.Notepad == nil || note.UnmarshalVT(r.cfg.Notepad.Read()) != nil {
		return
	}
	r.lastOnMachine, r.recalledGateways, r.knownGateways = note.Incarnation, note.Gateways, note.Gateways
	if note = cmp.Or(note.BesideProof, note); note.Roster != nil && r.diskHas(note) {
		r.inherited, r.noteCheck = note, noteCheck{testified: map[string]*wire.Testimony{}, waitsUntil: firstWordTicks}
	}
}

// dropOriginalsNote is for a disk that may be a copy of another directory on this machine. That one's note would go on
// confirming its seal, as if nothing had followed.
func (r *Replica) dropOriginalsNote() error {
	if r.cfg.Notepad == nil || r.seal == nil || r.lastOnMachine == r.predecessor {
		return nil
	}
	return r.cfg.Notepad.DropOthers(func(encoded []byte) bool {
		var note wire.Note
		return note.UnmarshalVT(encoded) == nil && note.Incarnation == r.predecessor
	})
}

// diskHas allows for a disk that is ahead of the note, as after a crash between a sync and the note.
func (r *Replica) diskHas(note *wire.Note) bool {
	header := r.log.Header()
	if entryIn(header.Roster, r.cfg.Self) != entryIn(note.Roster, r.cfg.Self) {
		return false
	}
	for _, p := range r.peers {
		if entryIn(note.Roster, p.index).newerThan(entryIn(header.Roster, p.index)) {
			return false
		}
	}
	hasVote := header.Term > note.Term || header.Term == note.Term && (note.Vote == 0 || header.Vote == note.Vote)
	return hasVote && r.log.Holds(note.Last) || planted.On(planted.UncheckedNote)
}

// noteHonoured reports whether the replica is known to have forgotten nothing.
func (r *Replica) noteHonoured() bool {
	if r.inherited == nil || r.vouchers()+1 < r.majority() {
		return false
	}
	// Only the holders of a proof know whether a copy of the disk has joined by it. And a start that missed them all
	// would leave them to honour such a copy later.
	holders := r.inherited.ProofHolders
	return len(holders) == 0 || slices.ContainsFunc(r.peers, func(p *peer) bool {
		return p.answer.GetVouchesFor() == r.predecessor && slices.Contains(holders, uint32(raftID(p.index)))
	})
}

// recallNote takes over what the previous incarnation had only in memory.
func (r *Replica) recallNote() {
	r.rejoined, r.doubt = r.inherited.MinLog, max(r.doubt, r.inherited.Doubt)
	r.requireHearing(r.inherited.HearFromTerms...)
}

// updateNote must run after a sync and before anybody is told of it.
func (r *Replica) updateNote() {
	if r.cfg.Notepad == nil || r.starting || r.err != nil {
		return
	}
	note := r.note()
	note.Gateways = r.knownGateways
	encoded, err := note.MarshalVT()
	if !r.fail(err) && !bytes.Equal(encoded, r.written) {
		r.written = encoded
		r.fail(r.cfg.Notepad.Write(encoded))
	}
}

func (r *Replica) note() *wire.Note {
	if len(r.peers) == 0 { // an only replica has nobody to vouch for it
		return &wire.Note{Incarnation: r.incarnation}
	}
	header := r.log.Header()
	note := &wire.Note{
		Incarnation: r.incarnation, Roster: r.roster, Term: header.Term, Vote: header.Vote, Last: r.log.Last(),
		Doubt: r.doubt, HearFromTerms: r.hearFromTerms, Protocol: r.state.Load().Protocol(), ProofHolders: r.holders,
	}
	if !r.reachesMinLog(note.Last) {
		note.MinLog = r.minLog()
	}
	if len(r.holders) > 0 { // release 0.3.0 knows nothing of the holders, so it must not find the rest
		return &wire.Note{Incarnation: r.incarnation, BesideProof: note}
	}
	return note
}
