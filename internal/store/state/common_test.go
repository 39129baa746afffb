package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// renamer takes its body for a seed, changes a few common keys, and returns all that it has read of them.
var renamer = machineFunc(func(tx Txn, body []byte) (read []byte, _ error) {
	random := rand.New(rand.NewChaCha8([32]byte(body)))
	for range 1 + random.IntN(4) {
		key := []keys.Bucket{keys.Seen, keys.Derived, keys.Control}[random.IntN(3)].Key(fmt.Sprint(random.IntN(3)))
		switch n := random.IntN(20); {
		case n < 10:
			value, ok, _ := tx.Get(key)
			read = fmt.Append(read, value, ok)
		case n < 15:
			_ = tx.Set(key, nil)
		case n < 16:
			_ = tx.Set(key, body[:1])
		case n < 19:
			_ = tx.Delete(key)
		default:
			return nil, errors.New("rejected")
		}
	}
	return read, nil
})

func TestCommonKeysChangeNothingButTheTime(t *testing.T) {
	forgetful, knowing, seeds := newFixture(t), newFixture(t), rand.NewChaCha8([32]byte{})
	draw := func() *wire.Command {
		command := &wire.Command{Body: make([]byte, 32)}
		_, _ = seeds.Read(command.Body)
		return command
	}
	known := 0
	apply := func(command *wire.Command) {
		forgetful.common.keys = nil
		want := forgetful.apply(renamer, &wire.LogEntry{Protocol: wire.Protocol}, command)
		got := knowing.apply(renamer, &wire.LogEntry{Protocol: wire.Protocol}, command)
		require.Equal(t, fmt.Sprint(want), fmt.Sprint(got))
		known += len(knowing.common.keys)
	}
	for round := range 2000 {
		command := draw()
		encoded, _ := command.MarshalVT()
		overtaken := machineFunc(func(tx Txn, body []byte) ([]byte, error) {
			for range round % 3 { // these come after the rehearsal has begun, and before it reads
				apply(draw())
			}
			return renamer(tx, body)
		})
		require.NoError(t, knowing.Rehearse(overtaken, encoded))
		apply(command)
	}
	require.Equal(t, forgetful.dump(), knowing.dump())
	require.Greater(t, known, 2000, "keys were known")
}
