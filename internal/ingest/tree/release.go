package tree

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/source"
)

// This file deals with what release 0.1.0 left behind.

// duplicateLikeness is how much text a document must share with the file that its id names, which may have been edited since.
const duplicateLikeness = 0.35

// withdrawDuplicates finds the second documents that the release made of a file, when a subfolder or the
// file alone was imported too: "home/v.md" and "v.md" beside "hb/home/v.md". Each counts as moved to the file's id.
func (t *Tree) withdrawDuplicates(ctx context.Context, gone map[string]bool, plan *Plan) error {
	originals := map[string][]string{}
	for _, id := range slices.Sorted(maps.Keys(t.stored)) {
		if !isUnclaimed(t.stored[id]) || !gone[id] && !t.hasText(id) {
			continue
		}
		for _, rest, ok := strings.Cut(id, "/"); ok; _, rest, ok = strings.Cut(rest, "/") {
			if name, _, _ := strings.Cut(rest, "/"); t.roots.named(name) == nil {
				originals[rest] = append(originals[rest], id)
			}
		}
	}
	found, err := t.catalog.Describe(ctx, slices.Sorted(maps.Keys(originals)), true)
	if err != nil {
		return err
	}
	found = slices.DeleteFunc(found, func(doc *picketv1.StoredDocument) bool {
		return !isUnclaimed(doc) || !isServed(doc)
	})
	var compared []string
	for _, doc := range found {
		compared = append(compared, originals[doc.GetId()]...)
	}
	if err := t.makeSketches(ctx, compared); err != nil {
		return err
	}
	for _, doc := range found {
		original, best := "", duplicateLikeness
		for _, id := range originals[doc.GetId()] {
			if likeness := t.likenessOf(doc, id); likeness >= best {
				original, best = id, likeness
			}
		}
		if original != "" {
			t.withdrawDuplicate(doc, original, plan)
		}
	}
	return nil
}

// likenessOf compares a document with another, both as that is stored and as its file is now.
func (t *Tree) likenessOf(doc *picketv1.StoredDocument, id string) float64 {
	likeness := sketchOf(doc).Likeness(sketchOf(t.stored[id]))
	if t.hasText(id) {
		return max(likeness, sketchOf(doc).Likeness(t.files[id].sketch))
	}
	return likeness
}

func (t *Tree) withdrawDuplicate(doc *picketv1.StoredDocument, original string, plan *Plan) {
	file := &picketv1.WithdrawFilesRequest_File{DocumentId: doc.GetId(), Version: doc.GetVersion()}
	if t.hasText(original) {
		file.MovedTo, file.Guessed = original, true
		plan.Moves = append(plan.Moves, Carry{Move: Move{doc.GetId(), original}, Vacated: true, Succeeds: true})
	}
	plan.Withdrawals, plan.Duplicates = append(plan.Withdrawals, file), append(plan.Duplicates, doc.GetId())
}

// mayBeErased reports whether a new file has as many chunks as a document that the release retracted, and whose text it
// erased. Later imports than a root's first look only in the document's folder.
func (m *matcher) mayBeErased(from, to string) bool {
	name, _, _ := strings.Cut(from, "/")
	if r := m.roots.named(name); (r == nil || r.recorded != nil) && path.Dir(from) != path.Dir(to) {
		return false
	}
	file, chunks := m.files[to], int(m.stored[from].GetChunks())
	if file.releaseChunks == 0 {
		file.releaseChunks = source.ReleaseChunks(file.path)
	}
	return file.releaseChunks == chunks || file.chunks == chunks
}
