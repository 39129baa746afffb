package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/wire"
)

const trueTime, hour = int64(1e15), int64(3600e6)

// hear returns Clocks that have heard replicas which are off by so much. The others are silent.
func hear(replicas int, floor int64, offsets ...int64) *Clocks {
	c := NewClocks(replicas)
	for i, offset := range offsets {
		c.Hear(i, &wire.PollResponse{Clock: trueTime + offset, TimeFloor: floor}, 0, 0)
	}
	return c
}

func TestNoMinorityOfClocksMovesTheTimeWhateverTheCallersSays(t *testing.T) {
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		replicas := 1 + 2*r.IntN(3)
		wrong := func() int64 { return []int64{-hour, 0, hour}[r.IntN(3)] }
		offsets := make([]int64, replicas/2+1+r.IntN(replicas/2+1))
		for _, i := range r.Perm(len(offsets))[:replicas/2] {
			offsets[i] = wrong()
		}
		own := trueTime + wrong()
		require.Equal(t, trueTime, hear(replicas, trueTime-60e6, offsets...).Past(own, 0), "seed %d", seed)
		require.LessOrEqual(t, hear(replicas, 0, offsets...).Past(own, 0), trueTime, "seed %d, with no floor to tell a slow clock by", seed)
	}
}

func TestAHostWithEveryReplicaCannotMakeTheTimeLate(t *testing.T) {
	require.Equal(t, trueTime, hear(1, trueTime-60e6, hour).Past(trueTime, 0))
	require.Equal(t, trueTime, hear(3, trueTime-60e6, hour, hour, hour).Past(trueTime, 0))
	require.Equal(t, trueTime, hear(3, trueTime+hour, 0, 0, 0).Past(trueTime, 0), "nor can a floor that is yet to be reset")
}

// Every clock was ahead, and raised the floor. All but one have been set right, and the floor is yet to be reset.
func TestOneClockThatAgreesWithAWrongFloorCannotMakeTheTimeLate(t *testing.T) {
	c := hear(3, trueTime+hour, 0, 0, hour)
	require.Equal(t, trueTime, c.Past(trueTime, 0))
	require.Equal(t, trueTime, c.Date(trueTime, 0))
}

func TestThreeReplicasOutvoteASlowSenderOfAWriteAndOneDoesNot(t *testing.T) {
	require.Equal(t, trueTime, hear(3, 0, 0, 0).Date(trueTime-hour, 0))
	require.Equal(t, trueTime, hear(1, 0, hour).Date(trueTime, 0))
}

func TestAMinorityTellsNoTime(t *testing.T) { require.Zero(t, hear(3, 0, 0).Past(trueTime, 0)) }

func TestASlowReplyDoesNotSetTheTimeBack(t *testing.T) {
	c := hear(1, 0, 0)
	c.Hear(0, &wire.PollResponse{Clock: trueTime + 1e6}, time.Second, 9*time.Second)
	require.Equal(t, trueTime+9e6, c.Past(trueTime+hour, 9*time.Second))
}

func TestAWriteHasNoDateWhileOnlyAnUnheardReplicaCanTellWhichClockIsWrong(t *testing.T) {
	require.Zero(t, hear(3, 0, -hour, 0).Date(trueTime, 0))
	require.Zero(t, hear(3, 0, 0, hour).Date(trueTime+hour, 0), "a fast host with a replica and the sender looks the same")
	require.Zero(t, hear(5, 0, -hour, 0, 0).Date(trueTime, 0))
	for name, c := range map[string]*Clocks{
		"the last replica is heard":  hear(3, 0, -hour, 0, 0),
		"a majority agrees":          hear(5, 0, -hour, 0, 0, 0),
		"the floor tells":            hear(3, trueTime-60e6, -hour, 0),
		"the sender has the earlier": hear(3, 0, 0, hour),
	} {
		require.Equal(t, trueTime, c.Date(trueTime, 0), name)
	}
	require.Equal(t, trueTime, hear(3, 0, 0, 0).Date(trueTime+hour, 0), "the replicas agree")
	require.Equal(t, trueTime-500e3, hear(3, 0, -500e3, 0).Date(trueTime, 0), "revocations go on for as long as searches do")
}
