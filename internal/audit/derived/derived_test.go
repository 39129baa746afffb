package derived

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestAnIdleIndexKeepsLittleMemory(t *testing.T) {
	db, err := Open(t.TempDir(), &Health{}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer db.Close()
	for i := range 64 << 10 {
		require.NoError(t, db.Set(fmt.Append(nil, i), make([]byte, 1<<10), pebble.NoSync))
	}
	require.NoError(t, db.Flush())
	require.Eventually(t, func() bool {
		tables := db.Metrics().MemTable
		return tables.Size+tables.ZombieSize <= 8<<20
	}, 30*time.Second, time.Millisecond)
}
