//go:build planted

package chaos

import (
	"bytes"
	"context"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/planted"
	"larkmoor.example/picket/internal/lab/chaos/check"
	"larkmoor.example/picket/internal/lab/chaos/faults"
)

// tripwire ends a run when the checker reports one of its rules broken.
type tripwire struct {
	rules []check.Rule
	trip  context.CancelFunc
}

func (w tripwire) Write(line []byte) (int, error) {
	if slices.ContainsFunc(w.rules, func(rule check.Rule) bool { return bytes.Contains(line, []byte(rule.String())) }) {
		w.trip()
	}
	return len(line), nil
}

// An acknowledgment before the sync is out of reach: a killed process loses
// nothing that the kernel holds. The simulation drops unsynced writes.
func TestChaosCatchesPlantedBugs(t *testing.T) {
	binary := build(t, "planted")
	for _, c := range []struct {
		bug    planted.Bug
		fault  string
		breaks []check.Rule // any of them
	}{
		{planted.ReusedFence, "slow-store", []check.Rule{check.Fresh}},
		{planted.SkippedRecheck, "cut-index", []check.Rule{check.Allowed}},
		{planted.NoStamps, "slow-store", []check.Rule{check.Agree}},
		{planted.LowerExpiry, "small-skew", []check.Rule{check.SnapshotTime, check.Unexpired}},
		{planted.NoStartupRule, "forgotten-write", []check.Rule{check.Fresh, check.Rising}},
		{planted.NoWitnesses, faults.GoBack, []check.Rule{check.RefusesLoss}},
	} {
		t.Run(string(c.bug), func(t *testing.T) {
			t.Setenv("PICKET_PLANT", string(c.bug))
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			o := small(t, binary)
			o.Faults, o.Duration, o.Out = []string{c.fault}, 3*time.Minute, io.MultiWriter(o.Out, tripwire{c.breaks, cancel})
			if c.fault == faults.GoBack {
				o.Duration = 5 * time.Second // it follows the load
			}
			report, err := Run(ctx, o)
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(c.breaks, func(rule check.Rule) bool {
				_, failed := report.Count(rule)
				return failed > 0
			}), "not caught:\n%v\n%v", report, report.Err())
		})
	}
}

func TestOnlyThePlantedBuildReadsTheSwitch(t *testing.T) {
	for tags, want := range map[string]bool{"": false, "planted": true} {
		program, err := os.ReadFile(build(t, tags))
		require.NoError(t, err)
		require.Equal(t, want, bytes.Contains(program, []byte("PICKET_PLANT")), "tags %q", tags)
		for _, bug := range planted.All {
			require.Equal(t, want, bytes.Contains(program, []byte(bug)), "%s with tags %q", bug, tags)
		}
	}
}
