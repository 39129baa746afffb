package content

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// Each chunk's text is compressed by itself, so that it can still be read, sealed and blanked alone. Prose takes a
// little over half of its size on disk, in the page cache and on its way to a gateway, which expands only the winners.
//
//	text = UTF-8 | compressedMark frame
//
// The frame is Zstandard's, and states the size of its content. journal/moving-text.md has the measurements.
const (
	// compressedMark is another byte that no UTF-8 has.
	compressedMark = 0xfe
	// leastCompressed is the size below which the frame and its tables take most of what would be saved.
	leastCompressed = 320
	// mostExpansion keeps a bound on stored bytes, such as a reply's, from letting far more into memory.
	// Text that would shrink further is little but repetition, and is stored as it is.
	mostExpansion = 4
	// window is how far back a frame may refer, and so about the memory that an encoder keeps.
	window = 64 << 10
	// mostExpanded is above the longest chunk that a put may have.
	mostExpanded = 4 << 20
)

// The options are constant and valid, so neither constructor fails.
var (
	encoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithAllLitEntropyCompression(true), zstd.WithEncoderCRC(false), zstd.WithWindowSize(window))
		return encoder
	}}
	decoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(mostExpanded))
		return decoder
	}}
)

// appendText appends text in the form in which it is stored.
func appendText[S string | []byte](dst []byte, text S) []byte {
	if len(text) >= leastCompressed && len(text) <= mostExpanded {
		encoder := encoders.Get().(*zstd.Encoder)
		defer encoders.Put(encoder)
		start := len(dst)
		dst = encoder.EncodeAll([]byte(text), append(dst, compressedMark))
		if size := len(dst) - start; size < len(text) && size*mostExpansion >= len(text) {
			return dst
		}
		dst = dst[:start]
	}
	return append(dst, text...)
}

func isCompressed(stored []byte) bool { return len(stored) > 0 && stored[0] == compressedMark }

// expand undoes appendText. A frame is only read here once its checksum or seal has held. One that is not sound gives
// no text.
func expand(stored []byte) string {
	if !isCompressed(stored) {
		return string(stored)
	}
	decoder := decoders.Get().(*zstd.Decoder)
	defer decoders.Put(decoder)
	buffer := expansions.Get().(*[]byte)
	defer expansions.Put(buffer)
	text, err := decoder.DecodeAll(stored[1:], (*buffer)[:0])
	if err != nil {
		return ""
	}
	if cap(text) <= window {
		*buffer = text
	}
	return string(text)
}

var expansions = sync.Pool{New: func() any { return new(make([]byte, 0, 4<<10)) }}

// PlainSize returns how large the blob would be if none of its text were compressed.
func (b Blob) PlainSize() int {
	size := len(b)
	for i := range b.Chunks() {
		_, body, _ := b.chunk(i)
		var header zstd.Header
		if _, stored := cutBody(body); isCompressed(stored) && header.Decode(stored[1:]) == nil {
			size += int(min(header.FrameContentSize, mostExpanded)) - len(stored)
		}
	}
	return size
}
