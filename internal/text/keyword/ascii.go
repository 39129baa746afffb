package keyword

import (
	"math/bits"
	"strings"
)

// Most words are short and ASCII. Those are read eight bytes at a time, without a branch that depends on their length,
// and what follows from them is remembered. That halves the time.

// A shortWord is up to 15 letters and digits in lower case, and then zeros.
type shortWord struct{ first, second uint64 }

const (
	shortWordBytes = 16
	eachByte       = 0x0101010101010101
	highBits       = 0x80 * eachByte
	lowerCase      = 0x20 * eachByte // digits have this bit too
)

// A knownWord is a word without its place.
type knownWord struct {
	spelling shortWord
	meaning
}

// readShort returns the word that a text starts with, and its length. That is 0 unless it is a shortWord.
func readShort(text string) (spelling shortWord, length int) {
	if len(text) < shortWordBytes {
		var padded [shortWordBytes]byte
		copy(padded[:], text)
		return readShort(string(padded[:]))
	}
	first, second := eightBytes(text), eightBytes(text[8:])
	firstBits, secondBits := wordBits(first), wordBits(second)
	secondBits &= -(firstBits >> 6) // it counts only if the first is full
	length = (firstBits + secondBits) / 8
	if length == shortWordBytes || text[length] >= 0x80 {
		return shortWord{}, 0
	}
	return shortWord{(first | lowerCase) & (1<<firstBits - 1), (second | lowerCase) & (1<<secondBits - 1)}, length
}

func eightBytes(s string) uint64 {
	_ = s[7]
	return uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 |
		uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
}

// wordBits returns how many of the low bits of x hold ASCII letters and digits.
func wordBits(x uint64) int {
	seven := x &^ highBits
	inWord := (between(seven, '0', '9') | between(seven|lowerCase, 'a', 'z')) &^ x
	return bits.TrailingZeros64(^inWord&highBits) &^ 7
}

// between sets the high bit of each seven-bit byte that is from first to last.
func between(x, first, last uint64) uint64 {
	return (x + (0x80-first)*eachByte) &^ (x + (0x7f-last)*eachByte)
}

func (a *analyzer) setOf(spelling shortWord) *[4]knownWord {
	high, low := bits.Mul64(spelling.first^0xa0761d6478bd642f, spelling.second^0x9e3779b97f4a7c15)
	return &a.known[(high^low)%uint64(len(a.known))]
}

// recall returns the meaning of a short word, which the text has in any case.
func (a *analyzer) recall(spelling shortWord, text string) *meaning {
	set := a.setOf(spelling)
	if set[0].spelling == spelling {
		return &set[0].meaning
	}
	for i := 1; i < len(set); i++ {
		if set[i].spelling == spelling { // it moves up, so that the commonest word of a set is in its first cache line
			set[i-1], set[i] = set[i], set[i-1]
			return &set[i-1].meaning
		}
	}
	known, last := knownWord{spelling, meaningOf(strings.ToLower(text), false)}, len(set)-1
	if known.digits > 0 && set[0].spelling != (shortWord{}) { // cheap to work out, and unlikely to come again
		set[last] = known
		return &set[last].meaning
	}
	copy(set[1:], set[:last])
	set[0] = known
	return &set[0].meaning
}
