package kernel

import "math/bits"

// A column has one bit of every row, so each of its Lines serves 512 rows. Numbers are worked on in the same form, with a
// word for each of their binary digits.

const (
	// LineRows is the number of rows in one Line of a column.
	LineRows = 64 * LineWords
	// ColumnStep divides the number of a Tally's columns.
	ColumnStep = 8
	// MostColumns bounds that number.
	MostColumns = 1016
	// ClassBits is the number of columns that give each row its class.
	ClassBits = 4
	// Classes is the number of those.
	Classes = 1 << ClassBits

	// countBits hold a count and its head start, each of which is at most MostColumns.
	countBits = 11
)

// A Column is where a column starts, and the word that turns its bits into agreements: all zeros or all ones.
type Column struct {
	Start int
	Flip  uint64
}

// A Tally counts the columns in which a row agrees, from a head start that goes by the row's class.
type Tally struct {
	Columns []Column
	// ClassStarts are where the columns of the class's binary digits start, from the lowest.
	ClassStarts [ClassBits]int
	HeadStarts  [Classes]uint16
	// Least is the count that a row needs. No head start is greater.
	Least uint16

	counts  []Line //nolint:unused,nolintlint // scratch of the SIMD kernel, which a portable build lacks
	touched uint64 // keeps alive the loads that only fill the cache
}

// digits returns how many binary digits the counts may need.
func (t *Tally) digits() int { return bits.Len(uint(len(t.Columns)) + uint(t.Least)) }

// KeepAgreeing clears the bits of masks[i] whose rows, in line list[i] of the columns, count less than they need.
func KeepAgreeing(lines []Line, list []uint32, t *Tally, masks []Line) {
	for _, start := range t.ClassStarts { // a tight loop lets the cache misses overlap
		for _, at := range list {
			t.touched += lines[start+int(at)][0]
		}
	}
	keepAgreeing(lines, list, t, masks[:len(list)])
}

// addThree adds three binary digits in each of 64 places.
func addThree(a, b, c uint64) (sum, carry uint64) { return a ^ b ^ c, a&b | (a^b)&c }

func keepAgreeingPortable(lines []Line, list []uint32, t *Tally, masks []Line) {
	for i, at := range list {
		for w, mask := range masks[i] {
			if mask != 0 {
				masks[i][w] &= t.reaching(lines[at:], w)
			}
		}
	}
}

// reaching returns the rows of one word that count enough. The lines begin with theirs of the first column.
func (t *Tally) reaching(lines []Line, w int) uint64 {
	var room [countBits]uint64
	count := room[:t.digits()]
	for class, start := range t.HeadStarts {
		members := ^uint64(0)
		for digit, column := range t.ClassStarts {
			members &= lines[column][w] ^ (uint64(class>>digit&1) - 1)
		}
		for ; start != 0; start &= start - 1 {
			count[bits.TrailingZeros16(start)] |= members
		}
	}
	agreeing := func(c Column) uint64 { return lines[c.Start][w] ^ c.Flip }
	for c := t.Columns; len(c) >= 4; c = c[4:] {
		var first, second, carry uint64
		count[0], first = addThree(count[0], agreeing(c[0]), agreeing(c[1]))
		count[0], second = addThree(count[0], agreeing(c[2]), agreeing(c[3]))
		count[1], carry = addThree(count[1], first, second)
		for digit := 2; digit < len(count); digit++ {
			count[digit], carry = count[digit]^carry, count[digit]&carry
		}
	}
	enough := ^uint64(0)
	for digit, word := range count {
		if t.Least>>digit&1 != 0 {
			enough &= word
		} else {
			enough |= word
		}
	}
	return enough
}
