package fingerprint

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/schema/markset"
)

func TestIndexesOfMarksAgreeWithTheirLists(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func(n int) (marks []mark) {
		for range n {
			text := strings.Repeat("abc"[random.IntN(3):], 1+random.IntN(15))
			kind := []byte{markset.Anywhere, markset.Figures, markset.WholeChunk}[random.IntN(3)]
			marks = append(marks, markset.NewMark([]byte(text), kind))
		}
		return marks
	}
	for size := range 100 {
		marks, asked := draw(size), draw(50)
		all, inner := newMarkIndex(marks), newOpeningIndex(marks, isInner)
		for _, one := range asked {
			require.Equal(t, slices.Contains(marks, one), all.has(one))
			var sizes, lengths []int
			skippable := false
			for _, m := range marks {
				if isInner(m) && !slices.Contains(sizes, openingSizeOf(m)) {
					sizes = append(sizes, openingSizeOf(m))
				}
				if !isInner(m) || m.Opening() != one.Opening() || openingSizeOf(m) != openingSizeOf(one) {
					continue
				}
				if !slices.Contains(lengths, m.Length()) {
					lengths = append(lengths, m.Length())
				}
				skippable = skippable || m.Length() == one.Length() && m.Kind() != markset.Figures
			}
			require.Equal(t, sizes, inner.sizes)
			require.Equal(t, lengths, inner.lengthsOf(openingSizeOf(one), one.Opening()))
			require.Equal(t, skippable, inner.lookUp(openingSizeOf(one), one.Opening()).skippable[one.Length()])
		}
		rest := slices.DeleteFunc(slices.Clone(asked), all.has)
		require.Equal(t, string(setOf(rest)), string(setOf(asked).Without(setOf(marks))))
	}
}
