//go:build kubernetes

package kubernetes

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/lab/rig"
)

// binaryVariable has the path of picket, once a test is in its own namespaces.
const binaryVariable = "PICKET_TEST_UNSHARED"

func TestMain(m *testing.M) { rig.Main(m) }

// unshared runs the test again in namespaces of its own, and there calls its body. So the test reaches no other
// machine, and leaves no mount or process.
func unshared(t *testing.T, body func()) {
	if os.Getenv(binaryVariable) != "" {
		body()
		return
	}
	t.Parallel()
	cmd := exec.Command("unshare", slices.Concat([]string{"--net", "--mount-proc", "--pid", "--kill-child"},
		os.Args, []string{"-test.count=1", "-test.run=^" + t.Name() + "$"})...)
	cmd.Env = append(os.Environ(), binaryVariable+"="+rig.Binary(t))
	output, err := cmd.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}

// try runs a program, and returns its standard output.
func try(input, program string, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaints
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%s %q: %w\n%s%s", program, args, err, output, &complaints)
	}
	return string(output), err
}

func run(t *testing.T, input, program string, args ...string) string {
	t.Helper()
	output, err := try(input, program, args...)
	require.NoError(t, err)
	return output
}

func shell(script string, args ...string) error {
	_, err := try("", "sh", append([]string{"-ec", script, "sh"}, args...)...)
	return err
}

// showIfFailed prints the end of a log after a failure.
func showIfFailed(t *testing.T, log string) {
	t.Cleanup(func() {
		if text, _ := os.ReadFile(log); t.Failed() {
			t.Logf("%s:\n%s", log, text[max(0, len(text)-1500):])
		}
	})
}
