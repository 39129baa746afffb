package backup

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// The store withdraws a feed's old ids when their document is retracted or expires first, but not for a list's raw writes.
// So the list names them itself. It goes by this cluster's links, since the old cluster may have given those ids to others.

// outOfService returns the documents of which a list leaves nothing to be served.
func outOfService(list []restriction) map[string]bool {
	docs := map[string]bool{}
	for _, r := range list {
		if r.Kind == kindDocument && r.Version > 0 || r.Kind == kindRetract && len(r.Chunks) == 0 || r.Kind == kindPurge {
			docs[r.Document] = true
		}
	}
	return docs
}

// listOldIDs comes after all other lines that withdraw a document or make it expire.
func (l *lister) listOldIDs(ctx context.Context) error {
	tracer, isOutOfService := l.newTracer(ctx), outOfService(l.list)
	withdraw := func(old versions.OldID, doc string) {
		if isOutOfService[old.ID] {
			return
		}
		isOutOfService[old.ID] = true
		// One that may be a document of its own is named as lacking its text.
		theirs := &document{version: &wire.Version{Retracted: old.Sure, Withdrawn: old.Sure}}
		r := restriction{Kind: kindDocument, Document: old.ID, Version: old.Record.Number, Value: theirs.entry().Value}
		l.add(r, "%q: withdraw it, since it is an old id of %q", old.ID, doc)
	}
	for _, doc := range l.retractedThere {
		delete(l.onlyMoved, doc)
	}
	for _, doc := range l.outdated {
		for _, old := range tracer.OldIDs(doc) {
			// What may be the rest of a split needs no more than that reads go on judging it by the id that has moved.
			if old.Sure || !l.onlyMoved[doc] || !slices.Contains(old.Record.PresentIds, doc) {
				withdraw(old, doc)
			}
		}
	}
	for _, r := range slices.Clone(l.list) {
		if r.Kind != kindDocument {
			continue
		}
		expires := recordOf(entry{key: r.recordKey(), value: r.Value}).Expires
		if expires == nil {
			continue
		}
		for _, old := range tracer.OldIDs(r.Document) {
			if keys.Postpones(expires, old.Record.Expires) {
				withdraw(old, r.Document)
			}
		}
	}
	// A withdrawn version has no chunks to retract. Their fingerprints are in the line for its record.
	l.list = slices.DeleteFunc(l.list, func(r restriction) bool {
		return r.Kind == kindRetract && len(r.Chunks) > 0 && isOutOfService[r.Document]
	})
	return tracer.Err()
}
