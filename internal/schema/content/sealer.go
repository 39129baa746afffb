package content

import (
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"math"
	"sync"
	"sync/atomic"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

// ErrBadSeal means that content is not what a gateway sealed under its key.
var ErrBadSeal = errors.New("content does not match its seal")

// Positions that no chunk can have, for the other two things that are sealed.
const (
	labelPosition   = math.MaxUint32
	vectorsPosition = math.MaxUint32 - 1
)

// A Passage is what a search result shows of one chunk.
type Passage struct {
	Title    string
	Metadata map[string]string
	Lists    metadata.Lists
	Body
}

// A Body is what a chunk has of its own, but for its vector.
type Body struct {
	Text          string
	ChunkMetadata map[string]string
}

// Size counts the bytes of the text and the metadata.
func (b *Body) Size() int {
	size := len(b.Text)
	for key, value := range b.ChunkMetadata {
		size += len(key) + len(value)
	}
	return size
}

// A Sealer encodes content, and verifies what index nodes return. It is safe
// for concurrent use.
type Sealer struct {
	// keys has a pool of macs for each secret.
	keys atomic.Pointer[[]*sync.Pool]
	// sealsExpanded may be nil.
	sealsExpanded func() bool
}

// NewSealer returns a sealer that uses the given secrets.
func NewSealer(secrets ...[]byte) *Sealer {
	s := &Sealer{}
	s.Use(secrets...)
	return s
}

// Use makes the sealer seal with the first of the gateways' secrets, and open what any of them sealed.
func (s *Sealer) Use(secrets ...[]byte) {
	keys := make([]*sync.Pool, len(secrets))
	for i, secret := range secrets {
		derive := hmac.New(sha256.New, secret)
		derive.Write([]byte("picket content seal 1"))
		key, pool := derive.Sum(nil), &sync.Pool{}
		pool.New = func() any { return &mac{Hash: hmac.New(sha256.New, key), pool: pool} }
		keys[i] = pool
	}
	s.keys.Store(&keys)
}

// sealedBy returns the mac that made a seal, or nil. The caller releases it.
func (s *Sealer) sealedBy(key Key, position uint32, message, seal []byte) *mac {
	for _, pool := range *s.keys.Load() {
		m := pool.Get().(*mac)
		if hmac.Equal(m.seal(key, position, message), seal) {
			return m
		}
		m.release()
	}
	return nil
}

// Encode seals a document's content under an id. Its vectors must be empty or
// equally long, and are kept as given.
func (s *Sealer) Encode(id uint64, doc *picketv1.Document) Blob {
	m := (*s.keys.Load())[0].Get().(*mac)
	defer m.release()
	key := Key{Doc: doc.Id, ID: id}

	b := append(make(Blob, 0, sizeOf(doc)), format)
	if usesMarks(doc) {
		b[0] = markedFormat
		if s.sealsExpanded != nil && s.sealsExpanded() {
			b[0] = expandedFormat
		}
	}
	b = le.AppendUint32(le.AppendUint64(b, id), countOf(doc))
	b = appendString(le.AppendUint32(b, 0), doc.Id)
	labelAt := len(b)
	b = appendLabel(b, doc)
	sealsAt := len(b)
	headSize := sealsAt + 2*sealSize + crcSize
	le.PutUint32(b[headSizeAt:], uint32(headSize))
	b = append(b, make([]byte, headSize-sealsAt+len(doc.Chunks)*endSize)...)

	first := len(b)
	for i, chunk := range doc.Chunks {
		var flag uint32
		b, flag = appendChunk(b, m, key, i, chunk)
		le.PutUint32(b[headSize+i*endSize:], uint32(len(b)-first)|flag)
	}
	copy(b[sealsAt:], m.sealVectors(key, b))
	copy(b[sealsAt+sealSize:], m.seal(key, labelPosition, b[labelAt:sealsAt+sealSize]))
	le.PutUint32(b[headSize-crcSize:], crc32.Checksum(b[:headSize-crcSize], castagnoli))
	return b
}

func appendChunk(b Blob, m *mac, key Key, i int, chunk *picketv1.Chunk) (_ Blob, flag uint32) {
	start := len(b)
	if vector := chunk.GetVector(); len(vector) > 0 {
		flag = hasVector
		for _, x := range vector {
			b = le.AppendUint32(b, math.Float32bits(x))
		}
	}
	bodyAt := len(b)
	b = appendBody(b, chunk)
	sealed := b[bodyAt:]
	if _, text := cutBody(sealed); b[0] == expandedFormat && isCompressed(text) && !looksStored(chunk.GetText()) {
		m.other = append(append(m.other[:0], sealed[:len(sealed)-len(text)]...), chunk.GetText()...)
		sealed = m.other
	}
	b = append(b, m.seal(key, uint32(i), sealed)...)
	return le.AppendUint32(b, crc32.Update(b.seed(i, flag), castagnoli, b[start:])), flag
}

// sizeOf is roughly the encoded size, for one allocation.
func sizeOf(doc *picketv1.Document) int {
	size := 64 + len(doc.Id) + len(doc.Title)
	for key, value := range doc.Metadata {
		size += 6 + len(key) + len(value)
	}
	for _, chunk := range doc.Chunks {
		size += endSize + 4*len(chunk.GetVector()) + len(chunk.GetText()) + sealSize + crcSize
	}
	return size
}

// Open decodes bytes from an index node, provided that all of them were sealed
// under the key. It need not have been through Parse.
func (s *Sealer) Open(key Key, b Blob) (*picketv1.Document, error) {
	if err := s.Verify(key, b); err != nil {
		return nil, err
	}
	return b.Document(), nil
}

// Verify is Open without the decoding. Both pass over blank chunks, which anyone can make: see Blob.Blanks.
func (s *Sealer) Verify(key Key, b Blob) error {
	if _, err := Parse(b); err != nil {
		return fmt.Errorf("%w: %w", ErrBadSeal, err)
	}
	label, _ := parseLabel(b.label())
	m := s.sealedBy(key, labelPosition, label.sealed, label.seal)
	if m == nil {
		return ErrBadSeal
	}
	defer m.release()
	sound := b.Is(key) && (b.lostVector() || hmac.Equal(m.sealVectors(key, b), label.vectorSeal))
	for i := 0; sound && i < b.Chunks(); i++ {
		_, body, seal := b.chunk(i)
		sound = b.IsBlank(i) || m.sealsBody(key, uint32(i), body, seal)
	}
	if !sound {
		return ErrBadSeal
	}
	return nil
}

// OpenPassage decodes a passage, provided that it was sealed as that chunk of that content.
func (s *Sealer) OpenPassage(key Key, chunk uint32, passage []byte) (Passage, error) {
	encoded, rest, _ := cutString(passage)
	label, ok := parseLabel(encoded)
	if !ok {
		return Passage{}, ErrBadSeal
	}
	m := s.sealedBy(key, labelPosition, label.sealed, label.seal)
	if m == nil {
		return Passage{}, ErrBadSeal
	}
	defer m.release()
	body, seal, ok := cutSeal(chunk, rest)
	if !ok || !m.sealsBody(key, chunk, body, seal) {
		return Passage{}, ErrBadSeal
	}
	return decodePassage(label, body), nil
}

// ReadPassage decodes a passage without checking its seals.
func ReadPassage(passage []byte) (p Passage, ok bool) {
	encoded, rest, _ := cutString(passage)
	label, hasLabel := parseLabel(encoded)
	body, _, hasBody := cutSeal(0, rest)
	if !hasLabel || !hasBody {
		return Passage{}, false
	}
	return decodePassage(label, body), true
}

func decodePassage(l label, body []byte) Passage {
	p := Passage{Title: string(l.title), Body: decodeBody(body)}
	p.Metadata, p.Lists = l.pairs.decode()
	return p
}

// OpenText is OpenPassage for a caller that has the content's title and metadata already. It ignores the label.
func (s *Sealer) OpenText(key Key, chunk uint32, passage []byte) (Body, error) {
	_, rest, _ := cutString(passage)
	body, seal, ok := cutSeal(chunk, rest)
	if !ok {
		return Body{}, ErrBadSeal
	}
	for _, pool := range *s.keys.Load() {
		m := pool.Get().(*mac)
		matches := m.sealsBody(key, chunk, body, seal)
		m.release()
		if matches {
			return decodeBody(body), nil
		}
	}
	return Body{}, ErrBadSeal
}

// cutSeal splits a chunk's body from its seal.
func cutSeal(chunk uint32, sealed []byte) (body, seal []byte, ok bool) {
	size := len(sealed) - sealSize
	if size < 0 || chunk >= vectorsPosition {
		return nil, nil, false
	}
	return sealed[:size], sealed[size:], true
}

// A mac is an HMAC with scratch space. A seal that it returns lasts until its next use.
type mac struct {
	hash.Hash
	scratch, other []byte
	pool           *sync.Pool
}

func (m *mac) release() {
	if cap(m.other) > window {
		m.other = nil
	}
	m.pool.Put(m)
}

func (m *mac) begin(key Key, position uint32) {
	m.Reset()
	m.scratch = appendString(le.AppendUint32(le.AppendUint64(m.scratch[:0], key.ID), position), key.Doc)
	m.Write(m.scratch)
}

func (m *mac) end() []byte {
	m.scratch = m.Sum(m.scratch[:0])
	return m.scratch[:sealSize]
}

func (m *mac) seal(key Key, position uint32, message []byte) []byte {
	m.begin(key, position)
	m.Write(message)
	return m.end()
}

// sealVectors covers the table of ends, and so the number of chunks, as well.
func (m *mac) sealVectors(key Key, b Blob) []byte {
	m.begin(key, vectorsPosition)
	m.Write(b[chunksAt:headSizeAt])
	m.Write(b[b.headSize():][:b.Chunks()*endSize])
	for i := range b.Chunks() {
		vector, _, _ := b.chunk(i)
		m.Write(vector)
	}
	return m.end()
}
