package aside

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPanicReachesWhoeverWaits(t *testing.T) {
	done := false
	Do(func() { done = true })()
	require.True(t, done)
	require.Panics(t, Do(func() { panic("broken") }))
}
