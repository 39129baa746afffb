package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStuckDebtHoldsUpNoOtherAndIsReported(t *testing.T) {
	var debts debtSchedule
	now := time.Unix(1, 0)
	require.Empty(t, debts.update([]string{"stuck"}, now))
	require.Equal(t, []string{"stuck"}, debts.take(now))

	now = now.Add(2 * markOverdue)
	require.Contains(t, *overdueFault(debts.update([]string{"stuck", "new"}, now)), "stuck")
	require.Equal(t, []string{"new"}, debts.take(now))

	debts.finish([]string{"stuck"}, now)
	require.Nil(t, debts.take(now))
	require.Equal(t, []string{"stuck"}, debts.take(now.Add(longestMarkPause)))
	require.Nil(t, overdueFault(debts.update(nil, now)))
}
