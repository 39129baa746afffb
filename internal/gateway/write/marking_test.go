package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStuckDebtHoldsUpNoOtherAndIsReported(t *testing.T) {
	var debts debtSchedule
	now, all := time.Unix(1, 0), func(string) bool { return true }
	require.Empty(t, debts.update([]string{"stuck"}, all, now))
	require.Equal(t, []string{"stuck"}, debts.take(now))

	now = now.Add(2 * markOverdue)
	require.Contains(t, *overdueFault(debts.update([]string{"stuck", "new"}, all, now)), "stuck")
	require.Equal(t, []string{"new"}, debts.take(now))

	debts.finish([]string{"stuck"}, now)
	require.Nil(t, debts.take(now))
	require.Equal(t, []string{"stuck"}, debts.take(now.Add(longestMarkPause)))
	require.Nil(t, overdueFault(debts.update(nil, all, now)))
}

func TestAnotherGatewaysDebtIsTakenOnlyOnceItHasWaited(t *testing.T) {
	var debts debtSchedule
	now := time.Unix(1, 0)
	debts.update([]string{"own", "other"}, func(id string) bool { return id == "own" }, now)
	require.Equal(t, []string{"own"}, debts.take(now))
	require.Nil(t, debts.take(now))
	require.Equal(t, []string{"other"}, debts.take(now.Add(leaveToOwner)))
}
