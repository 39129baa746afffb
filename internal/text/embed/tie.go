package embed

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// A tie is Chunk.vector_of: a format's number, a hash of the vector, and a hash of the text. Clients keep copies that
// have it, so it is a stored format.
const tieFormat, tieHashSize = 1, 8

// TieVectors notes in a copy of a document which text each vector was stored with.
func TieVectors(doc *picketv1.Document) {
	for _, chunk := range doc.GetChunks() {
		if len(chunk.GetVector()) > 0 && HasWords(chunk.GetText()) {
			chunk.VectorOf = tieOf(chunk)
		}
	}
}

// DropStaleVectors takes away each vector that was read with another text than it now has.
func DropStaleVectors(doc *picketv1.Document) {
	for _, chunk := range doc.GetChunks() {
		if len(chunk.GetVectorOf()) == 0 {
			continue
		}
		tie := tieOf(chunk)
		isSameVector := bytes.HasPrefix(chunk.VectorOf, tie[:1+tieHashSize])
		if isSameVector && !bytes.Equal(chunk.VectorOf, tie) {
			chunk.Vector = nil
		}
		chunk.VectorOf = nil
	}
}

// TieAsStored gives a document the ties that a client has dropped: those of the stored document's vectors that it has
// with another text.
func TieAsStored(doc, stored *picketv1.Document) {
	ties, isStored := map[string][]byte{}, map[string]bool{}
	for _, chunk := range stored.GetChunks() {
		if len(chunk.GetVector()) > 0 && HasWords(chunk.GetText()) {
			tie := tieOf(chunk)
			ties[string(tie[:1+tieHashSize])], isStored[string(tie)] = tie, true
		}
	}
	for _, chunk := range doc.GetChunks() {
		if tie := tieOf(chunk); !isStored[string(tie)] {
			chunk.VectorOf = ties[string(tie[:1+tieHashSize])]
		}
	}
}

func tieOf(chunk *picketv1.Chunk) []byte {
	numbers, _ := binary.Append(nil, binary.LittleEndian, chunk.Vector) // floats always encode
	vector, text := sha256.Sum256(numbers), sha256.Sum256([]byte(chunk.Text))
	return slices.Concat([]byte{tieFormat}, vector[:tieHashSize], text[:tieHashSize])
}
