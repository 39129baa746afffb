package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestANodeThatAlmostFitsSaysSo(t *testing.T) {
	const cacheable = 300 << 20
	require.Empty(t, pagingWarnings(0, cacheable, 5000), "those faults are a merge's, or a load's")
	require.Empty(t, pagingWarnings(100<<20, cacheable, 1), "the page cache has it")
	require.Contains(t, pagingWarnings(100<<20, cacheable, 1500)[0], "100 MiB of what searches read, and waits for the disk 1500 times")
	require.Len(t, pagingWarnings(700<<20, cacheable, 0), 1, "before anybody searches")
}
