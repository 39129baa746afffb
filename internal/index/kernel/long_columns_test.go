package kernel

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeepAgreeingCountsAsALoopOverRowsDoes(t *testing.T) {
	const stride = 5
	rng, list := rand.New(rand.NewPCG(1, 2)), []uint32{0, 1, 4}
	lines := make([]Line, (MostColumns+ClassBits+1)*stride)
	for i := range len(lines) * LineWords {
		lines[i/LineWords][i%LineWords] = rng.Uint64()
	}
	defer Use(Name()) //nolint:errcheck // it is in use
	for _, columns := range []int{ColumnStep, 16, 56, 128, MostColumns} {
		for _, least := range []int{0, columns/2 + 2, columns} {
			tally := &Tally{Least: uint16(least)}
			for _, column := range rng.Perm(MostColumns)[:columns] {
				tally.Columns = append(tally.Columns, Column{column * stride, -rng.Uint64N(2)})
			}
			for digit := range tally.ClassStarts {
				tally.ClassStarts[digit] = (MostColumns + digit) * stride
			}
			for class := range tally.HeadStarts {
				tally.HeadStarts[class] = uint16(least * class / (Classes - 1))
			}
			masks := lines[len(lines)-len(list):]
			want := slices.Clone(masks)
			for i := range len(list) * LineRows {
				line, row := int(list[i/LineRows]), i%LineRows
				bit := func(c Column) int { return int((lines[c.Start+line][row/64] ^ c.Flip) >> (row % 64) & 1) }
				class, count := 0, 0
				for digit, start := range tally.ClassStarts {
					class |= bit(Column{Start: start}) << digit
				}
				for _, c := range tally.Columns {
					count += bit(c)
				}
				if count+int(tally.HeadStarts[class]) < least {
					want[i/LineRows][row/64] &^= 1 << (row % 64)
				}
			}
			for _, name := range Available() {
				require.NoError(t, Use(name))
				got := slices.Clone(masks)
				KeepAgreeing(lines, list, tally, got)
				require.Equal(t, want, got, "%s, %d of %d columns", name, least, columns)
			}
		}
	}
}
