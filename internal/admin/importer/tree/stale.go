package tree

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/admin/importer/age"
	"larkmoor.example/picket/internal/fingerprint"
)

// Likeness and transfers miss some of the ways in which a clause can go from one file to another. So a stale file may
// bring no text that another document has, unless the plan gives it that document's restrictions.

// Changes is what an import does to the files of one root, as package age needs it. A file's name there is its id.
type Changes struct {
	// Kept is the files that are stored as they are, and Suspect those that could bring an old version back.
	Kept, Suspect []age.File
	// Replaced is the stored versions whose files have changed or gone, and the moves of text out of them.
	Replaced []age.Digest
}

// Changes returns them by the root's name.
func (t *Tree) Changes(plan *Plan) map[string]*Changes {
	all := map[string]*Changes{}
	of := func(id string) *Changes {
		root := RootOf(id)
		if all[root] == nil {
			all[root] = &Changes{}
		}
		return all[root]
	}
	gone := t.gone()
	for _, f := range t.Files {
		if !t.hasText(f.ID) {
			continue
		}
		doc, changes := t.stored[f.ID], of(f.ID) // a root's history begins with its first import
		if doc == nil {
			continue
		}
		file := age.File{Name: f.ID, Modified: f.Modified, Digest: versionDigest(f.ID, t.files[f.ID].sketch)}
		isKept := !isVacant(doc) && sketchOf(doc) == t.files[f.ID].sketch
		if isKept {
			changes.Kept = append(changes.Kept, file)
		}
		if !isKept || len(doc.GetRetractedChunks()) > 0 { // chunks that were held back are judged again
			changes.Suspect = append(changes.Suspect, file)
		}
	}
	for id, doc := range t.stored {
		if !isVacant(doc) && (gone[id] || t.hasText(id) && sketchOf(doc) != t.files[id].sketch) {
			of(id).Replaced = append(of(id).Replaced, versionDigest(id, sketchOf(doc)))
		}
	}
	for _, transfer := range plan.Transfers {
		if from := transfer.GetFrom(); transfer.GetLeft() || transfer.GetOutright() {
			of(from).Replaced = append(of(from).Replaced, Move{from, transfer.GetTo()}.Digest())
		}
	}
	return all
}

// RootOf returns the name of a file's root. All roots that are single files count as one, with an empty name.
func RootOf(id string) string { return id[:max(0, strings.IndexByte(id, '/'))] }

// Digest stands for a move of text in the history of the giver's root.
func (m Move) Digest() age.Digest { return age.DigestOf(m.From, "\x00to\x00", m.To) }

func versionDigest(id string, sketch fingerprint.Sketch) age.Digest {
	return age.DigestOf(id, sketch.Bytes())
}

// PathOf returns where a file is.
func (t *Tree) PathOf(id string) string { return t.files[id].path }

// Doubts says, for each of some stale files that could lift a restriction, why it could.
func (t *Tree) Doubts(ctx context.Context, plan *Plan, stale []string) (map[string]string, error) {
	sources := map[string][]string{}
	for _, move := range plan.Moves {
		// A file on another host may be unchanged, and closed by grants alone. A guess that it has moved excuses nothing.
		if move.Vacated || !t.isOnOtherHost(move.From) {
			sources[move.To] = append(sources[move.To], move.From)
		}
	}
	// A file that is as it was stored, here or at the place that it moves from, brings no text.
	stale = slices.DeleteFunc(slices.Clone(stale), func(id string) bool {
		return slices.ContainsFunc(append(sources[id], id), func(place string) bool {
			return !isVacant(t.stored[place]) && sketchOf(t.stored[place]) == t.files[id].sketch
		})
	})
	if len(stale) == 0 {
		return nil, nil
	}
	stored, unread, err := t.readAllPassages(ctx)
	if err != nil {
		return nil, err
	}
	gained, holders := map[string]fingerprint.Passages{}, map[uint32][]string{}
	for _, id := range stale {
		gained[id] = t.files[id].passages
		for _, place := range sources[id] {
			gained[id] = gained[id].Without(stored[place])
		}
		if !isVacant(t.stored[id]) {
			gained[id] = gained[id].Without(stored[id])
		}
		for _, hash := range gained[id] {
			holders[hash] = nil
		}
	}
	fillHolders(holders, stored)
	doubts := map[string]string{}
	for id, passages := range gained {
		// A file that is back as it left has stood beside the others before, and the plan has what took its text since.
		isBack := t.stored[id].GetMovedTo() == "" && sketchOf(t.stored[id]) == t.files[id].sketch
		for _, hash := range passages {
			others := slices.DeleteFunc(slices.Clone(holders[hash]), func(holder string) bool {
				return holder == id || isBack && !hasRetracted(t.stored[holder], hash)
			})
			if len(others) > 0 && !t.isBoilerplate(holders[hash], id) {
				doubts[id] = fmt.Sprintf("it brings back text that is in %q, which may be restricted", others[0])
				for _, other := range others {
					delete(t.deletions, other) // the next import must find all of its sentences too
				}
			}
		}
		i := slices.IndexFunc(unread, func(other string) bool { return other != id && !slices.Contains(sources[id], other) })
		if i >= 0 && len(passages) > 0 && !isBack && doubts[id] == "" {
			doubts[id] = fmt.Sprintf("it brings back text that may be in %q, whose shard didn't answer", unread[i])
		}
	}
	return doubts, nil
}

// fillHolders names a few of the documents that have each sentence in holders.
func fillHolders(holders map[uint32][]string, stored map[string]fingerprint.Passages) {
	for _, id := range slices.Sorted(maps.Keys(stored)) {
		for _, hash := range stored[id] {
			if known, sought := holders[hash]; sought && len(known) < manyFiles {
				holders[hash] = append(known, id)
			}
		}
	}
}

// hasRetracted takes a sentence that the document has.
func hasRetracted(doc *picketv1.StoredDocument, hash uint32) bool {
	return doc.GetRetracted() && !doc.GetWithdrawn() || fingerprint.RetractedPassages(doc.GetSketch()).Has(hash) ||
		doc.GetHasRetractions() && fingerprint.RetractedPassages(doc.GetRetractedSketch()).Has(hash)
}

// A deletion withdraws a document whose file has gone, and has left nothing for another to inherit.
type deletion struct {
	file *picketv1.WithdrawFilesRequest_File
	cut  *picketv1.Transfer
}

// findDeletions passes over a root that is in a new place, and the files of a folder that may be.
func (m *matcher) findDeletions(plan *Plan) {
	m.deletions = map[string]deletion{}
	if len(plan.Roots) > 0 {
		return
	}
	for _, file := range plan.Withdrawals {
		id := file.GetDocumentId()
		_, isRemoved := slices.BinarySearch(plan.Removed, id)
		if isRemoved && len(m.linksFrom[id]) == 0 && !m.unread[id] &&
			!slices.ContainsFunc(plan.FolderMoves, func(folder Carry) bool { return isWithin(id, folder.From) }) {
			m.deletions[id] = deletion{file: file}
		}
	}
	for _, cut := range plan.Transfers {
		if d, ok := m.deletions[cut.GetFrom()]; ok {
			m.deletions[cut.GetFrom()] = deletion{d.file, cut}
		}
	}
}

// Deletions returns the part of the plan that is safe even if Doubts refuses the rest.
func (t *Tree) Deletions() *Plan {
	plan := &Plan{}
	for _, id := range slices.Sorted(maps.Keys(t.deletions)) {
		d := t.deletions[id]
		if plan.Withdrawals = append(plan.Withdrawals, d.file); d.cut != nil {
			plan.Transfers = append(plan.Transfers, d.cut)
		}
	}
	return plan
}

// readAllPassages returns the sentences of the documents of every root, retracted ones included. It leaves out the old
// places of moved files. unread lists the documents of which it has only a sample, though they are served.
func (t *Tree) readAllPassages(ctx context.Context) (all map[string]fingerprint.Passages, unread []string, err error) {
	if err := t.readOtherRoots(ctx); err != nil {
		return nil, nil, err
	}
	all = map[string]fingerprint.Passages{}
	var sampled []string
	for id, doc := range t.stored {
		if t.stored[doc.GetMovedTo()] != nil {
			continue
		}
		sample := fingerprint.ParsePassages(doc.GetSketch())
		all[id] = sample.Union(fingerprint.RetractedPassages(doc.GetSketch()))
		if doc.GetHasRetractions() {
			all[id] = all[id].Union(fingerprint.RetractedPassages(doc.GetRetractedSketch()))
		}
		switch {
		case t.hasText(id) && t.files[id].sketch == sketchOf(doc):
			all[id] = all[id].Union(t.files[id].passages)
		case isServed(doc) && (len(doc.GetSketch()) == 0 || sample.MayBeSample()):
			sampled = append(sampled, id)
		}
	}
	docs, err := t.catalog.WholeSketches(ctx, sampled)
	for _, doc := range docs {
		all[doc.GetId()] = all[doc.GetId()].Union(fingerprint.ParsePassages(doc.GetSketch()))
		if doc.GetUnread() {
			unread = append(unread, doc.GetId())
		}
	}
	slices.Sort(unread)
	return all, unread, err
}
