package mirror

import "larkmoor.example/picket/internal/schema/keys"

// resaves has the documents of one partition whose text was last replaced, the latest first. In all partitions that is some
// thousands, or about twenty seconds' worth on a busy cluster. It is only a hint, and is not saved.
type resaves [4]struct {
	doc uint64
	// isAgain says that it was among them already.
	isAgain bool
}

func (r *resaves) note(doc uint64) {
	at := 0
	for at < len(r)-1 && r[at].doc != doc {
		at++
	}
	isAgain := r[at].doc == doc
	copy(r[1:at+1], r[:at])
	r[0].doc, r[0].isAgain = doc, isAgain
}

// IsOftenSaved reports whether a document's text has lately been replaced more than once.
func (s *Snapshot) IsOftenSaved(doc string) bool {
	r := &s.state.retractions[s.state.documents.number(s.state.documents.hash([]byte(doc)))]
	hash := keys.Hash(doc)
	for _, one := range r.resaves {
		if one.doc == hash {
			return one.isAgain
		}
	}
	return false
}
