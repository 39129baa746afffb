package state

import (
	"bytes"
	"errors"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// Entries are applied one at a time, so whatever follows a large command waits while that is evaluated. A
// rehearsal evaluates it beforehand, beside the writer, and notes what it has read. When its entry comes, the
// outcome is used if nothing that it read has changed, and is then what evaluating it again would give.
// Otherwise it is evaluated again. So it makes no difference to the state which replicas have rehearsed what.

// maxChangedKeys ends a rehearsal whose command is long in coming.
const maxChangedKeys = 10_000

// RehearsalProtocol is the first in which a rehearsal keeps the values that its command sets. Release 0.3.0 drops
// them, so before it only a leader of that release asks for a rehearsal, and those that oblige must agree with that leader.
const RehearsalProtocol = 7

// A Rehearsable is a Machine whose commands don't depend on their revisions. One that does is rehearsed in vain.
type Rehearsable interface {
	Machine
	Rehearsable()
}

// An evaluation is what a machine made of a command. Nothing has been written yet.
type evaluation struct {
	tx        *txn
	result    []byte
	rejection error
}

type rehearsal struct {
	command  []byte
	protocol uint32
	// changed has the keys that were written since it began. State.writing guards it.
	changed [][]byte
	// done is closed once evaluation is set.
	done chan struct{}
	evaluation
}

// Rehearse evaluates an encoded wire.Command, in place of any earlier rehearsal. It may run beside the writer.
func (s *State) Rehearse(machine Machine, encoded []byte) error {
	var command wire.Command
	if CheckCommand(machine, encoded) != nil || command.UnmarshalVT(encoded) != nil {
		return nil // its entry is dealt with when it comes
	}
	return s.use(func() error {
		g := &guard{at: &wire.Point{Revision: 1}, basis: command.Basis, protocol: s.Protocol(), findings: findings{opened: map[uint64]string{}}}
		tx := s.commandTxn(g, &command)
		tx.prefixes = map[string]bool{}
		r := &rehearsal{command: encoded, protocol: g.protocol, done: make(chan struct{}), evaluation: evaluation{tx: tx}}
		defer close(r.done)

		s.writing.Lock()
		s.rehearsal = r
		// These open both iterators, so all reads are of one revision.
		openErr := tx.openPoints()
		_, scanErr := tx.HasPrefix(keys.RestoringKey)
		s.writing.Unlock()

		r.result, r.rejection = evaluate(machine, tx, &command)
		tx.sortWrites()
		return tx.fail(errors.Join(openErr, scanErr, tx.close()))
	})
}

// noteChange tells what is kept in memory, and the rehearsal if there is one, what an entry is about to write.
func (s *State) noteChange(change *wire.Change) {
	s.common.forget(change.GetOps())
	s.scans.forget(change.GetOps())
	s.memos.forget(change.GetOps())
	s.stored.add(change.GetOps())
	r := s.rehearsal
	if r == nil {
		return
	}
	if len(r.changed)+len(change.GetOps()) > maxChangedKeys {
		s.rehearsal = nil
		return
	}
	for _, op := range change.GetOps() {
		r.changed = append(r.changed, op.Key)
	}
}

// evaluateEntry runs an entry's command, unless its rehearsal still holds.
func (s *State) evaluateEntry(machine Machine, entry *wire.LogEntry, command *wire.Command) (evaluation, error) {
	g := s.newGuard(entry, command)
	if r := s.rehearsal; r != nil && entry.Protocol == r.protocol && bytes.Equal(r.command, entry.Command) {
		s.rehearsal = nil
		if <-r.done; r.holds() {
			g.findings = r.tx.findings
			if entry.Protocol < RehearsalProtocol {
				g.values = nil
			}
			r.tx.guard = g
			return r.evaluation, nil
		}
	}
	e := evaluation{tx: s.commandTxn(g, command)}
	e.tx.isSmall = len(command.Body) <= smallCommand
	e.result, e.rejection = evaluate(machine, e.tx, command)
	return e, e.tx.close()
}

func (r *rehearsal) holds() bool {
	if r.tx.fault != nil || r.tx.revisionUsed {
		return false
	}
	for _, key := range r.changed {
		if r.tx.slots[string(key)] != nil {
			return false
		}
		for length := range len(key) + 1 {
			if r.tx.prefixes[string(key[:length])] {
				return false
			}
		}
	}
	return true
}
