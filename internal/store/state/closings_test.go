package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/wire"
)

var (
	opening = machineFunc(func(tx Txn, key []byte) ([]byte, error) {
		tx.Opens(key, string(key))
		return nil, tx.Set(key, nil)
	})
	closing = machineFunc(func(tx Txn, key []byte) ([]byte, error) {
		tx.Closes(key)
		return nil, tx.Delete(key)
	})
)

func (f fixture) write(m Machine, command *wire.Command) Effect {
	return f.apply(m, &wire.LogEntry{Protocol: wire.Protocol}, command)
}

func (f fixture) now() *wire.Point {
	at, history := f.Applied()
	return &wire.Point{History: history, Revision: at.Index}
}

func TestAWriteIsLateExactlyIfItsKeyWasClosedAfterItsBasis(t *testing.T) {
	f, r := newFixture(t), rand.New(rand.NewPCG(8, 8))
	closedAt, bases := map[string]uint64{}, []*wire.Point{f.now()}
	for range 2000 {
		key := fmt.Sprint("key", r.IntN(20))
		command := &wire.Command{Body: []byte(key), Basis: bases[max(0, len(bases)-1-r.IntN(40))]}
		if r.IntN(2) == 0 {
			closedAt[key] = f.write(closing, command).Outcome.GetPoint().GetRevision()
		} else {
			late := refusal.ReasonOf(f.write(opening, command).Rejection) == refusal.StaleBasis
			require.Equal(t, closedAt[key] > command.Basis.Revision, late)
		}
		bases = append(bases, f.now())
	}
}

func TestABasisThatCannotBeCheckedIsStale(t *testing.T) {
	f := newFixture(t)
	beforeUpgrade := f.now()
	f.apply(closing, &wire.LogEntry{}, &wire.Command{Body: []byte("key")})
	try := func(basis *wire.Point) error {
		return f.write(opening, &wire.Command{Body: []byte("key"), Basis: basis}).Rejection
	}
	for name, basis := range map[string]*wire.Point{
		"none":                      {},
		"from before the upgrade":   beforeUpgrade,
		"another history":           {History: history + 1, Revision: f.now().Revision},
		"from writes that are lost": {History: history, Revision: 1000},
	} {
		require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(try(basis)), name)
	}

	old := f.now()
	require.NoError(t, try(old))
	f.write(closing, &wire.Command{Body: []byte("key")})
	entry, _ := (&wire.LogEntry{Protocol: wire.Protocol}).MarshalVT()
	_, err := f.Apply(nil, &wire.EntryID{Term: 1, Index: 2 * keptClosings}, entry)
	require.NoError(t, err)
	require.Equal(t, refusal.StaleBasis, refusal.ReasonOf(try(old)), "the closing has been dropped")
	require.NoError(t, try(f.now()))
}

func TestOnlyAFinalRefusalIsRemembered(t *testing.T) {
	for _, basedOn := range []bool{false, true} {
		f := newFixture(t)
		command := &wire.Command{RequestId: "r", Body: []byte("key"), Basis: f.now(), BasedOn: basedOn}
		f.write(closing, &wire.Command{Body: []byte("key")})
		require.Error(t, f.write(opening, command).Rejection)
		command.Basis = f.now()
		err := f.write(opening, command).Rejection
		require.Equal(t, basedOn, connect.CodeOf(err) == connect.CodeFailedPrecondition)
		require.Equal(t, basedOn, err != nil)
	}
}

func TestReceiptsBelongToTheirAuthors(t *testing.T) {
	for _, protocol := range []uint32{0, wire.Protocol} {
		f := newFixture(t)
		by := func(author string) *wire.Command {
			return &wire.Command{RequestId: "r", Author: author, Body: []byte("key")}
		}
		first := f.apply(setKey, &wire.LogEntry{Protocol: protocol}, by("hr")).Outcome.Point.Revision
		require.Greater(t, f.write(setKey, by("legal")).Outcome.Point.Revision, first)
		require.Equal(t, first, f.write(setKey, by("hr")).Outcome.Point.Revision)
	}
}

// Each letter of a command sets the one key to that value, except that "x" opens and closes it without one.
func TestASettingIsLateExactlyIfSomethingElseWasAskedSinceItsBasis(t *testing.T) {
	key := []byte("key")
	setting := machineFunc(func(tx Txn, values []byte) ([]byte, error) {
		for _, value := range values {
			if value == 'x' {
				tx.Opens(key, "key")
				tx.Closes(key)
			} else {
				tx.Sets(key, []byte{value}, "key", true)
			}
		}
		return nil, tx.Set(key, values)
	})
	f, r := newFixture(t), rand.New(rand.NewPCG(9, 9))
	saved, bases := []string{}, []*wire.Point{f.now()}
	for range 1000 {
		body := []string{"a", "a", "a", "aa", "b", "ab", "ba", "x", "ax", "xa"}[r.IntN(10)]
		since := max(0, len(saved)-r.IntN(3))
		asked := strings.Join(saved[since:], "") + body
		late := since < len(saved) && strings.Trim(asked, "a") != "" && strings.Trim(asked, "b") != ""
		require.Equal(t, late, f.write(setting, &wire.Command{Body: []byte(body), Basis: bases[since]}).Rejection != nil, asked)
		if !late {
			saved, bases = append(saved, body), append(bases, f.now())
		}
	}
}
