package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

func TestACommandThatWouldNeverEndIsRejected(t *testing.T) {
	f, key := newFixture(t), []byte("endless")
	endless := machineFunc(func(tx Txn, _ []byte) ([]byte, error) {
		for err := tx.Set(key, nil); err == nil; {
			_, _, err = tx.Get(key)
		}
		return nil, nil // the budget holds even if a machine drops the error
	})
	effect := f.write(endless, &wire.Command{Body: key})
	require.ErrorContains(t, effect.Rejection, "smaller parts")
	require.Nil(t, effect.Change)

	next := f.write(setKey, &wire.Command{Body: key})
	require.NoError(t, next.Rejection)
	require.False(t, next.Change.Ops[0].Existed)
}

// The machine would compute on after an error, so only stopping it where it stands bounds its work.
func TestACommandStopsWhereItExceedsItsOwnBudget(t *testing.T) {
	f, key, reads := newFixture(t), []byte("dear"), 0
	dear := machineFunc(func(tx Txn, _ []byte) ([]byte, error) {
		err := tx.Set(key, nil)
		for range 1000 {
			_, _, _ = tx.Get(key)
			reads++
		}
		return nil, err
	})
	command := &wire.Command{RequestId: "move", Body: key, MostSteps: 100}
	effect := f.write(dear, command)
	require.Equal(t, OverBudget, refusal.ReasonOf(effect.Rejection))
	require.Nil(t, effect.Change)
	require.Less(t, reads, 100)

	command.MostSteps = 0
	again := f.write(dear, command)
	require.NoError(t, again.Rejection, "no receipt remembers the first try")
	require.False(t, again.Change.Ops[0].Existed)
}

func TestABudgetCountsTheRecordsOfAScan(t *testing.T) {
	f, visits := newFixture(t), 0
	for i := range 200 {
		f.write(setKey, &wire.Command{Body: fmt.Append(nil, "key", i)})
	}
	scan := machineFunc(func(tx Txn, prefix []byte) ([]byte, error) {
		visits = 0
		return nil, tx.Scan(prefix, func(_, _ []byte) { visits++ })
	})
	require.Equal(t, OverBudget, refusal.ReasonOf(f.write(scan, &wire.Command{Body: []byte("key"), MostSteps: 50}).Rejection))
	require.Less(t, visits, 50)
	for range 2 { // the second is from memory, which the scan that was cut short must not have filled
		require.NoError(t, f.write(scan, &wire.Command{Body: []byte("key"), MostSteps: 201}).Rejection)
		require.Equal(t, 200, visits)
	}
}
