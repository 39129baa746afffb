//go:build planted

package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/planted"
)

// The child builds picket with the bug, and its test must fail for that reason.
func TestPlantedEarlyTestimonyIsCaught(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestASpareDoesNotTestifyForAGatewayBeforeItHasSeenTheStores$")
	child.Env = append(os.Environ(), "PICKET_PLANT="+string(planted.EarlyTestimony), "GOFLAGS="+os.Getenv("GOFLAGS")+" -tags=planted")
	output, err := child.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "the hearing did not wait")
}
