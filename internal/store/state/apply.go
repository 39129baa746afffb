package state

import (
	"errors"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/disk"
)

// historySteps is the number of pieces in which history is dropped.
const historySteps = 16

// An Effect is what applying one entry did.
type Effect struct {
	// Change is set if a command was accepted. It has the audit details.
	Change *wire.Change
	// An entry with a command has either an Outcome or a Rejection.
	Outcome   *wire.Outcome
	Rejection error
	RequestID string
}

// Apply applies the next entry of the log. An error is a fault of this disk.
func (s *State) Apply(machine Machine, at *wire.EntryID, data []byte) (effect Effect, err error) {
	var entry wire.LogEntry
	if err := entry.UnmarshalVT(data); err != nil {
		return effect, disk.Damaged("entry %d: %w", at.Index, err)
	}
	err = s.use(func() (err error) {
		s.writing.Lock()
		defer s.writing.Unlock()
		batch := s.db.NewBatch()
		defer func() { err = errors.Join(err, batch.Close()) }()
		minted := s.header.Position.Point.History == 0 && entry.Mint != 0
		if err := s.settleProtocol(&entry, minted); err != nil {
			return err
		}
		if effect.Change, err = s.moveTo(machine, batch, at, &entry); err != nil {
			return err
		}
		if err := errors.Join(s.age(batch, &entry), dropClosings(batch, at.Index)); err != nil {
			return err
		}
		if len(entry.Command) > 0 {
			if effect, err = s.command(machine, batch, &entry); err != nil {
				return err
			}
		}
		if err := encode(batch, headerKey, s.header); err != nil {
			return err
		}
		if err := batch.Commit(pebble.NoSync); err != nil || !minted {
			return err
		}
		return s.db.Flush() // the start-up rule knows a used disk by its history id
	})
	return effect, err
}

// age advances the store's age, and drops what has outlived its time. The age is the
// time that the store's leaders have led, counted in ticks. It runs no faster than real
// time, whatever wall clocks do, and it is what receipts and history expire by.
func (s *State) age(batch *pebble.Batch, entry *wire.LogEntry) (err error) {
	h := s.header
	before := h.AgeMs / receiptPeriod
	h.AgeMs += entry.ElapsedMs
	s.ageMs.Store(h.AgeMs)
	if period := h.AgeMs / receiptPeriod; period > before && period > 1 {
		err = batch.DeleteRange(receiptKey(0, ""), receiptKey(period-1, ""), nil)
		s.ids.dropBefore(period - 1)
	}
	keep := s.historyKeep(entry)
	if keep == 0 {
		return err
	}
	for len(h.Marks) > 0 && h.AgeMs-h.Marks[0].AgeMs > keep {
		through := h.Marks[0].Revision
		err = errors.Join(err, s.dropHistory(batch, h.Position.KeptAfter, through))
		if entry.Protocol != 0 {
			// Either time would do, if the clock of the leader that gave it was right.
			cutoff := entry.Time - int64(keep)*1000
			h.Position.KeptSince = max(h.Position.KeptSince, h.Marks[0].Time, cutoff)
		}
		h.Position.KeptAfter, h.Marks = through, h.Marks[1:]
	}
	if len(h.Marks) == 0 || h.AgeMs-h.Marks[len(h.Marks)-1].AgeMs > keep/historySteps {
		mark := &wire.StateHeader_Mark{AgeMs: h.AgeMs, Revision: h.Position.Point.Revision}
		if entry.Protocol != 0 {
			mark.Time = entry.Time
		}
		h.Marks = append(h.Marks, mark)
	}
	return err
}

func (s *State) command(machine Machine, batch *pebble.Batch, entry *wire.LogEntry) (Effect, error) {
	var command wire.Command
	if err := command.UnmarshalVT(entry.Command); err != nil {
		return Effect{Rejection: refusal.Invalid("malformed command: %v", err)}, nil
	}
	effect, found, err := s.repeat(entry, &command)
	if !found && err == nil {
		s.noteTime(&command)
		s.raiseProtocol(command.RaiseProtocol)
		if effect, err = s.execute(machine, batch, entry, &command); err == nil {
			err = s.remember(batch, entry, &command, effect)
		}
	}
	effect.RequestID = command.RequestId
	return effect, err
}

func (s *State) execute(machine Machine, batch *pebble.Batch, entry *wire.LogEntry, command *wire.Command) (Effect, error) {
	position := s.header.Position
	evaluated, err := s.evaluateEntry(machine, entry, command)
	tx, rejection := evaluated.tx, evaluated.rejection
	if err := errors.Join(err, tx.findLate(s)); err != nil {
		return Effect{}, err
	}
	if rejection == nil {
		rejection = tx.rejection(command)
	}
	if rejection != nil {
		// The disk is sound, so every replica fails alike, and stopping would stop them all.
		if _, ok := errors.AsType[*connect.Error](rejection); !ok {
			rejection = connect.NewError(connect.CodeInternal, rejection)
		}
		return Effect{Rejection: rejection}, nil
	}

	revision := position.Point.Revision
	noteStamp(position, command.Stamp)
	noteRetention(position, tx.ops)
	change := &wire.Change{
		Revision: revision, Stamp: command.Stamp, Ops: tx.ops,
		Time: entry.Time, Author: command.Author, Source: command.Source,
	}
	s.noteChange(change)
	s.common.learn(tx)
	err = errors.Join(tx.writeTo(batch), s.recordClosings(batch, tx.guard), encode(batch, historyKey(revision), change))
	return Effect{Change: change, Outcome: s.outcome(revision, evaluated.result, command.Signer)}, err
}

// evaluate keeps clients' writes, which are those with a basis, from a store whose records a restore may yet overwrite.
func evaluate(machine Machine, tx Txn, command *wire.Command) (result []byte, err error) {
	if upgrader, ok := machine.(Upgrader); ok && command.Upgrade {
		return nil, upgrader.Upgrade(tx)
	}
	if command.Basis != nil {
		why, restoring, err := tx.Get(keys.RestoringKey)
		if err != nil {
			return nil, err
		}
		if restoring {
			return nil, refusal.Unavailable(refusal.Held, "the cluster takes no writes, since %s", why)
		}
	}
	return applyWithinBudget(machine, tx, command)
}

func (s *State) outcome(revision uint64, result []byte, signer uint64) *wire.Outcome {
	point := &wire.Point{History: s.header.Position.Point.History, Revision: revision}
	return &wire.Outcome{Point: point, Result: result, Signer: signer}
}
