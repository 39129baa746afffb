package durable

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZeroClearsItsRangeAndNothingElse(t *testing.T) {
	rng, path := rand.New(rand.NewPCG(1, 0)), filepath.Join(t.TempDir(), "file")
	for range 30 {
		want := make([]byte, 1+rng.IntN(3*zeroBytes))
		for range rng.IntN(2000) {
			want[rng.IntN(len(want))] = 1
		}
		start := rng.IntN(len(want))
		end := start + 1 + rng.IntN(len(want)-start)
		want[max(start-1, 0)], want[start], want[end-1], want[min(end, len(want)-1)] = 1, 1, 1, 1
		require.NoError(t, os.WriteFile(path, want, 0o600))
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		require.NoError(t, err)
		require.NoError(t, Zero(file, int64(start), int64(end)))
		require.NoError(t, file.Close())

		clear(want[start:end])
		got, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
}
