package state

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

var setRetention = machineFunc(func(tx Txn, body []byte) ([]byte, error) { return nil, tx.Set(keys.RetentionKey, body) })

// One store is told how long to keep history by its record, while its leaders say anything. Its twin has entries of
// the last protocol, whose leaders all say what the record does.
func TestOnlyTheStoresRecordDropsHistory(t *testing.T) {
	f, twin, random := newFixture(t), newFixture(t), rand.New(rand.NewPCG(7, 8))
	var keep, now time.Duration
	for i := range 2000 {
		pause := time.Duration(random.IntN(20)) * time.Second
		now += pause
		entry := func(protocol uint32, keep time.Duration) *wire.LogEntry {
			return &wire.LogEntry{Protocol: protocol, Time: now.Microseconds(), ElapsedMs: ms(pause), HistoryKeepMs: ms(keep)}
		}
		machine, body, next := setKey, []byte("key"), keep
		if i > 200 && random.IntN(100) == 0 {
			next = []time.Duration{time.Minute, time.Hour}[random.IntN(2)]
			machine = setRetention
			body, _ = (&wire.Retention{HistoryKeepMs: ms(next)}).MarshalVT()
		}
		f.apply(machine, entry(wire.Protocol, time.Second), &wire.Command{Body: body})
		twin.apply(setKey, entry(retentionProtocol-1, keep), &wire.Command{Body: []byte("key")})
		require.Equal(t, twin.header.Position.KeptAfter, f.header.Position.KeptAfter)
		require.Equal(t, twin.header.Position.KeptSince, f.header.Position.KeptSince)
		keep = next
	}
	require.NotZero(t, f.header.Position.KeptAfter)
}

func TestTheTimeFloorOnlyRisesUntilItIsReset(t *testing.T) {
	f := newFixture(t)
	write := func(command *wire.Command) int64 {
		command.Body = []byte("key")
		f.apply(setKey, &wire.LogEntry{Protocol: wire.Protocol, Time: 1 << 60}, command)
		return f.TimeFloor()
	}
	require.Zero(t, write(&wire.Command{}), "the leader's clock is no evidence")
	require.EqualValues(t, 50, write(&wire.Command{PastTime: 50}))
	require.EqualValues(t, 50, write(&wire.Command{PastTime: 40}))
	require.EqualValues(t, 50, emptyFixture(t).fetch(f, 0).TimeFloor(), "a copy of the state has it")
	require.Zero(t, write(&wire.Command{RequestId: "reset", ResetTimeFloor: true}))
	require.EqualValues(t, 40, write(&wire.Command{PastTime: 40}))
	require.EqualValues(t, 40, write(&wire.Command{RequestId: "reset", ResetTimeFloor: true}), "a repeat does nothing")
}
