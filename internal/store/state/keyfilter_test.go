package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// filteredKeys fill three parts of a keyFilter.
const filteredKeys = 30_000

func documentKey(n int) []byte { return keys.VersionKey(fmt.Sprint(n)) }

// putAll stores the filteredKeys, and returns how many of them its command found there already.
func (f fixture) putAll() (found int) {
	f.apply(machineFunc(func(tx Txn, _ []byte) ([]byte, error) {
		for n := range filteredKeys {
			if _, ok, _ := tx.Get(documentKey(n)); ok {
				found++
			}
			require.NoError(f.t, tx.Set(documentKey(n), nil))
		}
		return nil, nil
	}), &wire.LogEntry{}, &wire.Command{Author: "x"})
	return found
}

func TestTheKeyFilterHidesNoKey(t *testing.T) {
	f := newFixture(t)
	require.Zero(t, f.putAll())
	require.Equal(t, filteredKeys, f.putAll())
	spared := 0
	for n := range filteredKeys {
		if f.stored.lacks(documentKey(filteredKeys + n)) {
			spared++
		}
	}
	require.Greater(t, spared, filteredKeys*9/10, "most new keys need no read")

	t.Run("after a transfer", func(t *testing.T) {
		receiver, err := newFixture(t).Successor(1)
		require.NoError(t, err)
		view, req := f.view(), &wire.TransferRequest{History: &wire.Revisions{}}
		defer view.Close()
		for more := true; more; more = len(req.Start) > 0 {
			page := &wire.TransferPage{Start: req.Start}
			require.NoError(t, view.TransferPage(req, 1<<20, page))
			require.NoError(t, receiver.Load(page, req.History))
			req.Start = page.Next
		}
		require.Equal(t, filteredKeys, fixture{receiver, t}.putAll())
		require.NoError(t, receiver.Close())
	})
	t.Run("after a restart", func(t *testing.T) {
		require.NoError(t, f.Flush())
		require.NoError(t, f.Close())
		reopened, err := Open(f.disk, 0)
		require.NoError(t, err)
		require.Equal(t, filteredKeys, fixture{reopened, t}.putAll())
		require.NoError(t, reopened.Close())
	})
}

func TestTheKeyFilterIsOffInAStateThatIsOpenedWithManyKeys(t *testing.T) {
	f := newFixture(t)
	f.apply(machineFunc(func(tx Txn, _ []byte) ([]byte, error) {
		for n := range mostKeysAtStart + 1 {
			require.NoError(t, tx.Set(documentKey(n), nil))
		}
		return nil, nil
	}), &wire.LogEntry{}, &wire.Command{Author: "x"})
	require.NoError(t, f.Flush())
	require.NoError(t, f.Close())
	reopened, err := Open(f.disk, 0)
	require.NoError(t, err)
	for n := range mostKeysAtStart + 1 {
		require.False(t, reopened.stored.lacks(documentKey(n)))
	}
	require.NoError(t, reopened.Close())
}
