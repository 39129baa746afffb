package pages

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockingLeavesASixthOfTheMemory(t *testing.T) {
	require.True(t, hasSpare(600, 101, 499))
	require.False(t, hasSpare(600, 100, 50), "other processes have the host's memory")
	require.False(t, hasSpare(600, 9000, 500), "the host has plenty, but the process is near its limit")
	require.False(t, hasSpare(0, 9000, 0), "the limit is not known")
}
