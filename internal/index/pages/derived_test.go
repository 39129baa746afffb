package pages

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A machine has some memory free, and so much in each kind of derived data.
type machine struct {
	Budget
	free int
	held [Bounds + 1]int
}

func newMachine(free, copies, tables, bounds int) *machine {
	m := &machine{free: free, held: [...]int{Copies: copies, CellTables: tables, Bounds: bounds}}
	for _, worth := range []Worth{Bounds, Copies, CellTables} {
		m.Register(Holder{Worth: worth, Held: func() int { return m.held[worth] }, GiveBack: func(bytes int) int {
			freed := min(bytes, m.held[worth])
			m.held[worth], m.free = m.held[worth]-freed, m.free+freed
			return freed
		}})
	}
	return m
}

func (m *machine) spare() int { return m.free }

func TestWhatIsWorthLeastGoesFirst(t *testing.T) {
	m := newMachine(-150, 100, 100, 100)
	require.Zero(t, m.Relieve(m.spare))
	require.Equal(t, [...]int{0, 0, 50, 100}, m.held)
	m.free = -170
	require.Equal(t, 20, m.Relieve(m.spare), "what is short even so")
	require.Equal(t, [...]int{0, 0, 0, 0}, m.held)
}

func TestOnlyDataOfLessWorthMakesWayAndNeverInVain(t *testing.T) {
	m := newMachine(Margin+10, 100, 100, 100)
	require.False(t, m.MakeRoom(m.spare, CellTables, 111))
	require.False(t, m.MakeRoom(m.spare, Copies, 11))
	require.Equal(t, [...]int{0, 100, 100, 100}, m.held)
	require.True(t, m.MakeRoom(m.spare, Bounds, 130))
	require.Equal(t, [...]int{0, 0, 80, 100}, m.held)
}

func TestThereIsPressureOnlyOnceAllDerivedDataHasGone(t *testing.T) {
	half := reserve(int(MachineMemory())) / 2
	m := newMachine(-half, half, 0, 0)
	m.Relieve(m.spare)
	require.Zero(t, m.Pressure())
	m.free = -half
	m.Relieve(m.spare)
	require.InDelta(t, 0.5, m.Pressure(), 0.01)
	m.free = 0
	m.Relieve(m.spare)
	require.Zero(t, m.Pressure())
}

func TestTheHeapIsNeverLimitedToLittleMoreThanIsLive(t *testing.T) {
	require.Equal(t, 900<<20, heapLimit(1000<<20, 400<<20, -100<<20))
	require.Equal(t, 1000<<20+leastSlack, heapLimit(1000<<20, 800<<20, -100<<20))
}
