//go:build planted

package controller

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/planted"
)

// TestPlantedRepairsAreCaught runs itself again for each bug, since a process has only one.
func TestPlantedRepairsAreCaught(t *testing.T) {
	findings := map[planted.Bug]string{
		planted.RepairsMinority:   "has lost a write",
		planted.RepairsTogether:   "second empty disk",
		planted.ForgetsWitness:    "during a hearing",
		planted.ForgetsTrail:      "the trail of",
		planted.SealsOnIndexHost:  "has the secret",
		planted.UncheckedDecision: "is undone",
	}
	if bug := os.Getenv("PICKET_PLANT"); bug != "" {
		_, err := runHistories(t)
		require.ErrorContains(t, err, findings[planted.Bug(bug)])
		t.Log(err)
		return
	}
	for bug := range findings {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), "PICKET_PLANT="+string(bug))
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s was not caught:\n%s", bug, output)
		t.Logf("%s: %s", bug, output)
	}
}
