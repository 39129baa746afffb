package state

import (
	"cmp"
	"errors"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// DryRun returns the ops that a command's body would make at some position, which is no older than the view's.
// It writes nothing.
func (v *View) DryRun(machine Machine, body []byte) (ops []*wire.Op, at *wire.Position, rejection error) {
	s := v.state
	err := s.use(func() error {
		tx := newTxn(s.db, &guard{at: &wire.Point{Revision: 1}, protocol: s.Protocol(), findings: findings{opened: map[uint64]string{}}})
		s.writing.Lock()
		// These open both iterators, so all reads are of one revision.
		_, _, getErr := tx.Get(keys.RestoringKey)
		_, scanErr := tx.HasPrefix(keys.RestoringKey)
		header, headerErr := readHeader(s.db)
		s.writing.Unlock()
		if headerErr == nil {
			at, header.Position.Term = header.Position, header.Term
		}
		_, rejection = applyWithinBudget(machine, tx, &wire.Command{Body: body})
		for _, op := range tx.ops {
			if keys.BucketOf(op.Key).HoldsFacts() {
				ops = append(ops, &wire.Op{Key: op.Key, Value: op.Value, Deleted: op.Deleted})
			}
		}
		return errors.Join(getErr, scanErr, headerErr, tx.close())
	})
	return ops, at, cmp.Or(err, rejection)
}
