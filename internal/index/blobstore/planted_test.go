//go:build planted

package blobstore

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/planted"
)

// A process has only one planted bug, so each gets a run of its own.
func TestPlantedBugsFailTheTestOfPowerLoss(t *testing.T) {
	for _, bug := range []planted.Bug{
		planted.UnsyncedContent, planted.UnsyncedContentName, planted.UnsyncedSalvage,
		planted.UnsyncedListing, planted.UnsyncedErasure, planted.UnsyncedRemoval,
	} {
		t.Run(string(bug), func(t *testing.T) {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestPowerLoss$")
			child.Env = append(os.Environ(), "PICKET_PLANT="+string(bug))
			output, err := child.CombinedOutput()
			require.Error(t, err)
			require.Contains(t, string(output), "--- FAIL: TestPowerLoss/")
		})
	}
}
