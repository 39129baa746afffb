package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/rig"
)

// A newcomer pastes the README's first search into a shell, in a checkout.
func TestTheReadmesFirstSearchWorksAsTyped(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile("../README.md")
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)## A first search.*?```sh\n(.*?)```").FindSubmatch(readme)
	require.NotNil(t, block)

	checkout := t.TempDir()
	for _, folder := range []string{"docs", "examples"} {
		require.NoError(t, os.CopyFS(filepath.Join(checkout, folder), os.DirFS(filepath.Join("..", folder))))
	}
	binary := rig.Binary(t)
	rig.Reserve(t)
	port, err := cluster.FreeBasePort(cluster.Options{}.Ports())
	require.NoError(t, err)
	t.Cleanup(func() { cluster.ReleasePorts(port) })
	// The usual ports may be taken, and each search's output needs a mark.
	const mark = "== search\n"
	wrapper := fmt.Sprintf("#!/bin/sh\ncase $1 in up) set -- \"$@\" --base-port %d;; search) printf '%s';; esac\nexec '%s' \"$@\"\n", port, mark, binary)
	require.NoError(t, os.Mkdir(filepath.Join(checkout, "bin"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(checkout, "bin", "picket"), []byte(wrapper), 0o700))

	shell := exec.CommandContext(within(t, 2*rig.Patience), "sh", "-ec", "trap 'kill $! 2>/dev/null || true; wait' EXIT\n"+string(block[1]))
	shell.Dir, shell.WaitDelay = checkout, rig.Patience
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	searches := strings.Split(string(output), mark)[1:]
	require.Len(t, searches, 3)
	require.Contains(t, searches[0], "docs/audit.md")
	require.NotContains(t, searches[1], "docs/")
	require.Contains(t, searches[2], "docs/audit.md")
}
