//go:build planted

package cluster

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/planted"
)

// TestPlantedMembershipsAreCaught runs itself again for each bug, since a process has only one.
func TestPlantedMembershipsAreCaught(t *testing.T) {
	switch {
	case planted.On(planted.LastCopyWins):
		require.ErrorContains(t, mergeHistories(t), "undoes a change")
	case planted.On(planted.ReplacedAdmitted):
		require.Contains(t, admittedAs(t)[0], "permissions-0")
	default:
		for _, bug := range []planted.Bug{planted.LastCopyWins, planted.ReplacedAdmitted} {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), "PICKET_PLANT="+string(bug))
			output, err := child.CombinedOutput()
			require.NoError(t, err, "%s was not caught:\n%s", bug, output)
		}
	}
}
