package feedmoves

import (
	"bytes"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
)

// describedAtOnce is how many ids one call asks about.
const describedAtOnce = 1000

// Declared is a Load with the records of its documents, from which follows what the permission store must learn.
type Declared struct {
	*Load
	// records has those of the moves' ids, and of all that those have moved to.
	records map[string]*picketv1.StoredDocument
}

// Declare takes what Describe has found for the ids that the lines have and name.
func Declare(lines map[string]Line, records map[string]*picketv1.StoredDocument, applied []*picketv1.Move) *Declared {
	ids := map[string]ID{}
	for id, doc := range records {
		ids[id] = ID{
			Version: doc.GetVersion(), MovedAt: TimeOf(doc.GetMovedAt()), FirstUsedThen: doc.GetFirstUsedThen(), StayedAt: TimeOf(doc.GetStayedAt()),
		}
	}
	return &Declared{New(lines, ids, applied), records}
}

// Changes returns a Line's field of that name, from the digest of its document. The record may be nil.
func Changes(record *picketv1.StoredDocument, digest []byte) bool {
	return (!record.GetRetracted() || record.GetWithdrawn()) && !bytes.Equal(record.GetDigest(), digest)
}

// Describe returns the records of some documents and of all that those have moved to, and the moves from them.
func Describe(
	ids map[string]bool, describe func(*picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error),
) (stored map[string]*picketv1.StoredDocument, applied []*picketv1.Move, _ error) {
	stored = map[string]*picketv1.StoredDocument{}
	asked, wanted := maps.Clone(ids), slices.Sorted(maps.Keys(ids))
	ask := func(id string) {
		if !asked[id] {
			asked[id], wanted = true, append(wanted, id)
		}
	}
	for len(wanted) > 0 {
		req := &picketv1.DescribeDocumentsRequest{DocumentIds: wanted[:min(len(wanted), describedAtOnce)], Moves: true}
		wanted = wanted[len(req.DocumentIds):]
		resp, err := describe(req)
		if err != nil {
			return nil, nil, err
		}
		for _, doc := range resp.GetDocuments() {
			stored[doc.GetId()] = doc
			for _, id := range possibleNextIDs(doc) {
				ask(id)
			}
		}
		for _, m := range resp.GetMoves() {
			applied = append(applied, m)
			ask(m.GetTo())
		}
	}
	return stored, applied, nil
}

// Has reports whether the input has a document with an id that its moves lead to or from.
func (d *Declared) Has(id string) bool {
	_, ok := d.lines[id]
	return ok
}
