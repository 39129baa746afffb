package state

import "larkmoor.example/picket/internal/base/refusal"

// mostSteps bounds one command's calls to its Txn, and the keys that they visit. Entries are applied in turn, on every
// replica and again after a restart, so one that never ended would stop the store for good. Steps are counted, and not
// timed, so that all replicas agree. It is a last resort: several times what reading all of a full-size store takes.
const mostSteps = 1 << 27

// applyWithinBudget rejects a command that takes more steps than that, whatever the machine makes of it.
// Entries that were logged without a budget must keep their effect.
func applyWithinBudget(machine Machine, tx Txn, body []byte) ([]byte, error) {
	if tx.Protocol() < 4 {
		return machine.Apply(tx, body)
	}
	counted := &countedTxn{Txn: tx}
	result, rejection := machine.Apply(counted, body)
	if counted.steps > mostSteps {
		return nil, tooMuchWork()
	}
	return result, rejection
}

func tooMuchWork() error {
	return refusal.Invalid("the write would read over %d million records: send it in smaller parts", mostSteps/1_000_000)
}

type countedTxn struct {
	Txn
	steps int
}

func (t *countedTxn) step() error {
	if t.steps++; t.steps > mostSteps {
		return tooMuchWork()
	}
	return nil
}

func (t *countedTxn) Get(key []byte) ([]byte, bool, error) {
	if err := t.step(); err != nil {
		return nil, false, err
	}
	return t.Txn.Get(key)
}

func (t *countedTxn) HasPrefix(prefix []byte) (bool, error) {
	if err := t.step(); err != nil {
		return false, err
	}
	return t.Txn.HasPrefix(prefix)
}

func (t *countedTxn) Count(prefix []byte, most int) (int, error) {
	if err := t.step(); err != nil {
		return 0, err
	}
	n, err := t.Txn.Count(prefix, most)
	t.steps += n
	return n, err
}

func (t *countedTxn) Scan(prefix []byte, visit func(key, value []byte)) error {
	if err := t.step(); err != nil {
		return err
	}
	return t.Txn.Scan(prefix, func(key, value []byte) {
		t.steps++
		visit(key, value)
	})
}

func (t *countedTxn) Set(key, value []byte) error {
	if err := t.step(); err != nil {
		return err
	}
	return t.Txn.Set(key, value)
}

func (t *countedTxn) Delete(key []byte) error {
	if err := t.step(); err != nil {
		return err
	}
	return t.Txn.Delete(key)
}
