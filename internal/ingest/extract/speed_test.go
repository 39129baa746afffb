package extract

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func longTable(t testing.TB, rows int) []byte {
	return wordFileOf(t, "<w:tbl>"+strings.Repeat("<w:tr><w:tc>"+para("Paid")+"</w:tc></w:tr>", rows)+"</w:tbl>")
}

func BenchmarkALongTableWithoutProperties(b *testing.B) {
	file := longTable(b, 20_000)
	for b.Loop() {
		_, err := Word(file)
		require.NoError(b, err)
	}
}

// The test runs itself with coverage on, which counts each block of this package's code that is entered.
func TestTheWorkForARowDoesNotGrowWithItsTable(t *testing.T) {
	const variable = "PICKET_TEST_ROWS"
	if rows, err := strconv.Atoi(os.Getenv(variable)); err == nil {
		_, err := Word(longTable(t, rows))
		require.NoError(t, err)
		return
	}
	binary := filepath.Join(t.TempDir(), "counting")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-covermode=count", "-o", binary).CombinedOutput()
	require.NoError(t, err, "%s", output)
	workForARow := func(rows int) (blocks int) {
		profile := filepath.Join(t.TempDir(), "counts")
		cmd := exec.CommandContext(t.Context(), binary, "-test.run", t.Name(), "-test.coverprofile", profile)
		cmd.Env = append(os.Environ(), variable+"="+strconv.Itoa(rows))
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s", output)
		counts, err := os.ReadFile(profile)
		require.NoError(t, err)
		for line := range strings.Lines(strings.TrimPrefix(string(counts), "mode: count\n")) {
			count, err := strconv.Atoi(strings.Fields(line)[2])
			require.NoError(t, err)
			blocks += count
		}
		return blocks / rows
	}
	require.InEpsilon(t, workForARow(500), workForARow(2000), 0.1)
}
