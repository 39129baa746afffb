package spelling

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/index/kernel"
	"larkmoor.example/picket/internal/index/segment/segfile"
	"larkmoor.example/picket/internal/text/keyword"
)

const longHead = kernel.FirstLongHead

// A Row is one chunk as it is stored. Its capacity must exceed its length.
type Row []byte

// cut returns the row's heads, and what follows them.
func (r Row) cut() (heads, rest []byte) { return cutSized(r) }

// cutSized cuts off some bytes that have their number before them, or as many of them as there are.
func cutSized(b []byte) (sized, rest []byte) {
	size, n := binary.Uvarint(b)
	b = b[max(n, 0):]
	size = min(size, uint64(len(b)))
	return b[:size], b[size:]
}

func appendSized(to, b []byte) []byte { return append(binary.AppendUvarint(to, uint64(len(b))), b...) }

// Heads returns a byte for each word of the wording, and a zero for each of its zeros.
func (r Row) Heads() []byte {
	heads, _ := r.cut()
	return heads
}

// Wording unpacks a row's wording in some room, which it may replace. It also returns the part of the row that it has read.
func (d *Dictionary) Wording(r Row, room *[]byte) (w keyword.Wording, read []byte) {
	heads, rest := r.cut()
	if need := 2*len(heads) + kernel.UnpackSlack; len(*room) < need {
		*room = make([]byte, 2*need)
	}
	written, taken := kernel.Unpack(*room, heads, rest, &d.Shorts)
	return (*room)[:written], r[:len(r)-max(0, len(rest)-taken)]
}

// Codes returns the code of each of a row's heads, in some room that it may replace, and what follows the tails.
func (d *Dictionary) Codes(room []keyword.Code, r Row) (codes []keyword.Code, rest []byte) {
	heads, rest := r.cut()
	room = slices.Grow(room[:0], len(heads)+kernel.UnpackSlack/2)
	taken := kernel.UnpackPadded(segfile.Bytes(room[:cap(room)]), heads, rest, &d.Shorts)
	return room[:len(heads)], rest[min(taken, len(rest)):]
}

func (d *Dictionary) shortCode(head byte) keyword.Code { return keyword.Code(d.Shorts.Word(head, 0)) }

func (d *Dictionary) setShort(head byte, code keyword.Code) {
	d.Shorts.First[head], d.Shorts.Second[head] = byte(code), byte(code>>8)
}

// AppendHeads appends the heads that a row has in turn if it has a phrase.
func (d *Dictionary) AppendHeads(to []byte, phrase keyword.Wording) []byte {
	for _, code := range phrase.AppendCodes(nil) {
		head := longPackings()[code].head
		for short := range byte(longHead) {
			if d.shortCode(short) == code {
				head = short
				break
			}
		}
		to = append(to, head)
	}
	return to
}

// packings has how each code is packed.
type packings [1 << 16]struct{ head, tail byte }

// longPackings packs every code with a tail. Where several would do, it has the least head and tail.
var longPackings = sync.OnceValue(func() *packings {
	p := new(packings)
	for i := len(kernel.Longs) - 1; i >= 0; i-- {
		for tail, code := range slices.Backward(kernel.Longs[i][:]) {
			p[code].head, p[code].tail = byte(longHead+i), byte(tail)
		}
	}
	return p
})

// sparePackings are the same as longPackings while they are in the pool.
var sparePackings = sync.Pool{New: func() any { return new(*longPackings()) }}

// packings returns the dictionary's, which are to be released.
func (d *Dictionary) packings() *packings {
	p := sparePackings.Get().(*packings)
	for head := byte(longHead - 1); head < longHead; head-- { // downwards, since heads that are unused have the code of head 0
		p[d.shortCode(head)].head = head
	}
	return p
}

func (p *packings) release(d *Dictionary) {
	for head := range byte(longHead) {
		p[d.shortCode(head)] = longPackings()[d.shortCode(head)]
	}
	sparePackings.Put(p)
}

// appendPacked appends the count, the heads and the tails of some codes.
func (p *packings) appendPacked(to []byte, codes []keyword.Code) []byte {
	to = slices.Grow(binary.AppendUvarint(to, uint64(len(codes))), 2*len(codes))
	room := to[len(to):cap(to)]
	heads, tails, n := room[:len(codes)], room[len(codes):], 0
	for i, code := range codes {
		packed := p[code]
		heads[i], tails[n] = packed.head, packed.tail
		n += int(packed.head / longHead)
	}
	return to[:len(to)+len(codes)+n]
}

// textCodes returns those of a row's codes that are of the text's first reading, which are the words that are spelt.
func textCodes(codes []keyword.Code, heads []byte) []keyword.Code {
	start := bytes.IndexByte(heads, 0) + 1
	if size := bytes.IndexByte(heads[start:], 0); size >= 0 {
		return codes[start : start+size]
	}
	return codes[start:]
}
