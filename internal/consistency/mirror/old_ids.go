package mirror

import (
	"encoding/binary"

	"larkmoor.example/picket/internal/consistency/access"
)

// Releases up to 0.3.1 left a feed's old ids in service. Nobody reads those, though their text stays in the index until the
// upgrade ends them, or a person has answered for them.

// servedVersion is version, as a user's read sees it.
func (s *state) servedVersion(i id, d *document) Version {
	latest := s.version(i, d)
	latest.Retracted = latest.Retracted || s.record(i, d).moved
	return latest
}

// mostOldIDs bounds those that one call judges, since changes wait meanwhile.
const mostOldIDs = 250_000

// IsOldID reports whether a feed has moved a document on from an id.
func (s *Snapshot) IsOldID(doc string) bool { return s.state.recordOf(doc).moved }

// ClosedOldIDs returns the content of old ids whose own rules admit the user. Shards take those for visible.
func (s *Snapshot) ClosedOldIDs() (contents []uint64) {
	judged := 0
	for p := 0; p < len(s.state.retractions) && judged < mostOldIDs; p++ {
		for doc := range s.state.retractions[p].PresentIDs {
			judged++
			i := s.state.document(doc)
			d, _ := s.state.documents.row(i)
			if access.Admits(&s.user, s.documentChain(i)) {
				contents = append(contents, binary.LittleEndian.Uint64(d.content[:]))
			}
		}
	}
	return contents
}
