// Package wording tells an edit of a document from another document that has taken its id, without their texts.
//
// Likeness alone won't do, since two claims on one form are alike. They differ in their particulars: names, numbers, dates
// and addresses. So an edit is a text with the same particulars, and at least half of the same pairs of words.
package wording

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"strings"
	"unicode"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A wording is stored. It has a one-permutation MinHash of the pairs of words, a byte to a bin, and then a hash of the
// set of particulars. Another format must have another size.
const (
	bins = 32
	size = bins + 4
)

// Of returns nil for a text without words.
func Of(chunks []*picketv1.Chunk) []byte {
	var least [bins]uint64
	var particulars []uint64
	var previous, sum uint64
	wording := make([]byte, bins, size)
	for _, chunk := range chunks {
		for word := range strings.FieldsSeq(chunk.GetText()) {
			if word = strings.TrimFunc(word, unicode.IsPunct); word == "" {
				continue
			}
			hash := xxh3.HashString(word)
			if strings.ContainsFunc(word, isParticular) {
				particulars = append(particulars, hash)
			}
			pair := hash ^ bits.RotateLeft64(previous, 17)
			if bin := pair % bins; wording[bin] == 0 || pair < least[bin] {
				least[bin], wording[bin] = pair, 1+byte(pair/bins%math.MaxUint8)
			}
			previous = hash
		}
	}
	if previous == 0 {
		return nil
	}
	slices.Sort(particulars)
	for _, hash := range slices.Compact(particulars) {
		sum += hash
	}
	return binary.BigEndian.AppendUint32(wording, uint32(sum))
}

// isParticular reports whether a word with a character may be a name or a number. In a script without capitals, any may.
func isParticular(r rune) bool { return !unicode.IsLower(r) && !strings.ContainsRune("-'’", r) }

// IsEdit reports whether two wordings are of one document. It reports false if either is unknown.
func IsEdit(a, b []byte) bool {
	if len(a) != size || len(b) != size || !bytes.Equal(a[bins:], b[bins:]) {
		return false
	}
	lead := 0
	for i, bin := range a[:bins] {
		if bin != b[i] {
			lead--
		} else if bin != 0 {
			lead++
		}
	}
	return lead >= 0
}
