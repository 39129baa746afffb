package fingerprint

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/text/metadata"
)

const digestSize = 16

// Lists and a chunk's metadata are each announced by a mark in the place of a chunk's text. No UTF-8 has these bytes.
const listMark, chunkMetadataMark = "\xff", "\xfe"

// Digest stands for a document's exact title, metadata, text and vectors.
func Digest(doc *picketv1.Document) []byte {
	hash := sha256.New()
	b := appendPairs(appendString(make([]byte, 0, 1024), doc.GetTitle()), doc.GetMetadata())
	for _, key := range slices.Sorted(maps.Keys(doc.GetMetadataLists())) {
		items := metadata.Items(doc.GetMetadataLists()[key])
		b = binary.AppendUvarint(appendString(appendString(b, listMark), key), uint64(len(items)))
		for _, item := range items {
			b = appendString(b, item)
		}
	}
	hash.Write(b)
	for _, chunk := range doc.GetChunks() {
		b = appendChunk(b[:0], chunk)
		hash.Write(b)
	}
	return hash.Sum(nil)[:digestSize]
}

func appendPairs(b []byte, pairs map[string]string) []byte {
	b = binary.AppendUvarint(b, uint64(len(pairs)))
	for _, key := range slices.Sorted(maps.Keys(pairs)) {
		b = appendString(appendString(b, key), pairs[key])
	}
	return b
}

func appendChunk(b []byte, chunk *picketv1.Chunk) []byte {
	if len(chunk.GetMetadata()) > 0 {
		b = appendPairs(appendString(b, chunkMetadataMark), chunk.GetMetadata())
	}
	b = binary.AppendUvarint(appendString(b, chunk.GetText()), uint64(len(chunk.GetVector())))
	for _, x := range chunk.GetVector() {
		b = binary.LittleEndian.AppendUint32(b, math.Float32bits(x))
	}
	return b
}

func appendString(b []byte, s string) []byte {
	return append(binary.AppendUvarint(b, uint64(len(s))), s...)
}
