package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

// scrambler takes its body for a seed, and returns all that it has read.
func scrambler(evaluations *int) Machine {
	return machineFunc(func(tx Txn, body []byte) (read []byte, _ error) {
		*evaluations++
		random := rand.New(rand.NewChaCha8([32]byte(body)))
		for range 1 + random.IntN(4) {
			key := []byte{0, byte(random.IntN(3)), byte(random.IntN(4))}
			switch n := random.IntN(50); {
			case n < 10:
				value, ok, _ := tx.Get(key)
				read = fmt.Append(read, value, ok)
			case n < 20:
				ok, _ := tx.HasPrefix(key[:2])
				read = fmt.Append(read, ok)
			case n < 25:
				_ = tx.Scan(key[:2], func(key, value []byte) { read = fmt.Append(read, key, value) })
			case n < 29:
				tx.Sets(key, []byte{body[0] % 2}, "key", true)
			case n < 34:
				_ = tx.Set(key, body[:1])
				tx.Opens(key, "key")
			case n < 47:
				_ = tx.Delete(key)
				tx.Closes(key)
			case n == 47:
				read = fmt.Append(read, tx.Revision())
			case n == 48:
				read = fmt.Append(read, tx.Covers(&wire.Point{History: history, Revision: 5}, 3))
			default:
				return nil, errors.New("rejected")
			}
		}
		return read, nil
	})
}

func TestARehearsalChangesNothingButTheTime(t *testing.T) {
	const rounds = 3000
	plain, rehearsing, seeds := newFixture(t), newFixture(t), rand.NewChaCha8([32]byte{})
	for _, f := range []fixture{plain, rehearsing} {
		f.apply(scrambler(new(int)), &wire.LogEntry{Protocol: f.Protocol()}, &wire.Command{Body: make([]byte, 32), RaiseProtocol: wire.Protocol})
	}
	draw := func() *wire.Command {
		at, _ := plain.Applied()
		command := &wire.Command{Body: make([]byte, 32), Basis: &wire.Point{History: history, Revision: at.Index}}
		_, _ = seeds.Read(command.Body)
		return command
	}
	apply := func(command *wire.Command) (evaluations int) {
		want := plain.apply(scrambler(new(int)), &wire.LogEntry{Protocol: plain.Protocol()}, command)
		got := rehearsing.apply(scrambler(&evaluations), &wire.LogEntry{Protocol: plain.Protocol()}, command)
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(got))
		return evaluations
	}
	again := 0
	for round := range rounds {
		command := draw()
		encoded, _ := command.MarshalVT()
		require.NoError(t, rehearsing.Rehearse(scrambler(new(int)), encoded))
		for range round % 4 {
			apply(draw())
		}
		require.NoError(t, plain.readSummary()) // so that this one reads its closings from the disk
		again += apply(command)
	}
	require.Equal(t, plain.dump(), rehearsing.dump())
	require.Less(t, again, rounds/2, "most rehearsals hold")
	require.Greater(t, again, rounds/10, "and some don't")
}
