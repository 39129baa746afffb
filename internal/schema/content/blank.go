package content

import (
	"hash/crc32"
	"slices"
)

// Blank returns the blob with the body, vector and seal of some chunks overwritten by zeros. It needs no secret,
// and the seals of the label and of the other chunks' text stay valid. Positions that the blob lacks are ignored.
//
// The result is b itself if those chunks are blank already, and otherwise a copy.
func (b Blob) Blank(chunks []uint32) Blob {
	if b.AreBlank(chunks) {
		return b
	}
	blanked := slices.Clone(b)
	if !MayHaveBlanks(b[0]) {
		blanked[0]++
	}
	putChecksum(0, blanked[:b.headSize()])
	for _, chunk := range chunks {
		if i := int(chunk); i < b.Chunks() {
			start, stop, flag := b.span(i)
			clear(blanked[start:stop])
			putChecksum(b.seed(i, flag), blanked[start:stop])
		}
	}
	return blanked
}

// IsBlank reports whether chunk i has been blanked.
func (b Blob) IsBlank(i int) bool {
	if !MayHaveBlanks(b[0]) {
		return false
	}
	_, _, seal := b.chunk(i)
	return le.Uint64(seal) == 0
}

// MayHaveBlanks says from a blob's first byte whether any chunk can have been blanked.
func MayHaveBlanks(first byte) bool {
	return first == format+1 || first == markedFormat+1 || first == expandedFormat+1
}

// AreBlank reports whether Blank has nothing to do for the chunks.
func (b Blob) AreBlank(chunks []uint32) bool {
	return !slices.ContainsFunc(chunks, func(i uint32) bool { return int(i) < b.Chunks() && !b.IsBlank(int(i)) })
}

// Blanks returns the positions of the blank chunks, in order.
func (b Blob) Blanks() (chunks []uint32) {
	for i := range b.Chunks() {
		if b.IsBlank(i) {
			chunks = append(chunks, uint32(i))
		}
	}
	return chunks
}

// lostVector reports whether a vector has been blanked. One seal covers all the vectors, so from then on only
// checksums guard the others.
func (b Blob) lostVector() bool {
	return slices.ContainsFunc(b.Blanks(), func(i uint32) bool {
		vector, _, _ := b.chunk(int(i))
		return len(vector) > 0
	})
}

// putChecksum makes checksumHolds true.
func putChecksum(seed uint32, b []byte) {
	body := len(b) - crcSize
	le.PutUint32(b[body:], crc32.Update(seed, castagnoli, b[:body]))
}
