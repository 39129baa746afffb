//go:build planted

package sim

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/planted"
)

// symptoms says which promise each bug should be seen to break.
var symptoms = map[planted.Bug]string{
	planted.ReusedFence:       "saved: ",
	planted.SkippedRecheck:    "one snapshot: .* is shown",
	planted.NoStamps:          "the stores agree: ",
	planted.AckBeforeSync:     "durability: ",
	planted.NoStartupRule:     "durability: |two leaders",
	planted.LowerExpiry:       "expiry: ",
	planted.AnyLifeCounts:     "saved: ",
	planted.NoWitnesses:       "going back: ",
	planted.UncheckedNote:     "durability: |two leaders|though it has not gone back",
	planted.UnvouchedSeal:     "durability: |two leaders|though it has not gone back",
	planted.UnbrokenSeal:      "going back: ",
	planted.UnconfirmedSeal:   "going back: ",
	planted.NoteSparesHearing: "going back: ",
	planted.UncheckedMirror:   "one snapshot: ",
	planted.SealedUnheard:     "going back: ",
}

// ofRepair has the bugs in membership and in the controller, which have tests of their own.
var ofRepair = []planted.Bug{
	planted.LastCopyWins, planted.ReplacedAdmitted, planted.RepairsMinority, planted.RepairsTogether,
	planted.ForgetsWitness, planted.ForgetsTrail, planted.SealsOnIndexHost, planted.UncheckedDecision, planted.EarlyTestimony,
}

// TestPlantedBugsAreCaught runs itself again for each bug, since a process has only one.
func TestPlantedBugsAreCaught(t *testing.T) {
	if bug := os.Getenv("PICKET_PLANT"); bug != "" {
		hunt(t, symptoms[planted.Bug(bug)])
		return
	}
	for _, bug := range planted.All {
		if strings.HasPrefix(string(bug), "unsynced-") || slices.Contains(ofRepair, bug) { // the tests of its own package catch it
			continue
		}
		t.Run(string(bug), func(t *testing.T) {
			require.Contains(t, symptoms, bug)
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestPlantedBugsAreCaught$", "-test.v")
			child.Env = append(os.Environ(), "PICKET_PLANT="+string(bug))
			output, err := child.CombinedOutput()
			t.Logf("%s", output)
			require.NoError(t, err)
		})
	}
}

func hunt(t *testing.T, symptom string) {
	caught, pattern := false, regexp.MustCompile(symptom)
	for name, trap := range traps {
		if err := trap(); err != nil && pattern.MatchString(err.Error()) {
			t.Logf("%s: %v", name, err)
			return
		}
	}
	runSeeds(1, 1000, func(seed uint64, result Result) bool {
		if !caught && result.Violation != nil && pattern.MatchString(result.Violation.Error()) {
			caught = true
			t.Logf("seed %d: %v", seed, result.Violation)
		}
		return !caught
	})
	require.True(t, caught, "no seed or story showed %q", symptom)
}
