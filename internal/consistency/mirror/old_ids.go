package mirror

import (
	"encoding/binary"

	"larkmoor.example/picket/internal/consistency/access"
)

// mostOldIDs bounds those that one call judges, since changes wait meanwhile.
const mostOldIDs = 250_000

// IsOldID reports whether a feed has moved a document on from an id.
func (s *Snapshot) IsOldID(doc string) bool { return s.state.recordOf(doc).moved }

// ClosedOldIDs returns the content of old ids that only their present ones keep from the user. Shards take those for visible.
func (s *Snapshot) ClosedOldIDs() (contents []uint64) {
	judged := 0
	for p := 0; p < len(s.state.retractions) && judged < mostOldIDs; p++ {
		for doc := range s.state.retractions[p].PresentIDs {
			judged++
			i := s.state.document(doc)
			d, _ := s.state.documents.row(i)
			if own := s.documentChain(i); access.Admits(&s.user, own) && !access.Admits(&s.user, s.withPresentIDs(own, i, d)) {
				contents = append(contents, binary.LittleEndian.Uint64(d.content[:]))
			}
		}
	}
	return contents
}
