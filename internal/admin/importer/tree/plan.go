package tree

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/validate"
)

// A Plan is what must be written, besides the files, for the cluster to mirror them.
type Plan struct {
	Roots []*picketv1.SaveRootsRequest_Change
	// Withdrawals is the documents whose files have left their places.
	Withdrawals []*picketv1.WithdrawFilesRequest_File
	// Removed lists those of them that are served, and whose files are found nowhere.
	Removed []string
	// Duplicates lists those of them that release 0.1.0 made of a file that has another id.
	Duplicates []string
	// Moves and FolderMoves take walls and levels with them. An outer folder comes before those in it.
	Moves, FolderMoves []Move
	// Exact has those of them that are certain. Any other is a guess, which may only close access.
	Exact map[Move]bool
	// Reused and ReusedFolders are the ids that something had moved away from, and that are in use again.
	Reused, ReusedFolders []string
	// Inherits lists, by file, the documents whose retractions and expiry it takes: it was moved or copied from them.
	Inherits map[string][]string
	// Transfers is the text that has gone from one file to another.
	Transfers []*picketv1.Transfer
	// ExpiringCopies lists the files that take an earlier expiry from a document whose place they haven't taken.
	ExpiringCopies []string
}

// A Move is the old and the new id of a file or folder.
type Move struct{ From, To string }

// Plan must come after Note has been called for every file with text.
func (t *Tree) Plan(ctx context.Context) (plan *Plan, err error) {
	plan = &Plan{Inherits: map[string][]string{}}
	if plan.Roots, err = t.changedRoots(ctx); err != nil {
		return nil, err
	}
	gone := t.gone()
	movedTo, err := t.findMoves(ctx, gone, plan)
	if err != nil {
		return nil, err
	}
	others := map[string][]string{}
	for _, m := range plan.Moves {
		known := others[m.From]
		if first := movedTo[m.From]; first != "" && first != m.To && len(known) < validate.MaxMovedFrom {
			others[m.From] = append(known, m.To)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.stored)) {
		doc := t.stored[id]
		removed := gone[id] && isServed(doc) && movedTo[id] == ""
		if removed {
			plan.Removed = append(plan.Removed, id)
		}
		if removed || movedTo[id] != "" {
			plan.Withdrawals = append(plan.Withdrawals, &picketv1.WithdrawFilesRequest_File{
				DocumentId: id, Version: doc.GetVersion(), MovedTo: movedTo[id], AlsoMovedTo: others[id],
			})
		}
	}
	if err := t.withdrawDuplicates(ctx, gone, plan); err != nil {
		return nil, err
	}
	t.findReused(plan)
	t.findExpiringCopies(plan)
	plan.FolderMoves = t.folderMoves(plan)
	t.findExact(plan)
	return plan, t.guard(plan)
}

// findExact fills in the plan's Exact, and says which withdrawals are guessed. A file's move is exact if the same
// text is at a vacant id, and a folder's if such a file went with it and no other folder did.
func (t *Tree) findExact(plan *Plan) {
	plan.Exact = map[Move]bool{}
	sources := map[string]int{}
	for _, m := range plan.FolderMoves {
		sources[m.To]++
	}
	for _, m := range plan.Moves {
		if !t.hasText(m.To) || !isVacant(t.stored[m.To]) || t.files[m.To].sketch != sketchOf(t.stored[m.From]) {
			continue
		}
		plan.Exact[m] = true
		for m = (Move{t.Parent(m.From), t.Parent(m.To)}); sources[m.To] == 1; m = (Move{t.Parent(m.From), t.Parent(m.To)}) {
			plan.Exact[m] = true
		}
	}
	for _, file := range plan.Withdrawals {
		file.Guessed = file.GetMovedTo() != "" && slices.ContainsFunc(
			append([]string{file.GetMovedTo()}, file.GetAlsoMovedTo()...),
			func(to string) bool { return !plan.Exact[Move{file.GetDocumentId(), to}] })
	}
}

// covering returns the scope that each id lies in, as a function.
func (t *Tree) covering() func(id string) (scope, bool) {
	byID := map[string]scope{}
	for _, s := range t.scopes {
		byID[s.id] = s
	}
	return func(id string) (found scope, ok bool) {
		for ; id != "." && id != "/"; id = path.Dir(id) {
			if s, is := byID[id]; is {
				found, ok = s, true // the outermost counts
			}
		}
		return found, ok
	}
}

// gone returns the stored documents that the import covers, and has no text for.
func (t *Tree) gone() map[string]bool {
	gone, scopeOf := map[string]bool{}, t.covering()
	for id := range t.stored {
		if t.hasText(id) {
			continue
		}
		// A walk passes over hidden files, but one may have been imported by name.
		s, covered := scopeOf(id)
		if covered && (t.Has(id) || !strings.Contains(id[len(s.id):], "/.") || t.isOffDisk(id)) {
			gone[id] = true
		}
	}
	return gone
}

// folderMoves pairs each folder that has been left empty with the new one that its files went to.
func (t *Tree) folderMoves(plan *Plan) (moves []Move) {
	if len(plan.Moves) == 0 {
		return nil
	}
	before, after, left := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, file := range plan.Withdrawals {
		left[file.GetDocumentId()] = true
	}
	for id, doc := range t.stored {
		if isServed(doc) {
			t.addFoldersOf(id, before)
		}
		if isServed(doc) && !left[id] && (t.Has(id) || !t.isRootGone(id)) {
			t.addFoldersOf(id, after)
		}
	}
	for id := range t.files {
		t.addFoldersOf(id, after)
	}
	paired := map[Move]bool{}
	for _, m := range plan.Moves {
		for m = (Move{t.Parent(m.From), t.Parent(m.To)}); m.From != "" && m.To != "" && !after[m.From] && !before[m.To] && !paired[m]; {
			paired[m], moves = true, append(moves, m)
			m = Move{t.Parent(m.From), t.Parent(m.To)}
		}
	}
	slices.SortStableFunc(moves, func(a, b Move) int { return cmp.Compare(len(a.To), len(b.To)) })
	return moves
}

// findReused fills in the plan's Reused and ReusedFolders.
func (t *Tree) findReused(plan *Plan) {
	left := map[string]bool{}
	for id, doc := range t.stored {
		if doc.GetMovedTo() != "" {
			t.addFoldersOf(id, left)
		}
	}
	if len(left) > 0 {
		inUse := map[string]bool{}
		for id, doc := range t.stored {
			if isServed(doc) {
				t.addFoldersOf(id, inUse)
			}
		}
		maps.DeleteFunc(left, func(folder string, _ bool) bool { return inUse[folder] })
	}
	for _, f := range t.Files {
		if t.hasText(f.ID) && t.stored[f.ID].GetMovedTo() != "" {
			plan.Reused = append(plan.Reused, f.ID)
		}
		for folder := f.ID; len(left) > 0 && folder != ""; {
			if folder = t.Parent(folder); left[folder] {
				plan.ReusedFolders = append(plan.ReusedFolders, folder)
				delete(left, folder)
			}
		}
	}
}

// findExpiringCopies fills in the plan's ExpiringCopies.
func (t *Tree) findExpiringCopies(plan *Plan) {
	moved := map[Move]bool{}
	for _, move := range plan.Moves {
		moved[move] = true
	}
	for _, id := range slices.Sorted(maps.Keys(plan.Inherits)) {
		own := t.stored[id].GetExpiresAt()
		if slices.ContainsFunc(plan.Inherits[id], func(from string) bool {
			theirs := t.stored[from].GetExpiresAt()
			return theirs != nil && !moved[Move{from, id}] && (own == nil || theirs.AsTime().Before(own.AsTime()))
		}) {
			plan.ExpiringCopies = append(plan.ExpiringCopies, id)
		}
	}
}

// addFoldersOf puts all the folders above an id in a set.
func (t *Tree) addFoldersOf(id string, folders map[string]bool) {
	for id = t.Parent(id); id != "" && !folders[id]; id = t.Parent(id) {
		folders[id] = true
	}
}

func (t *Tree) isRootGone(id string) bool {
	name, _, _ := strings.Cut(id, "/")
	r := t.roots.named(name)
	return r != nil && !r.used && t.isOffDisk(name)
}
