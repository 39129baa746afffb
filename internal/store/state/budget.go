package state

import (
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

// mostSteps bounds one command's calls to its Txn, and the keys that they visit. Entries are applied in turn, on every
// replica and again after a restart, so one that never ended would stop the store for good. Steps are counted, and not
// timed, so that all replicas agree. It is a last resort: several times what reading all of a full-size store takes.
const mostSteps = 1 << 27

// OverBudget is the reason for rejecting a command that would exceed its own most_steps. No receipt remembers that.
const OverBudget refusal.Reason = "OVER_BUDGET"

// overBudget is the panic that ends such a command. An error would not do, since a machine may compute on after one.
type overBudget struct{}

// applyWithinBudget rejects a command that takes more steps than either bound, whatever the machine makes of it.
// Entries that were logged without a budget must keep their effect.
func applyWithinBudget(machine Machine, tx Txn, command *wire.Command) (result []byte, rejection error) {
	if tx.Protocol() < 4 {
		return machine.Apply(tx, command.Body)
	}
	counted := &countedTxn{Txn: tx, budget: int(command.MostSteps)}
	defer func() {
		if !counted.isOverBudget() {
			return
		}
		if failure := recover(); failure != nil && failure != (overBudget{}) {
			panic(failure)
		}
		result, rejection = nil, refusal.Unavailable(OverBudget, "the write needs more work than it may have at once")
	}()
	result, rejection = machine.Apply(counted, command.Body)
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
	// budget is the command's own, or 0.
	budget int
}

func (t *countedTxn) isOverBudget() bool { return t.budget != 0 && t.steps > t.budget }

func (t *countedTxn) spend(steps int) {
	if t.steps += steps; t.isOverBudget() {
		panic(overBudget{})
	}
}

func (t *countedTxn) step() error {
	if t.spend(1); t.steps > mostSteps {
		return tooMuchWork()
	}
	return nil
}

// memoDiscount is how many of a memo's steps count as one. Most uses cost nothing, but only the steps are the same on all replicas.
const memoDiscount = 16

type countedMemo struct {
	value any
	steps int
}

func (t *countedTxn) Memo(name string, compute func() any) any {
	m, _ := t.Txn.Memo(name, func() any {
		steps, budget := t.steps, t.budget
		t.steps, t.budget = 0, 0
		m := countedMemo{value: compute()}
		m.steps, t.steps, t.budget = t.steps, steps, budget
		return m
	}).(countedMemo)
	if t.budget != 0 {
		t.spend(1 + m.steps/memoDiscount)
	}
	return m.value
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
	t.spend(n)
	return n, err
}

func (t *countedTxn) Scan(prefix []byte, visit func(key, value []byte)) error {
	if err := t.step(); err != nil {
		return err
	}
	return t.Txn.Scan(prefix, func(key, value []byte) {
		t.spend(1)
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
