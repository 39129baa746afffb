package tree

import (
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// StoredDigest is what a root's history knows a file's version by, given the sketch in its record.
func StoredDigest(id string, sketch []byte) age.Digest {
	return versionDigest(id, fingerprint.ParseSketch(sketch))
}
