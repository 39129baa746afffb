package filetree

import (
	"context"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/text/traces"
)

// One share may be a folder of another, or have links into it. A file then has a document in each, and an import gives ours what
// people have put on the other. So a change to that is a reason for an import.

// An overlap is the last look at the other shares' documents that have the identities of this one's files.
type overlap struct {
	// digest stands for the restrictions of ids.
	ids    []string
	digest uint64
	// dueAt is zero if there are any.
	dueAt time.Time
}

// lookAtOverlap takes a twentieth of the time at most, as long as it finds none.
func (p *pass) lookAtOverlap(ctx context.Context) error {
	began := time.Now()
	if began.Before(p.overlap.dueAt) {
		return nil
	}
	shares := p.turn.Shares()
	if delete(shares, p.Name); len(shares) == 0 {
		p.overlap = overlap{}
		return nil
	}
	isOurs := map[uint64]bool{}
	for name, e := range p.walks[0] {
		if !e.IsDir && e.Number != "" && p.isDocument(name) {
			isOurs[traces.Identity(e.identity())] = true
		}
	}
	var found overlap
	for name := range shares {
		other := &Source{Config: connect.Config{Name: name, Cluster: p.Cluster}}
		v, err := other.lookAt(ctx, func(doc *picketv1.StoredDocument) bool { return isOurs[doc.GetFileIdentity()] })
		if err != nil {
			return err
		}
		for file := range v.served {
			found.ids, found.digest = append(found.ids, other.idOf(file)), found.digest+v.restrictionsOf(other, file)
		}
	}
	if len(found.ids) == 0 {
		const restFactor = 20
		found.dueAt = time.Now().Add(restFactor * time.Since(began))
	}
	p.overlap = found
	return nil
}
