package tree

import (
	"fmt"
	"slices"
	"strings"

	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Two files may both have had a sentence before any import saw them, so that nothing records its way from one to the other.
// So a stale file may bring no text that another document has, unless the plan knows that the text has come from that.

// Changes is what an import does to the files of one root, as package age needs it. A file's name there is its id.
type Changes struct {
	// Kept is the files that are stored as they are, and Suspect those that could bring an old version back.
	Kept, Suspect []age.File
	// Waiting is those of Suspect that this import won't put. They must not go stale for that.
	Waiting []age.File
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
	gone, waits := plan.matcher.gone, map[string]bool{}
	for _, id := range plan.Waiting {
		waits[id] = true
	}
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
		if waits[f.ID] {
			changes.Waiting = append(changes.Waiting, file)
		}
	}
	for id, doc := range t.stored {
		if !isVacant(doc) && (gone[id] || t.hasText(id) && sketchOf(doc) != t.files[id].sketch) {
			of(id).Replaced = append(of(id).Replaced, versionDigest(id, sketchOf(doc)))
		}
	}
	for _, transfer := range plan.Transfers {
		if from := transfer.GetFrom(); transfer.GetLeft() {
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
func (p *Plan) Doubts(stale []string) (map[string]string, error) {
	m, doubts := p.matcher, map[string]string{}
	for _, id := range stale {
		if !isVacant(m.stored[id]) && m.isUnchanged(id) || m.formerName(id) != "" || m.whereabouts == nil {
			continue
		}
		// A file that is back as it left has stood beside the others before, and the plan has what took its text since.
		isBack := m.stored[id].GetMovedTo() == "" && m.isUnchanged(id)
		gained := m.gainedAt(id)
		for _, l := range m.linksTo[id] {
			if l.is(left) || l.isHome {
				gained = gained.Without(m.had(l.From))
			}
		}
		for _, t := range gained {
			w := m.whereabouts[t]
			others := slices.DeleteFunc(slices.Clone(w.keepers), func(other string) bool { return other == id || isBack && !w.retractors[other] })
			if len(others) > 0 && (!m.isOpen(t, id, nil) || len(w.keepers) <= fewHolders && m.mayLiftAny(others, id)) {
				doubts[id] = fmt.Sprintf("it brings back text that is in %q, which may be restricted", others[0])
			}
		}
		if unread := besides(id, m.unread); len(unread) > 0 && len(gained) > 0 && !isBack && doubts[id] == "" {
			doubts[id] = fmt.Sprintf("it brings back text that may be in %q, whose shard didn't answer", unread[0])
		}
	}
	return doubts, m.err
}

// mayLiftAny reports whether a file could undo a restriction of some others. While it has no viewers, nothing shows that they are theirs.
func (m *matcher) mayLiftAny(others []string, id string) bool {
	return len(m.viewersToCome(id)) == 0 || m.anyMayRestrict(others, id)
}

// fewHolders is how many files may have a sentence that is no form. If one of so few is restricted, it counts though another serves it.
const fewHolders = 2

// Deletions returns the part of a plan that is safe even if Doubts refuses the rest: the files that have gone, and have left
// nothing for another to inherit. It passes over a root that is in a new place, and the files of a folder that may be.
func (p *Plan) Deletions() *Plan {
	m, safe := p.matcher, &Plan{}
	isSafe := func(id string) bool {
		_, isRemoved := slices.BinarySearch(p.Removed, id)
		return isRemoved && len(p.Roots) == 0 && len(m.linksFrom[id]) == 0 && !m.tracesOf(id).Unread &&
			!slices.ContainsFunc(p.FolderMoves, func(folder Carry) bool { return isWithin(id, folder.From) })
	}
	for _, file := range p.Withdrawals {
		if isSafe(file.GetDocumentId()) {
			safe.Withdrawals = append(safe.Withdrawals, file)
		}
	}
	for _, cut := range p.Transfers {
		if isSafe(cut.GetFrom()) {
			safe.Transfers = append(safe.Transfers, cut)
		}
	}
	return safe
}
