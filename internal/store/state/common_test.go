package state

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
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

// lister is like renamer, for other keys of several lengths, which it also reads by their prefixes.
var lister = machineFunc(func(tx Txn, body []byte) (read []byte, _ error) {
	random := rand.New(rand.NewChaCha8([32]byte(body)))
	for range 1 + random.IntN(8) {
		key := keys.Bucket(random.IntN(2)).Key("")
		for range random.IntN(4) {
			key = append(key, []string{"a", strings.Repeat("b", 63)}[random.IntN(2)]...)
		}
		switch n := random.IntN(40); {
		case n < 8:
			value, ok, _ := tx.Get(key)
			read = fmt.Append(read, value, ok)
		case n < 16:
			ok, _ := tx.HasPrefix(key)
			read = fmt.Append(read, ok)
		case n < 30:
			_ = tx.Scan(key[:len(key)-n%2], func(key, value []byte) { read = fmt.Append(read, keys.HashBytes(key), value) })
		case n < 34:
			_ = tx.Set(key, body[:n%2])
		case n < 39:
			_ = tx.Delete(key)
		default:
			return nil, errors.New("rejected")
		}
	}
	return read, nil
})

func TestCommonKeysChangeNothingButTheTime(t *testing.T) { compareWithForgetful(t, renamer, 32) }

func TestRecentReadsChangeNothingButTheTime(t *testing.T) {
	require.Positive(t, compareWithForgetful(t, lister, 32, 32, 32, smallCommand+1).scans.bytes)
}

// Each command uses memos before and after its own writes.
func TestMemosChangeNothingButTheTime(t *testing.T) {
	computed, used := 0, 0
	remembering := machineFunc(func(tx Txn, body []byte) (read []byte, err error) {
		recall := func(seed byte) {
			bucket := keys.Bucket(seed % 2)
			compute := func() any {
				value, _, _ := tx.Get(bucket.Key("a"))
				some, _ := tx.HasPrefix(bucket.Key(strings.Repeat("b", 63)))
				found := fmt.Sprint(string(value), some)
				_ = tx.Scan(bucket.Key("aa"), func(key, value []byte) { found += string(key) + string(value) })
				return found
			}
			got := tx.Memo(fmt.Sprint(bucket), func() any { computed++; return compute() })
			require.Equal(t, compute(), got)
			read, used = fmt.Append(read, got), used+1
		}
		recall(body[2])
		_, err = lister(tx, body)
		recall(body[3])
		return read, err
	})
	compareWithForgetful(t, remembering, 32, 32, 32, smallCommand+1)
	require.Less(t, computed, used*3/4)
}

// compareWithForgetful applies commands of some sizes to two states, and returns the one that keeps what it has read.
func compareWithForgetful(t *testing.T, machine machineFunc, sizes ...int) *State {
	forgetful, knowing, seeds := newFixture(t), newFixture(t), rand.NewChaCha8([32]byte{})
	draw := func() *wire.Command {
		command := &wire.Command{Body: make([]byte, 32)}
		_, _ = seeds.Read(command.Body)
		command.Body = append(command.Body, make([]byte, sizes[int(command.Body[1])%len(sizes)]-32)...)
		return command
	}
	known := 0
	apply := func(command *wire.Command) {
		forgetful.common.keys, forgetful.scans, forgetful.memos = nil, recentScans{}, sharedMemos{}
		want := forgetful.apply(machine, &wire.LogEntry{Protocol: wire.Protocol}, command)
		got := knowing.apply(machine, &wire.LogEntry{Protocol: wire.Protocol}, command)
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
			return machine(tx, body)
		})
		require.NoError(t, knowing.Rehearse(overtaken, encoded))
		apply(command)
	}
	require.Equal(t, forgetful.dump(), knowing.dump())
	require.Greater(t, known, 2000, "keys were known")
	return knowing.State
}
