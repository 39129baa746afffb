package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Package feedmoves has the rule for a feed's moved_from and moved_at. This file gives it the input, and what the cluster knows.

func (l *loader) readMoves(ctx context.Context) (*feedmoves.Declared, error) {
	named := map[string]bool{}
	for id := range l.input.digests {
		named[id] = true
		for _, from := range l.input.giversOf(id) {
			named[from] = true
		}
	}
	stored, applied, err := feedmoves.Describe(named, func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		return patiently(ctx, l.cluster.DescribeDocuments, req)
	})
	if err != nil {
		return nil, err
	}
	digests, err := l.digestsOfOldIDs(ctx, applied)
	if err != nil {
		return nil, err
	}
	maps.Copy(digests, l.input.digests)
	lines := map[string]feedmoves.Line{}
	for _, id := range l.input.ids {
		if doc := stored[id]; named[id] || doc != nil {
			lines[id] = feedmoves.Line{From: l.input.movedFrom[id], At: l.input.movedAt[id], Changes: feedmoves.Changes(doc, digests[id])}
		}
	}
	return feedmoves.Declare(lines, stored, applied), nil
}

// digestsOfOldIDs reads the input again if it repeats a move without a time, since it then matters whether the old id changes.
func (l *loader) digestsOfOldIDs(ctx context.Context, applied []*picketv1.Move) (map[string][]byte, error) {
	digests, wanted := map[string][]byte{}, map[string]bool{}
	for _, m := range applied {
		if l.input.movedAt[m.GetTo()] == feedmoves.Undated && len(l.input.movedFrom[m.GetTo()]) > 0 && l.input.digests[m.GetFrom()] == nil {
			wanted[m.GetFrom()] = true
		}
	}
	return digests, l.rereadLines(ctx, wanted, func(doc *picketv1.Document, digest []byte) { digests[doc.GetId()] = digest })
}

// rereadLines gives the input's documents with some ids to a function, one at a time.
func (l *loader) rereadLines(ctx context.Context, wanted map[string]bool, take func(doc *picketv1.Document, digest []byte)) error {
	if !slices.ContainsFunc(l.input.ids, func(id string) bool { return wanted[id] }) {
		return nil
	}
	var mu sync.Mutex
	return eachBatch(ctx, l.input.sources, parallelPuts, func(b batch) error {
		for i, item := range b.items {
			if b.first+i >= len(l.input.ids) {
				return item.At.Wrap(errFileChanged)
			}
			if !wanted[l.input.ids[b.first+i]] {
				continue
			}
			doc, err := l.decode(ctx, item)
			if err != nil {
				return err
			}
			digest := fingerprint.Digest(doc)
			mu.Lock()
			take(doc, digest)
			mu.Unlock()
		}
		return nil
	})
}

// checkReaders refuses a repeat that may bring more of an old id's text to viewers whom that id lacks. Only a new move takes
// them away. An old id without any viewer is left out, since its feed has gone over to the new one.
func (l *loader) checkReaders(ctx context.Context, d *feedmoves.Declared) (ambiguous, _ error) {
	var objects []string
	for to := range l.input.movedFrom {
		for _, from := range d.MayBringMore(to) {
			objects = append(objects, "doc:"+from, "doc:"+to)
		}
	}
	access, err := catalog{l.session}.Access(ctx, objects, nil)
	if err != nil {
		return nil, err
	}
	var widening []string
	for i := 0; i < len(objects); i += 2 {
		old, next := access[objects[i]], access[objects[i+1]]
		isNew := func(viewer string) bool { return !slices.Contains(old.Viewers, viewer) }
		if old.Hidden || len(old.Viewers) > 0 && slices.ContainsFunc(next.Viewers, isNew) {
			widening = append(widening, fmt.Sprintf("%q to %q", objects[i][len("doc:"):], objects[i+1][len("doc:"):]))
		}
	}
	if slices.Sort(widening); len(widening) > 0 {
		ambiguous = &feedmoves.AmbiguousError{Why: "these moves have been loaded before, and their documents change, which may bring more " +
			"of the old id's text to viewers whom that id lacks: " + refusal.List(widening) +
			". Give each a moved_at if it does, and leave out its moved_from if it does not"}
	}
	return ambiguous, nil
}
