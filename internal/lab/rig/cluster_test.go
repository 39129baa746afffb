package rig

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATestTakesRoomOnce(t *testing.T) {
	Reserve(t)
	Reserve(t)
	require.Len(t, slots, 1)
	t.Run("and so does its subtest", func(t *testing.T) {
		Reserve(t)
		require.Len(t, slots, 1)
	})
}
