package loading

import (
	"bytes"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// IsVersion reports whether a document is the one that a record was made from. Without a load's digest that rests on
// the source's word, which is too little where retracted text could come back.
func IsVersion(doc *picketv1.Document, v *wire.Version) bool {
	if len(v.Digest) > 0 {
		return bytes.Equal(v.Digest, fingerprint.Digest(doc))
	}
	return v.SourceVersion != nil && equal(v.SourceVersion, doc.SourceVersion) && int(v.Chunks) == len(doc.Chunks) &&
		!keys.HasRetractions(v) && (len(v.TextDigest) == 0 || bytes.Equal(v.TextDigest, textDigest(doc)))
}
