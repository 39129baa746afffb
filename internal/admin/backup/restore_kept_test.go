package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/keys"
)

func TestCopiesThatAwaitedASweepDoNotStopARestore(t *testing.T) {
	taken := time.Date(2027, 1, 7, 12, 0, 0, 0, time.UTC)
	since := map[string]uint64{"released": keys.Minute(taken), "old": keys.Minute(taken.Add(-time.Hour))}
	early, doubtful := droppedSooner(since, taken, 0)
	require.Equal(t, []string{"old"}, early)
	require.Equal(t, []string{`"released"`}, doubtful)
	early, doubtful = droppedSooner(since, taken, 2*time.Hour)
	require.Empty(t, early)
	require.Empty(t, doubtful)
}
