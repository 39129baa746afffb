package loading

import (
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/metadata"
)

// A touch may name only those of a file's facts that the file's put has left to patches. No import would bring any other
// key again: one that front matter gives is part of the digest, so the unchanged file is skipped.

// factBits returns the keys among metadata.FactKeys, as wire.Version.TouchableKeys has them.
func factBits(keys ...string) (bits uint32) {
	for _, key := range keys {
		if i := slices.Index(metadata.FactKeys, key); i >= 0 {
			bits |= 1 << i
		}
	}
	return bits
}

// isTouch takes a stored document, and the record that a patch is about to give it. If the put has left no keys to patches,
// as none of release 0.3.1 has, the record gets those that the document lacks.
func isTouch(patch *picketv1.Patch, doc *picketv1.Document, next *wire.Version) bool {
	if next.Origin != wire.Version_ORIGIN_FILE {
		return false
	}
	if next.TouchableKeys == 0 {
		given := keysNamed(&picketv1.Patch{Metadata: doc.Metadata, MetadataLists: doc.MetadataLists})
		next.TouchableKeys = factBits(metadata.FactKeys...) &^ factBits(given...)
	}
	return !slices.ContainsFunc(keysNamed(patch), func(key string) bool { return factBits(key)&next.TouchableKeys == 0 })
}
