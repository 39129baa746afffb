package content

import (
	"crypto/hmac"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A chunk's body may be read with its text compressed, from content, or expanded, from an index node's memory. Its seal is
// of one of the two, and vouches for both. Results come expanded, so new content has seals of that. A result of older
// content is compressed again, which gives the bytes that were sealed but takes ten times as long as the seal.

// SealExpandedOnce has the sealer write expandedFormat whenever allowed reports true. It must precede any other use.
func (s *Sealer) SealExpandedOnce(allowed func() bool) *Sealer {
	s.sealsExpanded = allowed
	return s
}

// sealsBody reports whether a seal is that of a chunk's body, in either form.
func (m *mac) sealsBody(key Key, chunk uint32, body, seal []byte) bool {
	if hmac.Equal(m.seal(key, chunk, body), seal) {
		return true
	}
	other := m.otherForm(body)
	return other != nil && hmac.Equal(m.seal(key, chunk, other), seal)
}

// cappedDecoders write no more than fits their destination, however many frames follow the first.
var cappedDecoders = sync.Pool{New: func() any {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostExpanded), zstd.WithDecodeAllCapLimit(true))
	return decoder
}}

// decoderSlack is the room after a text that lets a decoder copy whole words.
const decoderSlack = 16

// otherForm returns a body with its text expanded if it is compressed, and compressed if it is not, or nil. That lasts until
// the mac's next use.
func (m *mac) otherForm(body []byte) []byte {
	_, text := cutBody(body)
	m.other = append(m.other[:0], body[:len(body)-len(text)]...)
	if !isCompressed(text) {
		m.other = appendText(m.other, text)
		return m.other
	}
	// Nothing vouches for the frame yet, so it may take no more room than one that a gateway wrote.
	var header zstd.Header
	if header.Decode(text[1:]) != nil || !header.HasFCS || header.FrameContentSize > uint64(mostExpansion*len(text)) {
		return nil
	}
	decoder := cappedDecoders.Get().(*zstd.Decoder)
	defer cappedDecoders.Put(decoder)
	start, room := len(m.other), int(header.FrameContentSize)+decoderSlack
	m.other = slices.Grow(m.other, room)
	expanded, err := decoder.DecodeAll(text[1:], m.other[:start:start+room])
	if err != nil || uint64(len(expanded)-start) != header.FrameContentSize || looksStored(expanded[start:]) {
		return nil
	}
	return expanded
}

// looksStored reports whether a text begins with a mark, as no UTF-8 does. Its seal would be that of another body.
func looksStored[S string | []byte](text S) bool { return len(text) > 0 && text[0] >= compressedMark }
