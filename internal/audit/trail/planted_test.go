//go:build planted

package trail

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/planted"
)

// TestPlantedMissingSyncsAreCaught runs itself again for each bug, since a process has only one.
func TestPlantedMissingSyncsAreCaught(t *testing.T) {
	if os.Getenv("PICKET_PLANT") != "" {
		require.ErrorContains(t, loseAfterEachEntry(t), "missing")
		return
	}
	bugs := []planted.Bug{
		planted.UnsyncedTrail,
		planted.UnsyncedTrailCopy,
		planted.UnsyncedTrailName,
		planted.UnsyncedTrailDir,
	}
	for _, bug := range bugs {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "PICKET_PLANT="+string(bug))
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s was not caught:\n%s", bug, output)
	}
}
