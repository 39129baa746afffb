package tree

import (
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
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
	Moves, FolderMoves []Carry
	// Reused and ReusedFolders are the ids that something had moved away from, and that are in use again.
	Reused, ReusedFolders []string
	// Replaced is the ids whose files were deleted, and that have other text now. Unrelated is those that have none of the old.
	Replaced, Unrelated []string
	// Inherits and TextFrom are, by file, the moved_from and text_from of its put.
	Inherits, TextFrom map[string][]string
	// Transfers is the text that has gone from one file to another, or to none.
	Transfers []*picketv1.Transfer
	// Guesses is the links that pass on restrictions, and are no plain renames.
	Guesses []Guess
	// Retractions is the chunks of documents outside the import that have retracted text which has left its file.
	// Unreached is the documents with such text whose files are changed or elsewhere, so that its positions aren't known.
	Retractions []*picketv1.Retraction
	Unreached   []string

	// Unread is the documents that may have lost text to another file, and that can't be read. With any, the plan
	// may lack links, and must not be carried out. Uncompared is the others that can't be read.
	Unread, Uncompared []string
	// Waiting is the text that files have gained from a damaged one outside the import. Nothing tells whether it was
	// copied or moved, so they must not be put.
	Waiting []Move
	// Templated is the files with text that others lose, and that so many have or had that it links none of them.
	Templated []string
	// Forgetful is the files that have lost so much text that the store forgets the earliest.
	Forgetful []string

	// Register is the changes to the register of files without text. A nil deletes an entry.
	Register map[string]*Textless
}

// A Move is the old and the new id of a file or folder.
type Move struct{ From, To string }

// A Carry takes walls and a level from one id to another.
type Carry struct {
	Move
	// Exact says that the move is certain. Any other is a guess, which may only close access.
	Exact bool
	// Vacated says that nothing has the old id now.
	Vacated bool
	// Succeeds says that the old id's document is withdrawn in favour of the new one.
	Succeeds bool
	// Joins says that the new id is that of a third file, which is only renamed and so has a place of its own.
	Joins bool
	// Regains says that the new id gains text which was cut out of it or moved away, and which the old id's file keeps.
	Regains bool
	// Predates, unless it is zero, says that the new id is an earlier edition of a file which lost text then, and that the
	// old id's file keeps that text.
	Predates time.Time
	// RefilledAfter, unless it is 0, is the version of the old id that has left it to another file.
	RefilledAfter uint64
	// Empty says that the new id is a folder without files, which has no parent yet.
	Empty bool
	// CanWait says that the new id has no text, and that the register can keep the move for a later import.
	CanWait bool
	// Hosted says that a folder goes into one that keeps served files of its own.
	Hosted bool
}

// A Guess is a link that the text of two files suggests.
type Guess struct {
	Move
	// Expires says that it brings an expiry forward.
	Expires bool
}

// Plan must come after Note has been called for every file with text.
func (t *Tree) Plan(ctx context.Context, historyOf Dater) (plan *Plan, err error) {
	plan = &Plan{Inherits: map[string][]string{}, TextFrom: map[string][]string{}}
	if plan.Roots, err = t.changedRoots(ctx); err != nil {
		return nil, err
	}
	m := t.newMatcher()
	if err := m.findLinks(ctx, plan); err != nil {
		return nil, err
	}
	if err := m.matchOldEditions(ctx, historyOf); err != nil {
		return nil, err
	}
	textless, err := m.matchTextless(ctx)
	if err != nil {
		return nil, err
	}
	if err := m.derive(plan); err != nil {
		return nil, err
	}
	m.retractOutside(plan)
	if err := t.withdrawDuplicates(ctx, m.gone, plan); err != nil {
		return nil, err
	}
	plan.FolderMoves = m.folderMoves(plan, textless)
	textless.followFolders(plan.FolderMoves)
	textless.finish(plan)
	leftBehind := m.findLeftBehind(plan.FolderMoves)
	for _, id := range slices.Sorted(maps.Keys(t.stored)) {
		if doc := t.stored[id]; (m.gone[id] || leftBehind[id] != "") && isServed(doc) && m.movedTo[id] == "" {
			plan.Removed = append(plan.Removed, id)
			plan.Withdrawals = append(plan.Withdrawals,
				&picketv1.WithdrawFilesRequest_File{DocumentId: id, Version: doc.GetVersion()})
		}
	}
	t.findReused(plan, m.isNewcomer, textless.before)
	m.findDeletions(plan)
	return plan, t.guard(plan, leftBehind)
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
		if t.hasText(id) || t.damaged[id] && !t.Has(id) {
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

// findReused fills in the plan's Reused, Replaced, Unrelated and ReusedFolders.
func (t *Tree) findReused(plan *Plan, isNewcomer func(id string) bool, register map[string]Textless) {
	vacated := map[string]bool{}
	for id, entry := range register {
		if entry.Moved {
			t.addFoldersOf(id, vacated)
		}
	}
	for id, doc := range t.stored {
		if doc.GetMovedTo() != "" {
			t.addFoldersOf(id, vacated)
		}
	}
	if len(vacated) > 0 {
		inUse := map[string]bool{}
		for id, doc := range t.stored {
			if isServed(doc) {
				t.addFoldersOf(id, inUse)
			}
		}
		for id, entry := range register {
			if !entry.Gone {
				t.addFoldersOf(id, inUse)
			}
		}
		maps.DeleteFunc(vacated, func(folder string, _ bool) bool { return inUse[folder] })
	}
	for _, f := range t.Files {
		switch doc := t.stored[f.ID]; {
		case !t.hasText(f.ID):
		case doc.GetMovedTo() != "":
			plan.Reused = append(plan.Reused, f.ID)
		case !doc.GetWithdrawn() || sketchOf(doc) == t.files[f.ID].sketch:
		case isNewcomer(f.ID):
			plan.Unrelated = append(plan.Unrelated, f.ID)
		default:
			plan.Replaced = append(plan.Replaced, f.ID)
		}
		for folder := f.ID; len(vacated) > 0 && folder != ""; {
			if folder = t.Parent(folder); vacated[folder] {
				plan.ReusedFolders = append(plan.ReusedFolders, folder)
				delete(vacated, folder)
			}
		}
	}
}

// addFoldersOf puts all the folders above an id in a set.
func (t *Tree) addFoldersOf(id string, folders map[string]bool) {
	for id = t.Parent(id); id != "" && !folders[id]; id = t.Parent(id) {
		folders[id] = true
	}
}
