package loading

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// PlanPatch works out a validated request. The command has a put for each patch, with no version if that changes nothing,
// and the documents go with those. If it has a refusal instead, the store must still see it: a repeat gets the first answer.
// charge is told how much memory each document takes.
func (s Service) PlanPatch(
	ctx context.Context, req *picketv1.PatchDocumentsRequest, charge func(context.Context, int) error,
) (*wire.VersionCommand, []*picketv1.Document, error) {
	var ids []string
	for _, patch := range req.Patches {
		ids = append(ids, patch.DocumentId)
	}
	stored, err := s.readDocuments(ctx, ids)
	if err != nil {
		return nil, nil, err
	}
	cmd := &wire.VersionCommand{}
	for i, id := range ids {
		v := stored.of[id]
		if why := whyUnpatchable(req.Patches[i], v); why != "" {
			return &wire.VersionCommand{Refusal: why}, nil, nil
		}
		cmd.Seen = append(cmd.Seen, keys.AsSeen(id, v))
		next := proto.CloneOf(v)
		// Reinstate lifts nothing here, since the record keeps its retracted chunks.
		cmd.Puts = append(cmd.Puts, &wire.VersionCommand_Put{Id: id, Version: next, Patch: true, WholeRecord: true, Reinstate: true})
	}
	if err := s.readMarks(ctx, stored, func(string, *wire.Version) bool { return true }); err != nil {
		return nil, nil, err
	}
	var total atomic.Int64
	docs := make([]*picketv1.Document, len(ids))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelDocuments)
	for i, patch := range req.Patches {
		group.Go(func() (err error) {
			if docs[i], err = s.readToPatch(ctx, ids[i], stored.of[ids[i]]); err != nil {
				return err
			}
			next := cmd.Puts[i].Version
			keys.NotePatch(next, req.Touches && stored.notesTouches && isTouch(patch, docs[i], next))
			size := docs[i].SizeVT()
			if total.Add(int64(size)) > validate.MaxRequestBytes && len(ids) > 1 {
				return refusal.Invalid("the documents have over %d MiB of content; patch fewer at a time", validate.MaxRequestBytes>>20)
			}
			if err := charge(ctx, size); err != nil {
				return err
			}
			return admission.Compute(ctx, size, func(context.Context) error { return s.applyPatch(patch, docs[i], stored.of[ids[i]], cmd.Puts[i]) })
		})
	}
	err = group.Wait()
	for i, put := range cmd.Puts { // a patch that changes nothing still overtakes the writes that come late
		cmd.Seen[i].Confirms = put.Version == nil
	}
	return cmd, docs, err
}

func keysNamed(patch *picketv1.Patch) []string {
	return slices.Concat(patch.Remove, slices.Collect(maps.Keys(patch.Metadata)), slices.Collect(maps.Keys(patch.MetadataLists)))
}

func whyUnpatchable(patch *picketv1.Patch, v *wire.Version) string {
	switch id := patch.DocumentId; {
	case v.GetNumber() == 0:
		return fmt.Sprintf("there is no document %q", id)
	case v.Retracted || isEmptied(v):
		return fmt.Sprintf("%q is retracted or withdrawn, so it has no metadata", id)
	case patch.ExpectedVersion != nil && *patch.ExpectedVersion != v.Number:
		return fmt.Sprintf("%q is at version %d, not %d", id, v.Number, *patch.ExpectedVersion)
	}
	return ""
}

func (s Service) readToPatch(ctx context.Context, id string, v *wire.Version) (*picketv1.Document, error) {
	if keys.LabelUnchecked(id, v) {
		return nil, refusal.Unavailable(refusal.CatchingUp, "the metadata of %q has yet to be compared with its retracted text; nothing was done", id)
	}
	doc, err := s.Backend.Content(ctx, id, v)
	if _, served := partition(v, doc.GetChunks()); err != nil || slices.ContainsFunc(served, isErased) {
		return nil, cmp.Or(ctx.Err(), refusal.Unavailable(refusal.Unreachable, "the content of %q can't be read; nothing was done", id))
	}
	return doc, nil
}

// applyPatch changes a stored document and its put. v has all its marks. A value that has retracted text is withheld, as a put's is.
func (s Service) applyPatch(patch *picketv1.Patch, doc *picketv1.Document, v *wire.Version, put *wire.VersionCommand_Put) error {
	before := &picketv1.Document{Metadata: maps.Clone(doc.Metadata), MetadataLists: maps.Clone(doc.MetadataLists)}
	for _, key := range keysNamed(patch) {
		delete(doc.Metadata, key)
		delete(doc.MetadataLists, key)
	}
	proto.Merge(doc, &picketv1.Document{Metadata: patch.Metadata, MetadataLists: patch.MetadataLists})
	after, erased := &picketv1.Document{Metadata: doc.Metadata, MetadataLists: doc.MetadataLists}, content.Omission{}
	if v.Origin == wire.Version_ORIGIN_FILE { // each import names a file's values again, also those that were erased for their retracted text
		erased.Values = Erasable(v).Values
	}
	if proto.Equal(erased.From(before), erased.From(after)) {
		put.Version = nil
		return nil
	}
	if next := put.Version; keys.HasRetractions(v) || len(v.WithheldValues) > 0 {
		p := &past{debtors: []*debtor{s.newDebtor(put.Id, v)}}
		next.WithheldValues = fingerprint.Union(next.WithheldValues, p.stillWithheld(doc, next, false))
		next.WithheldValues = withheldValues(doc, v.Marks, next, next.TitleCheck)
	}
	put.Version.LabelErasure = nil // the new content never has what that erases
	return validate.Patched(doc)
}
