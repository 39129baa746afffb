package pages

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLockingLeavesASixthOfTheMemory(t *testing.T) {
	require.Positive(t, spare(600, 101, 499))
	require.Zero(t, spare(600, 100, 50), "other processes have the host's memory")
	require.Zero(t, spare(600, 9000, 500), "the host has plenty, but the process is near its limit")
	require.Zero(t, spare(0, 9000, 0), "the limit is not known")
	require.Equal(t, -30, spare(600, 80, 530), "what must be given back")
}

func TestALargeMachineKeepsATwelfthInReserve(t *testing.T) {
	require.Equal(t, 640<<20, reserve(6<<30))
	require.Equal(t, 2<<30, reserve(24<<30))
}
