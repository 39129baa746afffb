package inverted

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

const (
	postingBits = 4
	postingMask = keyword.Postings - 1
	groupRows   = kernel.WordGroupRows
	windowRows  = kernel.WindowRows
	// denseShare makes a list dense if one row in so many has its term. From there on, adding up all the rows in SIMD
	// is quicker than adding its postings one by one.
	denseShare = 12
)

func groupsOf(rows int) int  { return (rows + groupRows - 1) / groupRows }
func windowsOf(rows int) int { return (rows + windowRows - 1) / windowRows }

// A rowPosting is a row above its posting, so that sorting them sorts by row.
type rowPosting uint32

func pack(row uint32, p keyword.Posting) rowPosting { return rowPosting(row<<postingBits | uint32(p)) }

func (p rowPosting) row() uint32              { return uint32(p) >> postingBits }
func (p rowPosting) posting() keyword.Posting { return keyword.Posting(p & postingMask) }

type form uint8

const (
	plain form = iota
	windowed
	dense
)

func formOf(count, rows int) form {
	switch {
	case count <= 2*(windowsOf(rows)+1):
		return plain
	case count > groupRows/8 && count >= rows/denseShare:
		return dense
	}
	return windowed
}

// A list has the rows of one term, in the fields of its form. A row that has been erased leaves a blank in a list
// that is not dense: a zero posting, with the row of the entry before it.
type list struct {
	count   int
	form    form
	encoded []byte // what the other fields point into

	nibbles []kernel.Nibbles
	// The postings of a windowed list are the low halves of rowPostings.
	kernel.Windowed
	plain []rowPosting
}

func openList(encoded []byte, rows int) list {
	count, n := binary.Uvarint(encoded)
	l, rest := list{count: int(count), form: formOf(int(count), rows), encoded: encoded}, encoded[n:]
	switch l.form {
	case dense:
		l.nibbles = segfile.Values[kernel.Nibbles](rest)
	case windowed:
		size := 4 * (windowsOf(rows) + 1)
		l.Starts, l.Postings = segfile.Values[uint32](rest[:size]), segfile.Values[uint16](rest[size:])
	case plain:
		l.plain = segfile.Values[rowPosting](rest)
	}
	return l
}

// appendList appends the encoding of some postings, in the order of their rows.
func appendList(dst []byte, postings []rowPosting, rows int) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(postings)))
	grow := func(size int) []byte {
		dst = append(dst, make([]byte, size)...)
		return dst[len(dst)-size:]
	}
	switch formOf(len(postings), rows) {
	case dense:
		nibbles := grow(groupsOf(rows) * len(kernel.Nibbles{}))
		for _, p := range postings {
			at, shift := nibbleOf(p.row())
			nibbles[at] |= uint8(p.posting()) << shift
		}
	case windowed:
		size := 4 * (windowsOf(rows) + 1)
		room := grow(size + 2*len(postings))
		starts, short := segfile.Values[uint32](room[:size]), segfile.Values[uint16](room[size:])
		for i, p := range postings {
			short[i], starts[p.row()/windowRows+1] = uint16(p), uint32(i+1)
		}
		for w := 1; w < len(starts); w++ {
			starts[w] = max(starts[w], starts[w-1])
		}
	case plain:
		dst = append(dst, segfile.Bytes(postings)...)
	}
	return dst
}

// nibbleOf returns the byte of a dense list that has a row's posting, and how far up in it that lies.
func nibbleOf(row uint32) (at uint32, shift uint8) {
	const half = groupRows / 2
	return row/groupRows*half + row%half, uint8(row/half%2) * postingBits
}

// plainFrom returns the postings from a row on.
func plainFrom(postings []rowPosting, row uint32) []rowPosting {
	if len(postings) == 0 || postings[0].row() >= row {
		return postings
	}
	at, _ := slices.BinarySearch(postings, pack(row, 0))
	return postings[at:]
}

// at returns a row's posting, which is zero if it lacks the term.
func (l *list) at(row uint32) keyword.Posting {
	switch l.form {
	case dense:
		at, shift := nibbleOf(row)
		return keyword.Posting(segfile.Bytes(l.nibbles)[at] >> shift & postingMask)
	case windowed:
		if rest := l.From(row); len(rest) > 0 && uint32(rest[0]>>postingBits) == row%windowRows {
			return keyword.Posting(rest[0] & postingMask)
		}
	case plain:
		if rest := plainFrom(l.plain, row); len(rest) > 0 && rest[0].row() == row {
			return rest[0].posting()
		}
	}
	return 0
}

// appendRun appends the postings of a run, but for blanks.
func (l *list) appendRun(to []rowPosting, r Run) []rowPosting {
	switch l.form {
	case dense:
		for group := r.Start / groupRows; group*groupRows < r.End; group++ {
			to = appendGroup(to, &l.nibbles[group], group, r)
		}
	case windowed:
		for row := r.Start; row < r.End; row = row&^(windowRows-1) + windowRows {
			window := pack(row&^(windowRows-1), 0)
			for _, short := range l.From(row) {
				p := window | rowPosting(short)
				if p.row() >= r.End {
					break
				}
				if p.posting() != 0 {
					to = append(to, p)
				}
			}
		}
	case plain:
		for _, p := range plainFrom(l.plain, r.Start) {
			if p.row() >= r.End {
				break
			}
			if p.posting() != 0 {
				to = append(to, p)
			}
		}
	}
	return to
}

// appendGroup appends the postings of a dense list's group that lie in a run.
func appendGroup(to []rowPosting, nibbles *kernel.Nibbles, group uint32, r Run) []rowPosting {
	const eachByte = 0x0101010101010101
	for half := range uint32(2) {
		for at := uint32(0); at < groupRows/2; at += 8 {
			eight := le.Uint64(nibbles[at:]) >> (half * postingBits) & (postingMask * eachByte)
			first := group*groupRows + half*groupRows/2 + at
			for present := (eight + 0x7f*eachByte) & (0x80 * eachByte); present != 0; present &= present - 1 {
				i := uint32(bits.TrailingZeros64(present)) / 8
				if row := first + i; row >= r.Start && row < r.End {
					to = append(to, pack(row, keyword.Posting(eight>>(8*i))))
				}
			}
		}
	}
	return to
}
