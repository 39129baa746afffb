package mirror

import (
	"time"

	"larkmoor.example/picket/internal/schema/keys"
)

// A document is often saved once its text has been replaced so many times in a row, each within resaveGap of the last. Shards may
// then never have its latest version. With longer gaps it is merely late, which is no reason to spend a search's time.
const oftenSaves, resaveGap = 4, 2 * time.Second

// resaves has the documents of one partition whose text was last replaced, the latest first. It is only a hint, and is not saved.
type resaves [4]resave

type resave struct {
	doc   uint64
	at    time.Time
	inRow int
}

func (r *resaves) note(doc uint64, now time.Time) {
	at := 0
	for at < len(r)-1 && r[at].doc != doc {
		at++
	}
	next := resave{doc: doc, at: now, inRow: 1}
	if last := r[at]; last.doc == doc && now.Sub(last.at) < resaveGap {
		next.inRow += last.inRow
	}
	copy(r[1:at+1], r[:at])
	r[0] = next
}

func (r *resaves) isOften(doc uint64) bool {
	for i := range r {
		if r[i].doc == doc {
			return r[i].inRow >= oftenSaves
		}
	}
	return false
}

// IsOftenSaved reports whether a document's latest text came in such a row.
func (s *Snapshot) IsOftenSaved(doc string) bool {
	return s.state.retractions[s.state.documents.number(s.state.documents.hash([]byte(doc)))].resaves.isOften(keys.Hash(doc))
}
