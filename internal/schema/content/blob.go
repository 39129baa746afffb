// Package content encodes the immutable bytes of one version of one document:
// its title, metadata, text and vectors.
//
// A blob is little-endian, and is laid out so that one chunk can be read and
// checked without touching the others:
//
//	blob   = format:1 id:8 chunks:4 headSize:4 doc label crc:4 end:4... chunk...
//	label  = title pairs (key value)... vectorSeal:8 seal:8
//	chunk  = [vector] body seal:8 crc:4
//
// Strings have their length before them. headSize counts everything before the
// first end. An end is where its chunk stops, counted from the first chunk, and
// its top bit says that the chunk has a vector. A body is a chunk's text, after
// its metadata if it has any. The format is 1, or 3 with such metadata, lists (metadata.go)
// or compressed text (compress.go), or 5 if the seals of that are of the text expanded (expanded.go). It is one higher if
// some chunks are blank: all zeros before their checksums.
//
// A vector is float32s: 64, unless the top 12 bits of chunks give another number.
//
// Checksums let an index node, which has no secret, notice damage. Seals let a
// gateway notice anything else: they bind text to its document, id and position.
package content

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

const (
	format         = 1
	markedFormat   = 3
	expandedFormat = 5
	lastFormat     = expandedFormat + 1

	idAt       = 1
	chunksAt   = 9
	headSizeAt = 13
	docAt      = 17

	sealSize  = 8
	crcSize   = 4
	endSize   = 4
	hasVector = 1 << 31
)

var (
	// ErrDamaged means that bytes are not what was written.
	ErrDamaged = errors.New("content is damaged")
	// ErrNoChunk means that the content is sound but has no such position.
	ErrNoChunk = errors.New("content has no such chunk")

	le         = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Key names content. The ID is random and never reused.
type Key struct {
	Doc string
	ID  uint64
}

// A Blob is content that came from Parse or Encode, and so is well formed.
type Blob []byte

// Parse checks every byte of b. The blob aliases it.
func Parse(b []byte) (Blob, error) {
	blob := Blob(b)
	if !blob.headSound() {
		return nil, ErrDamaged
	}
	if _, ok := parseLabel(blob.label()); !ok {
		return nil, ErrDamaged
	}
	for i := range blob.Chunks() {
		if !blob.chunkSound(i) {
			return nil, ErrDamaged
		}
	}
	if _, stop, _ := blob.span(blob.Chunks() - 1); stop != len(b) {
		return nil, ErrDamaged
	}
	return blob, nil
}

// ParseChunk checks only the head of b, that it has the key, and chunk i. The
// result must not be asked about other chunks.
func ParseChunk(b []byte, key Key, i int) (Blob, error) {
	blob := Blob(b)
	switch {
	case !blob.headSound() || !blob.Is(key):
		return nil, ErrDamaged
	case i < 0 || i >= blob.Chunks():
		return nil, ErrNoChunk
	case !blob.chunkSound(i):
		return nil, ErrDamaged
	}
	return blob, nil
}

// HeadSpans is how many spans Reach names before the chunk's own.
const HeadSpans = 2

// Reach calls need with each span of b that ParseChunk will read for chunk i, before it reads any of that span itself.
// It reports false as soon as need does. Damage only makes it stop short.
func Reach(b []byte, i int, need func(start, stop int) bool) bool {
	if len(b) < docAt {
		return true
	}
	if !need(0, docAt) {
		return false
	}
	blob := Blob(b)
	endsStop := blob.headSize() + (i+1)*endSize
	if i < 0 || i >= blob.Chunks() || endsStop <= docAt || endsStop > len(b) {
		return true
	}
	if !need(docAt, endsStop) {
		return false
	}
	start, stop, _ := blob.span(i)
	return start >= stop || stop > len(b) || need(start, stop)
}

// KeyOf checks only the head of b, and returns its key.
func KeyOf(b []byte) (Key, bool) {
	if !Blob(b).headSound() {
		return Key{}, false
	}
	return Blob(b).Key(), true
}

// CheckFormat returns an error if b has a sound head of a format that this release doesn't know. That is not damage.
func CheckFormat(b []byte) error {
	if len(b) < docAt || b[0] <= lastFormat {
		return nil
	}
	if size := Blob(b).headSize(); size < docAt+crcSize || size > len(b) || !checksumHolds(0, b[:size]) {
		return nil
	}
	return fmt.Errorf("its content has format %d, and this release reads up to %d: upgrade picket",
		b[0], lastFormat)
}

// Key returns the name of the content.
func (b Blob) Key() Key {
	doc, _, _ := cutString(b[docAt:])
	return Key{Doc: string(doc), ID: le.Uint64(b[idAt:])}
}

// Is reports whether the blob has the key, without allocating.
func (b Blob) Is(key Key) bool {
	doc, _, _ := cutString(b[docAt:])
	return le.Uint64(b[idAt:]) == key.ID && string(doc) == key.Doc
}

// Chunks returns the number of chunks.
func (b Blob) Chunks() int { return int(le.Uint32(b[chunksAt:]) & countMask) }

// Metadata returns the document's metadata, but for its lists.
func (b Blob) Metadata() map[string]string {
	label, _ := parseLabel(b.label())
	values, _ := label.pairs.decode()
	return values
}

// Text returns the text of chunk i. It is all zeros if the chunk is blank.
func (b Blob) Text(i int) string {
	_, body, _ := b.chunk(i)
	_, text := cutBody(body)
	return expand(text)
}

// PassageSize bounds the length of what AppendPassage appends.
func (b Blob) PassageSize(i int) int {
	_, body, _ := b.chunk(i)
	return binary.MaxVarintLen32 + len(b.label()) + len(body) + sealSize
}

// AppendPassage appends what Sealer.OpenPassage needs to show chunk i: the
// label with its length before it, the body and its seal.
func (b Blob) AppendPassage(dst []byte, i int) []byte {
	_, body, seal := b.chunk(i)
	return append(append(appendString(dst, b.label()), body...), seal...)
}

// LabelSize returns how many bytes of a passage are its label.
func LabelSize(passage []byte) int {
	label, _, _ := cutString(passage)
	return len(label)
}

// CutLabel overwrites a passage to make its label empty, and returns what is left. Sealer.OpenText takes that.
func CutLabel(passage []byte) []byte {
	_, rest, ok := cutString(passage)
	if !ok {
		return passage
	}
	passage = passage[len(passage)-len(rest)-1:]
	passage[0] = 0
	return passage
}

// Document decodes the blob without checking its seals. Blank chunks are empty.
func (b Blob) Document() *picketv1.Document {
	label, _ := parseLabel(b.label())
	doc := &picketv1.Document{Id: b.Key().Doc, Title: string(label.title), Chunks: make([]*picketv1.Chunk, b.Chunks())}
	doc.Metadata, doc.MetadataLists = label.pairs.decode()
	for i := range doc.Chunks {
		if b.IsBlank(i) {
			doc.Chunks[i] = &picketv1.Chunk{}
			continue
		}
		vector, encoded, _ := b.chunk(i)
		body := decodeBody(encoded)
		doc.Chunks[i] = &picketv1.Chunk{Text: body.Text, Metadata: body.ChunkMetadata}
		if len(vector) > 0 {
			doc.Chunks[i].Vector = make([]float32, b.dimensions())
			decodeVector(doc.Chunks[i].Vector, vector)
		}
	}
	return doc
}

func (b Blob) headSize() int { return int(le.Uint32(b[headSizeAt:])) }

func (b Blob) label() []byte {
	_, label, _ := cutString(b[docAt : b.headSize()-crcSize])
	return label
}

// headSound also makes sure that the table of ends lies within the blob.
func (b Blob) headSound() bool {
	if len(b) < docAt || b[0] < format || b[0] > lastFormat {
		return false
	}
	size := b.headSize()
	if size < docAt+crcSize || size+b.Chunks()*endSize > len(b) || !checksumHolds(0, b[:size]) {
		return false
	}
	_, _, ok := cutString(b[docAt : size-crcSize])
	return ok
}

// span locates chunk i. Position -1 is empty and stops where chunks begin.
func (b Blob) span(i int) (start, stop int, flag uint32) {
	ends := b.headSize()
	first := ends + b.Chunks()*endSize
	if i < 0 {
		return first, first, 0
	}
	start = first
	if i > 0 {
		start += int(le.Uint32(b[ends+(i-1)*endSize:]) &^ hasVector)
	}
	end := le.Uint32(b[ends+i*endSize:])
	return start, first + int(end&^hasVector), end & hasVector
}

// chunkSound vouches for the chunk's ends too, since its checksum depends on them.
func (b Blob) chunkSound(i int) bool {
	start, stop, flag := b.span(i)
	least := sealSize + crcSize
	if flag != 0 {
		least += b.vectorSize()
	}
	return stop <= len(b) && stop-start >= least && checksumHolds(b.seed(i, flag), b[start:stop])
}

// seed starts a chunk's checksum, so that a chunk is sound only in its own place.
func (b Blob) seed(i int, flag uint32) uint32 { return le.Uint32(b[idAt:]) ^ uint32(i) ^ flag }

func (b Blob) chunk(i int) (vector, body, seal []byte) {
	start, stop, flag := b.span(i)
	if flag != 0 {
		vector = b[start : start+b.vectorSize()]
		start += len(vector)
	}
	sealAt := stop - crcSize - sealSize
	return vector, b[start:sealAt], b[sealAt : sealAt+sealSize]
}

func checksumHolds(seed uint32, b []byte) bool {
	body := len(b) - crcSize
	return crc32.Update(seed, castagnoli, b[:body]) == le.Uint32(b[body:])
}

// ChunkHash is the same for chunks of any content that have the same text and stored vector.
func (b Blob) ChunkHash(i int) uint64 {
	vector, _, _ := b.chunk(i)
	return xxh3.HashStringSeed(b.Text(i), xxh3.Hash(vector))
}
