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

// mayStay reports whether an old id may be the rest of a split, and needs no more than that reads go on judging it by
// its other part, which has only moved. If it were withdrawn, loads would take it for deleted.
func (l *lister) mayStay(old versions.OldID, doc string) bool {
	_, hasOnlyMoved := l.onlyMoved[doc]
	return hasOnlyMoved && !old.Sure && slices.Contains(old.Record.PresentIds, doc)
}

// A follower is an id that both clusters serve in the same version. Its line withdraws it only for its present ids there.
type follower struct {
	documentChange
	line string
}

// spareFollowers takes back the lines of those that may stay, if the moves of their other parts lead to all those ids.
func (l *lister) spareFollowers(tracer *versions.Tracer) {
	reached := map[string][]string{}
	for doc, moved := range l.onlyMoved {
		for _, old := range tracer.OldIDs(doc) {
			if l.mayStay(old, doc) {
				reached[old.ID] = append(reached[old.ID], moved.ends...)
			}
		}
	}
	spared := map[string]bool{}
	for _, f := range l.followers {
		isLacked := func(id string) bool {
			return !slices.Contains(f.ours.PresentIds, id) && !slices.Contains(reached[f.id], id)
		}
		spared[f.line] = !slices.ContainsFunc(f.theirs.PresentIds, isLacked)
		if i := slices.Index(l.outdated, f.id); spared[f.line] && f.outdatesOldIDs(l.origin.Earlier) {
			l.outdated = slices.Delete(l.outdated, i, i+1) // its old ids are the other part's too
		}
	}
	l.list = slices.DeleteFunc(l.list, func(r restriction) bool { return r.Kind == kindDocument && spared[r.line()] })
}

// addPresentIDs changes an id's record, and returns the writes by which the store finds it from those ids.
func addPresentIDs(id string, v *wire.Version, present []string) (entries []*wire.RawWrite_Entry) {
	for _, other := range present {
		if i, isKnown := slices.BinarySearch(v.PresentIds, other); !isKnown {
			v.PresentIds = slices.Insert(v.PresentIds, i, other)
			entries = append(entries, &wire.RawWrite_Entry{Key: keys.Under(keys.OldIDsPrefix(other), id)})
		}
	}
	return entries
}

// listOldIDs comes after all other lines that withdraw a document or make it expire.
func (l *lister) listOldIDs(ctx context.Context) error {
	tracer := l.newTracer(ctx)
	for _, doc := range l.retractedThere {
		delete(l.onlyMoved, doc)
	}
	l.spareFollowers(tracer)
	isOutOfService := outOfService(l.list)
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
	for _, doc := range l.outdated {
		for _, old := range tracer.OldIDs(doc) {
			if !l.mayStay(old, doc) {
				withdraw(old, doc)
			} else if moved := l.onlyMoved[doc]; moved.needsLinks {
				l.listPresentIDs(old.ID, moved.ends)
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
