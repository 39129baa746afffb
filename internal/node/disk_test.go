package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
)

func TestADiskIsWarnedOfWellBeforeItIsFull(t *testing.T) {
	require.Empty(t, spaceWarnings(cluster.Gateway, vfs.DiskUsage{}), "it can't tell")
	require.Empty(t, spaceWarnings(cluster.Gateway, vfs.DiskUsage{TotalBytes: 100, UsedBytes: 79, AvailBytes: 21}))
	reserved := vfs.DiskUsage{TotalBytes: 100, UsedBytes: 76, AvailBytes: 19}
	require.Equal(t, []string{"its disk is 80% full"}, spaceWarnings(cluster.Index, reserved))
	require.Contains(t, spaceWarnings(cluster.Gateway, reserved)[0], "audit trail")
}
