package write

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func ownsAll(string) bool { return true }

// byFirstLetter puts the ids that begin alike on one shard.
func byFirstLetter(id string) int { return int(id[0]) }

func oneShard(string) int { return 0 }

func taken(debts *debtSchedule, now time.Time) []string {
	batch, _ := debts.take(now)
	return batch.ids
}

func TestAStuckDebtHoldsUpNoOtherAndIsReported(t *testing.T) {
	var debts debtSchedule
	now := time.Unix(1, 0)
	require.Empty(t, debts.update([]string{"stuck"}, ownsAll, oneShard, now))
	require.Equal(t, []string{"stuck"}, taken(&debts, now))

	now = now.Add(2 * markOverdue)
	require.Contains(t, *overdueFault(debts.update([]string{"stuck", "new"}, ownsAll, oneShard, now)), "stuck")
	require.Equal(t, []string{"new"}, taken(&debts, now))

	debts.finish(debtBatch{ids: []string{"stuck"}}, nil, now)
	require.Nil(t, taken(&debts, now))
	require.Equal(t, []string{"stuck"}, taken(&debts, now.Add(longestMarkPause)))
	require.Nil(t, overdueFault(debts.update(nil, ownsAll, oneShard, now)))
}

func TestAnotherGatewaysDebtIsTakenOnlyOnceItHasWaited(t *testing.T) {
	var debts debtSchedule
	now := time.Unix(1, 0)
	debts.update([]string{"own", "other"}, func(id string) bool { return id == "own" }, oneShard, now)
	require.Equal(t, []string{"own"}, taken(&debts, now))
	require.Nil(t, taken(&debts, now))
	require.Equal(t, []string{"other"}, taken(&debts, now.Add(leaveToOwner)))
}

// A shard is away during a storm of retractions. The other shard's titles come back meanwhile, and its own as soon as it does.
func TestAShardThatIsAwayHoldsUpOnlyItsOwnDebtsAndOnlyUntilItIsBack(t *testing.T) {
	var debts debtSchedule
	var away []string
	for i := range parallelMarkings * markBatch {
		away = append(away, fmt.Sprint("away", i))
	}
	now := time.Unix(1, 0)
	debts.update(away, ownsAll, byFirstLetter, now)
	var waiting []debtBatch
	for batch, ok := debts.take(now); ok; batch, ok = debts.take(now) {
		waiting = append(waiting, batch)
	}
	debts.update(append(away, "sound"), ownsAll, byFirstLetter, now)
	require.Equal(t, []string{"sound"}, taken(&debts, now))

	now = now.Add(time.Minute)
	for _, batch := range waiting {
		debts.finish(batch, nil, now)
	}
	for batch, ok := debts.take(now.Add(time.Second)); ok; batch, ok = debts.take(now.Add(time.Second)) {
		debts.finish(batch, nil, now.Add(time.Second))
	}
	now = now.Add(longestMarkPause)
	tried := 0
	for batch, ok := debts.take(now); ok; batch, ok = debts.take(now) {
		read := map[string]bool{}
		for _, id := range batch.ids {
			read[id] = true
		}
		tried += len(batch.ids)
		debts.finish(batch, read, now)
	}
	require.Equal(t, len(away), tried, "also those that were not due for another second")
}
