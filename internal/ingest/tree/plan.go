package tree

import (
	"cmp"
	"context"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/schema/traceset"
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
	// Suspicions is the links that rules 2 to 4 have made. They must be recorded before anything passes over them.
	Suspicions []*picketv1.Suspicion
	// Retractions is the chunks of documents outside the import that have retracted text which has left its file.
	// Unreached is the documents with such text whose files are changed or elsewhere, so that its positions aren't known.
	Retractions []*picketv1.Retraction
	Unreached   []string
	// TwinRetractions is what has been retracted under another path of a share's file.
	TwinRetractions []*picketv1.Retraction

	// Unread is the documents that may have lost text to another file, and that can't be read. With any, the plan
	// may lack links, and must not be carried out. Uncompared is the others that can't be read.
	Unread, Uncompared []string
	// Waiting is the files that share text with so many restricted ones that they must not be put until a person answers.
	Waiting []string
	// Expiring is the files that get an earlier expiry with some text, other than by a rename.
	Expiring []string
	// PutLast is the files that need the marks of a subject, which their givers get only with their own puts.
	PutLast []string
	// TooSlow is the files that would take too long to compare with all retracted text.
	TooSlow []string
	// Forgetful is the files that have lost so much text that the store forgets the earliest.
	Forgetful []string

	// Register is the changes to the register of files without text. A nil deletes an entry.
	Register map[string]*Textless

	// quotations are, by file, those of its put.
	quotations map[string][]*picketv1.Quotation
	// matcher is what Doubts and Deletions need.
	matcher *matcher
}

// A Move is the old and the new id of a file or folder.
type Move struct{ From, To string }

// A Carry takes walls and a level from one id to another.
type Carry struct {
	Move
	// Exact says that the new id has just the old one's file or folder, unchanged. Only such a move may grant.
	Exact bool
	// Provisional says that the move is a question, and that one answer undoes what it brings.
	Provisional bool
	// Vacated says that nothing has the old id now.
	Vacated bool
	// Succeeds says that the old id's document is withdrawn in favour of the new one.
	Succeeds bool
	// Joins says that the new id is that of a third file, which is only renamed and so has a place of its own.
	Joins bool
	// Withholds says that the new id is an old edition, which must have no reader that the old id lacks.
	Withholds bool
	// RefilledAfter, unless it is 0, is the version of the old id that has left it to another file.
	RefilledAfter uint64
	// Empty says that the new id is a folder without files, which has no parent yet.
	Empty bool
	// CanWait says that the new id has no text, and that the register can keep the move for a later import.
	CanWait bool
}

// Circumstances is what a plan depends on besides the files and the cluster's records.
type Circumstances struct {
	Now time.Time
	// AsOf, unless it is zero, is the date that the operator has given the files.
	AsOf time.Time
	// HistoryOf returns a root's history, by its name as RootOf gives it.
	HistoryOf func(ctx context.Context, root string) (age.History, error)
	// Stock is what people have said links no files.
	Stock Stock
	// Answered has the documents and files without text whose questions people have answered.
	Answered map[string]Answer
	// Verdicts has the answers that are known to cover pairs of this import. The ids begin with their types.
	Verdicts map[Move]picketv1.Verdict
}

// Stock is traces, names as stem gives them, and folders' ids.
type Stock struct {
	Traces         traceset.Set
	Names, Folders map[string]bool
}

// An Answer is when a giver's question was answered, and the version that it had.
type Answer struct {
	Version uint64
	At      time.Time
}

// isAnswered reports whether a person has answered for a file since it vanished. An earlier answer was about something else.
func (c Circumstances) isAnswered(id string, version uint64, vanished time.Time) bool {
	answer, ok := c.Answered[id]
	return ok && answer.Version == version && !answer.At.Before(vanished)
}

// Plan must come after Note has been called for every file with text.
func (t *Tree) Plan(ctx context.Context, c Circumstances) (plan *Plan, err error) {
	m := t.newMatcher(ctx, c)
	plan = &Plan{Inherits: map[string][]string{}, TextFrom: map[string][]string{}, matcher: m}
	if plan.Roots, err = t.changedRoots(ctx); err != nil {
		return nil, err
	}
	if err := m.matchTexts(ctx); err != nil {
		return nil, err
	}
	if err := t.readOverlap(ctx); err != nil {
		return nil, err
	}
	m.linkTwins()
	x, err := m.readRegister(ctx)
	if err != nil {
		return nil, err
	}
	x.matchIdentities()
	x.matchBytes()
	x.matchPages()
	x.matchLate()
	x.noteNewFolders()
	m.findMissing()
	m.findMissingInOtherShares()
	m.suspectSampled()
	x.findMissing()
	plan.FolderMoves = x.folderMoves()
	x.followFolders(plan.FolderMoves)
	m.followPlaces(plan.FolderMoves)
	for _, id := range m.arrivals {
		x.linkOrigins(x.originsOf(id), id)
	}
	x.updateRegister(plan)
	x.inherit()
	x.repeatOwed()
	x.followUnloaded()
	m.findQuotations()

	if err := m.derive(plan); err != nil {
		return nil, err
	}
	m.askOfQuotations(plan)
	m.askOfFolders(plan)
	x.noteOwed(plan.Moves)
	x.noteCompared()
	plan.Register = x.changes
	m.retractOutside(plan)
	m.retractTwins(plan)
	if err := t.withdrawDuplicates(ctx, m.gone, plan); err != nil {
		return nil, err
	}
	leftBehind := m.findLeftBehind(plan.FolderMoves)
	m.withdrawRemoved(plan, leftBehind)
	m.recordCuts(plan)
	m.findUnread(plan)
	m.findReused(plan, x.before)
	return plan, cmp.Or(m.err, t.guard(plan, leftBehind))
}

// withdrawRemoved withdraws the documents whose files are found nowhere.
func (m *matcher) withdrawRemoved(plan *Plan, leftBehind map[string]string) {
	for _, id := range besides("", slices.AppendSeq(slices.Collect(maps.Keys(m.gone)), maps.Keys(leftBehind))) {
		doc := m.stored[id]
		if !isServed(doc) || m.movedTo[id] != "" {
			continue
		}
		plan.Removed = append(plan.Removed, id)
		plan.Withdrawals = append(plan.Withdrawals, &picketv1.WithdrawFilesRequest_File{DocumentId: id, Version: doc.GetVersion()})
		if !m.gone[id] && len(m.had(id)) > 0 {
			m.lost[id] = m.had(id)
		}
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
			if t.denied[id] != "" {
				return scope{}, false
			} else if s, is := byID[id]; is {
				found, ok = s, true // the outermost counts
			}
		}
		return found, ok
	}
}

// findGone returns the stored documents that the import covers, and has no text for.
func (t *Tree) findGone() map[string]bool {
	gone, scopeOf := map[string]bool{}, t.covering()
	for id := range t.stored {
		if t.hasText(id) || t.isKept(id) {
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
func (m *matcher) findReused(plan *Plan, register map[string]Textless) {
	t := m.Tree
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
		case m.isUnrelated(f.ID):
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

// isUnrelated reports whether a file is known to have no trace of the one that had its id before.
func (m *matcher) isUnrelated(id string) bool {
	return len(m.had(id)) > 0 && !m.tracesOf(id).Sampled && len(m.has(id)) > 0 && m.has(id).Count(m.had(id)) == 0
}

// addFoldersOf puts all the folders above an id in a set.
func (t *Tree) addFoldersOf(id string, folders map[string]bool) {
	for id = t.Parent(id); id != "" && !folders[id]; id = t.Parent(id) {
		folders[id] = true
	}
}
