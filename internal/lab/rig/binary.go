// Package rig runs real clusters for tests, and breaks them.
//
// A package that uses it needs
//
//	func TestMain(m *testing.M) { rig.Main(m) }
package rig

import (
	"bytes"
	"cmp"
	"context"
	_ "embed" // for lastFields
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/base/space"
	"larkmoor.example/picket/internal/schema/wire"
)

// scratch holds the binary for the length of Main.
var scratch string

// Main runs a package's tests, and then removes the binary that they shared.
func Main(m *testing.M) {
	var err error
	if scratch, err = os.MkdirTemp("", "picket-test-"); err != nil {
		panic(err)
	}
	if err := os.Setenv(space.RoomyVariable, scratch); err != nil {
		panic(err)
	}
	defer os.RemoveAll(scratch) //nolint:errcheck // nobody is left to tell
	m.Run()
}

// Binary returns the path of picket, built once with this process's Go settings.
func Binary(t testing.TB) string {
	t.Helper()
	require.NotEmpty(t, scratch, "TestMain must call rig.Main")
	path, err := build()
	require.NoError(t, err)
	return path
}

var build = sync.OnceValues(func() (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	path := filepath.Join(scratch, "picket")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/picket")
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building picket: %w\n%s", err, output)
	}
	// go test reuses a result unless a file that the test itself opened has
	// changed. Listing the directories makes every source file count.
	return path, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != root && strings.HasPrefix(entry.Name(), ".") {
			return filepath.SkipDir
		}
		return nil
	})
})

const protocolFile, replicaFile = "internal/schema/wire/protocol.go", "internal/store/replica/replica.go"

// NextBinary builds a picket that also speaks the next protocol, as the next release will.
func NextBinary(t testing.TB) string {
	return buildEdited(t, edit{protocolFile, "const Protocol = ", "1 + "})
}

// BinaryBehind builds a picket that lacks the newest protocol. A cluster that it starts needs picket upgrade finalize.
func BinaryBehind(t testing.TB) string {
	return buildEdited(t, edit{protocolFile, "const Protocol = ", "-1 + "})
}

// BinaryOfLowCost builds a picket that allows a ranked search only the work of a count, so that fewer chunks make one too costly.
// Its shards may also lag for an hour, so that no answer turns partial because a slow machine took long to change so many chunks.
func BinaryOfLowCost(t testing.TB) string {
	return buildEdited(t,
		edit{"internal/index/shard/policy.go", "rankingAllowance: ", "1 + 0 * "},
		edit{"internal/fanout/lag.go", "\tMaxLag = ", "time.Hour + "})
}

//go:embed last_fields.txt
var lastFields string

// BinaryOfLastFields is BinaryBehind, but like the last release it refuses a command with a field that has been added since.
func BinaryOfLastFields(t testing.TB) string {
	known := map[string]bool{}
	for line := range strings.Lines(lastFields) {
		words := strings.Fields(line)
		known[words[0]] = true
		for _, number := range words[1:] {
			known[words[0]+" "+number] = true
		}
	}
	const isNew = `lastFields[string(message.FullName())] && !lastFields[fmt.Sprintf("%s %d", message.FullName(), number)] || `
	return buildEdited(t,
		edit{protocolFile, "const Protocol = ", "-1 + "},
		edit{protocolFile, "ByNumber(number)\n\t\tif ", isNew},
		edit{protocolFile, "protoreflect\"\n)\n", fmt.Sprintf("var lastFields = %#v\n", known)})
}

// BinaryAt builds a picket that founds its stores with a protocol older than the last release's, and takes writes under
// it. Its records are thus that protocol's.
func BinaryAt(t testing.TB, protocol int) string {
	return buildEdited(t,
		edit{protocolFile, "const OldestProtocol = ", fmt.Sprintf("%d + ", protocol-wire.OldestProtocol)},
		edit{replicaFile, "cfg.Protocol = ", fmt.Sprintf("%d - wire.Protocol + ", protocol)})
}

// An edit inserts a term after some text, in a file of the source.
type edit struct{ file, after, term string }

// editedBuilds has a function for each list of edits, which builds picket with them once.
var editedBuilds sync.Map

func buildEdited(t testing.TB, edits ...edit) string {
	t.Helper()
	require.NotEmpty(t, scratch, "TestMain must call rig.Main")
	once, _ := editedBuilds.LoadOrStore(fmt.Sprint(edits), sync.OnceValues(func() (string, error) { return buildWith(edits) }))
	path, err := once.(func() (string, error))()
	require.NoError(t, err)
	return path
}

// buildWith gives the compiler other copies of some files, so the product has no switch for this.
// It compiles most of the product again, so it yields the processors to the other tests' clusters.
func buildWith(edits []edit) (string, error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp(scratch, "edited-")
	if err != nil {
		return "", err
	}
	copies := map[string]string{}
	for _, e := range edits {
		original, edited := filepath.Join(root, e.file), filepath.Join(dir, filepath.Base(e.file))
		if err := e.apply(cmp.Or(copies[original], original), edited); err != nil {
			return "", err
		}
		copies[original] = edited
	}
	overlay, path := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "picket")
	replacements, err := json.Marshal(map[string]map[string]string{"Replace": copies})
	if err != nil {
		return "", err
	}
	if err := os.WriteFile(overlay, replacements, 0o600); err != nil {
		return "", err
	}
	cmd := exec.Command("nice", "go", "build", "-buildvcs=false", "-overlay", overlay, "-o", path, "./cmd/picket")
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building picket with edits: %w\n%s", err, output)
	}
	return path, nil
}

func (e edit) apply(from, to string) error {
	source, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	if count := bytes.Count(source, []byte(e.after)); count != 1 {
		return fmt.Errorf("%s has %q %d times", e.file, e.after, count)
	}
	return os.WriteFile(to, bytes.Replace(source, []byte(e.after), []byte(e.after+e.term), 1), 0o600)
}

var moduleRoot = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(output))), err
})

// SampleData returns the path of a file of the sample data, or skips the test.
func SampleData(t testing.TB, name string) string {
	t.Helper()
	root, err := moduleRoot()
	require.NoError(t, err)
	path := filepath.Join(root, "..", "shared", "data", name)
	if _, err := os.Stat(path); err != nil {
		t.Skipf("the sample data is absent: %v", err)
	}
	return path
}

// Run runs picket to its end and returns its standard output. An error includes
// what it wrote to standard error.
func Run(t testing.TB, args ...string) (string, error) {
	t.Helper()
	return RunBinary(t, Binary(t), args...)
}

// RunBinary is Run for another build of picket.
func RunBinary(t testing.TB, binary string, args ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("picket %s: %w\n%s", strings.Join(args, " "), err, &stderr)
	}
	return string(stdout), err
}
