package cluster

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHostsFileCanOnlyLengthenWhatIsKept(t *testing.T) {
	record := Retention{Revision: 2, HistoryKeep: time.Hour, KeepSuperseded: time.Minute}
	require.Equal(t, record, record.Lengthened(Retention{Revision: 3, HistoryKeep: time.Second}))
	require.Equal(t, record, record.Lengthened(Retention{Revision: 1, HistoryKeep: 2 * time.Hour}), "that file is old")
	require.Equal(t, Retention{Revision: 2, HistoryKeep: time.Hour, KeepSuperseded: time.Hour},
		record.Lengthened(Retention{Revision: 2, HistoryKeep: time.Second, KeepSuperseded: time.Hour}))
}

// A record that came back otherwise than it was written would be written again for ever.
func TestRetentionIsStoredAsItIsLengthened(t *testing.T) {
	for _, keep := range []time.Duration{time.Nanosecond, 1500 * time.Microsecond, time.Hour, math.MaxInt64} {
		record := Retention{}.Lengthened(Retention{HistoryKeep: keep, KeepSuperseded: keep})
		require.Greater(t, record.HistoryKeep, max(0, keep-time.Millisecond))
		stored, err := ParseRetention(record.Encode())
		require.NoError(t, err)
		require.Equal(t, record, stored)
	}
}
