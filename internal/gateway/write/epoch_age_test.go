package write

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/keys"
)

func TestAnEpochGoesOnAgeingAcrossRestarts(t *testing.T) {
	for epoch := range uint64(2) {
		dir := t.TempDir()
		first := loadEpochAge(dir)
		require.Less(t, first.of(keys.EpochValue(epoch)), time.Hour)
		require.NoError(t, os.Chtimes(first.path, time.Time{}, time.Now().Add(-time.Hour)))

		restarted := loadEpochAge(dir)
		require.GreaterOrEqual(t, restarted.of(keys.EpochValue(epoch)), time.Hour)
		require.Less(t, restarted.of(keys.EpochValue(epoch+1)), time.Hour)
	}
}
