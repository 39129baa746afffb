package chaos

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/space"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/check"
	"larkmoor.example/picket/internal/lab/chaos/history"
)

func build(t *testing.T, tags string) string {
	t.Setenv(space.RoomyVariable, os.TempDir())
	binary := filepath.Join(t.TempDir(), "picket")
	output, err := exec.Command("go", "build", "-tags", tags, "-o", binary, "larkmoor.example/picket/cmd/picket").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

// small is a run that two cores can carry.
// If the test fails, the run's record and logs are kept, and its story is told after the failure.
func small(t *testing.T, binary string) Options {
	dir, err := os.MkdirTemp("", "picket-chaos-")
	require.NoError(t, err)
	story, err := os.Create(filepath.Join(t.TempDir(), "story"))
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, story.Close())
		if t.Failed() {
			told, _ := os.ReadFile(story.Name())
			t.Logf("the record and the logs are in %s\n%s", dir, told)
		} else {
			require.NoError(t, os.RemoveAll(dir))
		}
	})
	return Options{
		Dir: dir, Record: filepath.Join(dir, "record"), Binary: binary, Out: story,
		Shape: cluster.Options{Shards: 2, Gateways: 2},
		Seed:  1, Gap: 5 * time.Second, Duration: 30 * time.Second, Documents: 300, Queries: 60, Writes: 40,
	}
}

func TestAShortRunKeepsEveryPromise(t *testing.T) {
	o := small(t, build(t, ""))
	o.Shape.Copies = 1
	report, err := Run(t.Context(), o)
	require.NoError(t, err)
	fmt.Fprintln(o.Out, report)
	require.NoError(t, report.Err())
	for _, rule := range []check.Rule{check.Fresh, check.Allowed, check.Full, check.KeyEnds, check.KeyScope, check.InTrail, check.Explains} {
		tested, _ := report.Count(rule)
		require.Greater(t, tested, int64(30), "too little was seen of %q", rule)
	}

	record, err := os.ReadFile(o.Record)
	require.NoError(t, err)
	again, err := check.Record(bytes.NewReader(record), io.Discard)
	require.NoError(t, err)
	require.Equal(t, report.String(), again.String())
	require.NoError(t, history.Dump(io.Discard, bytes.NewReader(record)))

	half, err := check.Record(bytes.NewReader(record[:len(record)/2]), io.Discard)
	require.NoError(t, err)
	require.EqualError(t, half.Err(), "the record stops before the end of its run")
}

func TestBadOptionsStartNothing(t *testing.T) {
	for message, spoil := range map[string]func(*Options){
		`not "kil"`:   func(o *Options) { o.Faults = []string{"kil"} },
		`not "none"`:  func(o *Options) { o.Faults = []string{"kill", NoFaults} },
		"--duration":  func(o *Options) { o.Duration = 0 },
		"--documents": func(o *Options) { o.Documents = 1 },
		"--queries":   func(o *Options) { o.Queries = 0 },
		"--replicas":  func(o *Options) { o.Shape.Replicas = 1 },
		"no cluster":  func(o *Options) { o.Faults = []string{NoFaults} },
	} {
		o := small(t, "")
		spoil(&o)
		_, err := Run(t.Context(), o)
		require.ErrorContains(t, err, message)
		left, err := os.ReadDir(o.Dir)
		require.NoError(t, err)
		require.Empty(t, left)
	}
}
