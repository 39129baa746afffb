package mirror

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySavesInQuickSuccessionAreOften(t *testing.T) {
	var r resaves
	now := time.Unix(1, 0)
	for i := range oftenSaves {
		require.False(t, r.isOften(1))
		now = now.Add(resaveGap / 2)
		r.note(1, now)
		r.note(uint64(100+i), now) // others of its partition
	}
	require.True(t, r.isOften(1))
	r.note(1, now.Add(resaveGap))
	require.False(t, r.isOften(1))
}
