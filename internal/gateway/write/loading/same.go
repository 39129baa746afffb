package loading

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"unicode"
	"unicode/utf8"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// IsVersion reports whether a document is the one that a record was made from. Without a load's digest that rests on
// the source's word, which is too little where retracted text could come back.
// The load is nil for a plain put.
func IsVersion(load *picketv1.Load, doc *picketv1.Document, v *wire.Version) bool {
	// The digest is of the document before any patch. A load with patched keys brings what touches did, but no other patch.
	if !keys.IsAsPut(v) || v.TextSince != 0 && len(load.GetPatchedKeys()) == 0 {
		return false
	}
	if len(v.Digest) > 0 {
		return bytes.Equal(v.Digest, digestIn(load, doc))
	}
	return v.SourceVersion != nil && equal(v.SourceVersion, doc.SourceVersion) && int(v.Chunks) == len(doc.Chunks) &&
		!keys.HasRetractions(v) && (len(v.TextDigest) == 0 || bytes.Equal(v.TextDigest, textDigest(doc)))
}

// digestIn stands for all of a document that makes a new version in a load.
func digestIn(load *picketv1.Load, doc *picketv1.Document) []byte {
	if len(load.GetPatchedKeys()) == 0 {
		return fingerprint.Digest(doc)
	}
	values, lists := maps.Clone(doc.GetMetadata()), maps.Clone(doc.GetMetadataLists())
	for _, key := range load.GetPatchedKeys() {
		delete(values, key)
		delete(lists, key)
	}
	return fingerprint.Digest(&picketv1.Document{Title: doc.GetTitle(), Metadata: values, MetadataLists: lists, Chunks: doc.GetChunks()})
}

// textDigestSize is enough to tell apart the versions of one id.
const textDigestSize = 8

// textDigest stands for a document's words, whatever its title, metadata, spacing and division into chunks.
// It is nil if there are none.
func textDigest(doc *picketv1.Document) []byte {
	size := 0
	for _, chunk := range doc.GetChunks() {
		size += len(chunk.GetText())
	}
	words := make([]byte, 0, size)
	for _, chunk := range doc.GetChunks() {
		for _, r := range chunk.GetText() {
			if ' ' < r && r < utf8.RuneSelf {
				words = append(words, byte(r))
			} else if !unicode.IsSpace(r) {
				words = utf8.AppendRune(words, r)
			}
		}
	}
	if len(words) == 0 {
		return nil
	}
	sum := sha256.Sum256(words)
	return sum[:textDigestSize]
}
