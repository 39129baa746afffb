package state

import (
	"testing"

	"github.com/stretchr/testify/require"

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
