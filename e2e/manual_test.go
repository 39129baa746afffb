package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// A newcomer pastes the tutorial into a shell, and goes on through the pages that follow it. Each command succeeds,
// unless the page says that it is refused, and prints what the page shows.
func TestTheManualsCommandsWorkAsTyped(t *testing.T) {
	t.Parallel()
	var steps []manualStep
	for _, page := range []string{"tutorial", "permissions", "documents", "search", "credentials", "audit", "recovery"} {
		steps = append(steps, stepsOfPage(t, page)...)
	}

	binary := rig.Binary(t)
	rig.Reserve(t)
	port, err := cluster.FreeBasePort(cluster.Options{}.Ports())
	require.NoError(t, err)
	t.Cleanup(func() { cluster.ReleasePorts(port) })
	// The usual ports may be taken.
	bin := t.TempDir()
	wrapper := fmt.Sprintf("#!/bin/sh\ncase $1 in up) set -- \"$@\" --base-port %d;; esac\nexec '%s' \"$@\"\n", port, binary)
	require.NoError(t, os.WriteFile(filepath.Join(bin, "picket"), []byte(wrapper), 0o700))

	const mark = "== next step"
	refused := regexp.MustCompile(`(?m)^(.*\S) +# refused$`)
	script := fmt.Sprintf("PATH='%s':$PATH\ntrap 'kill $cluster 2>/dev/null || true; wait' EXIT\n", bin)
	for _, step := range steps {
		commands := strings.ReplaceAll(step.commands, "127.0.0.1:7400", fmt.Sprintf("127.0.0.1:%d", port))
		script += "echo " + mark + "\n" + refused.ReplaceAllString(commands, "if $1; then echo not refused; exit 1; fi")
	}
	shell := exec.CommandContext(within(t, 4*rig.Patience), "sh", "-ec", script)
	shell.Dir, shell.WaitDelay = t.TempDir(), rig.Patience
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)

	outputs := strings.Split(string(output), mark)[1:]
	require.Len(t, outputs, len(steps))
	for i, step := range steps {
		for line := range strings.Lines(step.shown) {
			words := regexp.QuoteMeta(strings.Join(strings.Fields(line), " "))
			pattern := strings.NewReplacer("…", ".*", " ", " +").Replace(words)
			assert.Regexp(t, pattern, outputs[i], "docs/%s.md:\n%s", step.page, step.commands)
		}
	}
}

// A manualStep is a block of commands, and the lines of its output that the page shows.
type manualStep struct{ page, commands, shown string }

func stepsOfPage(t *testing.T, page string) []manualStep {
	text, err := os.ReadFile("../docs/" + page + ".md")
	require.NoError(t, err)
	var steps []manualStep
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```\n(?:\n```text\n(.*?)```)?").FindAllStringSubmatch(string(text), -1) {
		steps = append(steps, manualStep{page, block[1], block[2]})
	}
	require.NotEmpty(t, steps, page)
	return steps
}
