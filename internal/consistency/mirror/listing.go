package mirror

import (
	"bytes"
	"context"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"larkmoor.example/picket/internal/consistency/access"
)

// users returns the ids of all who are known, in no order.
func (s *state) users() (ids []string) {
	s.principals.each(func(i id, _ *principal, _ *sets) {
		if user, ok := bytes.CutPrefix(s.principals.name(i), []byte("user:")); ok {
			ids = append(ids, string(user))
		}
	})
	return ids
}

// WhoCan returns the users who may see some of a document, sorted.
func (f *Frozen) WhoCan(ctx context.Context, doc string) (found []string, _ error) {
	i := f.state.document(doc)
	d, _ := f.state.documents.row(i)
	if f.heldChunks(i, d) == 0 {
		return nil, nil
	}
	users, work := f.state.users(), newEffort(ctx)
	slices.Sort(users)
	a := newAudience(work, f.state, users, f.Token.Time)
	admitted := bitset.New(a.size)
	a.admitted(admitted, bitset.New(a.size), a.rulesOfDocument(i))
	if work.err != nil {
		return nil, work.err
	}
	for position := range admitted.EachSet() {
		found = append(found, users[position])
	}
	return found, nil
}

// A Visible is a document that a user may see.
type Visible struct {
	ID      []byte
	Version uint64
	// Chunks counts those that are not retracted.
	Chunks uint32
}

// CanSee returns the documents of which a user may see some, sorted.
func (f *Frozen) CanSee(user string) (found []Visible) {
	snap, folders := f.state.snapshot(f.Token, user), map[uint32]access.Chain{}
	f.state.documents.each(func(i id, d *document, in *sets) {
		above, known := folders[d.parent]
		if !known {
			above = snap.folderChain(id(d.parent), 1)
			folders[d.parent] = above
		}
		if access.Admits(&snap.user, snap.withRule(above, documentOwner(i), &d.rule, in)) {
			if chunks := f.heldChunks(i, d); chunks > 0 {
				found = append(found, Visible{ID: f.state.documents.name(i), Version: f.state.record(i, d).number, Chunks: chunks})
			}
		}
	})
	slices.SortFunc(found, func(a, b Visible) int { return bytes.Compare(a.ID, b.ID) })
	return found
}

// heldChunks counts those that the version store's half of the rule allows.
func (f *Frozen) heldChunks(i id, d *document) uint32 {
	latest := f.state.servedVersion(i, d)
	if !latest.Holds(latest.FirstUnretracted(), f.Token.Time) {
		return 0
	}
	return latest.Chunks - uint32(len(latest.RetractedChunks))
}
