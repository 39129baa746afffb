package display

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoSeparatorLeavesAFormulaAtTheStartOfACell(t *testing.T) {
	random, separators := rand.New(rand.NewPCG(1, 1)), regexp.MustCompile(`[;\t\r\n]`)
	for range 2000 {
		var text, out strings.Builder
		for range 6 {
			text.WriteByte(";\t\n \"=a"[random.IntN(7)])
		}
		require.NoError(t, NewTable(&out, true, text.String()).Flush())
		for _, cell := range separators.Split(out.String(), -1) {
			require.False(t, strings.HasPrefix(strings.TrimLeft(cell, ` "`), "="), "%q", out.String())
		}
	}
}
