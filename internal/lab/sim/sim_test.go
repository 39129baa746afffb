package sim

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func setting(t testing.TB, name string, fallback uint64) uint64 {
	text, ok := os.LookupEnv(name)
	if !ok {
		return fallback
	}
	value, err := strconv.ParseUint(text, 10, 64)
	require.NoError(t, err, name)
	return value
}

// runSeeds runs seeds on all cores, until they are done or each returns false.
func runSeeds(first, count uint64, each func(seed uint64, result Result) (more bool)) {
	var next atomic.Uint64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				result := Run(first+i, nil)
				mu.Lock()
				if !each(first+i, result) {
					next.Store(count)
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
}

// TestSeeds runs PICKET_SIM_SEEDS seeds, from PICKET_SIM_FIRST on.
func TestSeeds(t *testing.T) {
	var total Counts
	var seeds, failures int
	runSeeds(setting(t, "PICKET_SIM_FIRST", 1), setting(t, "PICKET_SIM_SEEDS", 100), func(seed uint64, result Result) bool {
		total.Add(result.Counts)
		if seeds++; result.Violation != nil {
			failures++
			t.Errorf("PICKET_SIM_SEED=%d go test ./internal/lab/sim -v -run TestReplay\n%v", seed, result.Violation)
		}
		return failures < 5
	})
	t.Logf("%d seeds: %+v", seeds, total)
	// A system that refuses everything breaks no promise.
	require.Greater(t, total.Answered, 20*seeds)
	require.Greater(t, total.Acknowledged, 20*seeds)
	require.Positive(t, total.Rehearsals)
	require.Positive(t, total.Resumed, "no gateway used a saved mirror")
	require.Positive(t, total.Repairs)
	require.Positive(t, total.Raises)
	require.Positive(t, total.Floods)
	require.Positive(t, total.HistoryRefusals, "no replica served before it had all of the history")
}

// TestReplay tells the story of PICKET_SIM_SEED.
func TestReplay(t *testing.T) {
	seed := setting(t, "PICKET_SIM_SEED", 0)
	if seed == 0 {
		t.Skip("set PICKET_SIM_SEED to replay a seed")
	}
	require.NoError(t, Run(seed, t.Output()).Violation)
}

func TestASeedAlwaysRunsTheSame(t *testing.T) {
	var first sync.Map
	count := setting(t, "PICKET_SIM_REPLAYS", 10)
	runSeeds(1, count, func(seed uint64, result Result) bool { first.Store(seed, result); return true })
	runSeeds(1, count, func(seed uint64, result Result) bool {
		if before, _ := first.Load(seed); before != result {
			t.Errorf("seed %d gave %+v, and then %+v", seed, before, result)
		}
		return true
	})
}
