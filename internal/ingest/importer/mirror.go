package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/ingest/age"
	"larkmoor.example/picket/internal/ingest/tree"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/validate"
)

// moves is the part of a loader that concerns files which have left their places.
type moves struct {
	plannedMoves *tree.Plan
	// deletions is all that is carried out of a plan with stale files that are refused.
	deletions  *tree.Plan
	renumbered []feedmoves.Renumbering
	// feed has the moves that feeds declare.
	feed *feedmoves.Load
	// movesOweCopies is as in picket.v1.DescribeDocumentsResponse.
	movesOweCopies bool
	// lateCuts are recorded after the puts, unless some have been left to another key.
	lateCuts []*picketv1.Transfer
	// successors is the files that stand where one has moved away from. They are put last: until
	// the moved file is stored, only the old record says where it went and what was retracted from it.
	// It also has the plan's PutLast.
	successors map[string]bool
	// stranded is the moved files that can't be put, because their walls can't be copied. unmovable says so.
	stranded  map[string]bool
	unmovable error
	// isDenied says that the key may not copy restrictions.
	isDenied bool
	// closed has the moves, as "type:id", that have changed what closes their new ids.
	closed map[tree.Move]bool
	// unread is set if the plan may lack links. The import then only closes access.
	unread *UnreadError
}

// leaveOldPlaces claims the roots' names, withdraws the documents of files that have gone or moved,
// and puts up the walls and levels of the moved ones at their new places.
func (l *loader) leaveOldPlaces(ctx context.Context) error {
	circumstances, err := l.circumstances(ctx)
	if err != nil {
		return err
	}
	plan, err := l.input.tree.Plan(ctx, circumstances)
	if err != nil {
		return err
	}
	hasDocuments := slices.ContainsFunc(l.input.ids, func(id string) bool { return id != "" })
	if !hasDocuments && l.export == nil && len(l.input.deleted.byID)+len(l.foreign)+len(l.input.bodiless) == 0 && l.input.rules.IsEmpty() && !l.input.tree.WasImported() {
		return errors.New("the files hold no documents and no permissions")
	}
	if err := l.dateFeeds(ctx); err != nil {
		return err
	}
	if l.refused, err = l.dateTexts(ctx, plan, circumstances.Now); err != nil || len(l.refused) > 0 {
		l.plannedMoves, l.deletions = &tree.Plan{}, plan.Deletions()
		return err
	}
	if len(plan.Unread) > 0 {
		l.plannedMoves, l.unread = &tree.Plan{}, &UnreadError{plan.Unread}
		l.refused = []age.Stale{{File: plan.Unread[0], Why: "it can't be compared"}}
		return nil
	}
	if err := l.readMoves(ctx); err != nil {
		return err
	}
	if l.movesRefused != nil {
		l.plannedMoves, l.deletions, l.refused = &tree.Plan{}, plan.Deletions(), []age.Stale{{Why: "its moves are refused"}}
		return nil
	}
	if err := l.saveRoots(ctx, plan); err != nil {
		return err
	}
	if plan, err = l.askAbout(ctx, plan, circumstances); err != nil {
		return err
	}
	l.plannedMoves, l.successors, l.closed = plan, setOf(plan.PutLast), map[tree.Move]bool{}
	moved := map[string]bool{}
	for _, file := range plan.Withdrawals {
		moved[file.GetDocumentId()] = true
		if file.GetMovedTo() != "" && l.input.tree.Has(file.GetDocumentId()) {
			l.successors[file.GetDocumentId()] = true
		}
	}
	l.report.Withdrawn, l.report.Moved = len(plan.Removed), len(moved)-len(plan.Removed)
	l.warnOf(plan)
	// Once a withdrawal names a stored document as the new place, no later run sees a move to finish.
	if err := l.carryRestrictions(ctx, false); err != nil {
		return err
	}
	plan.Withdrawals = slices.DeleteFunc(plan.Withdrawals, func(file *picketv1.WithdrawFilesRequest_File) bool {
		return l.stranded[file.GetDocumentId()] && !l.successors[file.GetDocumentId()]
	})
	for _, file := range plan.Withdrawals {
		if l.stranded[file.GetMovedTo()] && l.input.tree.Serves(file.GetMovedTo()) {
			file.MovedTo = ""
		}
	}
	if err := l.endOldIDs(ctx); err != nil {
		return err
	}
	l.warnOfRenumbered()
	l.lateCuts = plan.PutOffCuts()
	return l.withdrawMoved(ctx, plan)
}

func (l *loader) saveRoots(ctx context.Context, plan *tree.Plan) error {
	for changes := range slices.Chunk(plan.Roots, validate.MaxItems) {
		_, err := patiently(
			ctx,
			l.cluster.SaveRoots,
			&picketv1.SaveRootsRequest{Changes: changes, RequestId: rand.Text()},
		)
		if l.noteWrite(err); isConflict(err) {
			return fmt.Errorf("another import of a folder or file with the same name got in first: %w", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// withdraw records the transfers first, since no later run could find those of a file that is withdrawn.
func (l *loader) withdraw(ctx context.Context, plan *tree.Plan) error {
	send := func(req *picketv1.WithdrawFilesRequest) error {
		req.RequestId = rand.Text()
		_, err := patiently(ctx, l.cluster.WithdrawFiles, req)
		l.noteWrite(err)
		return err
	}
	for _, transfers := range inBatches(plan.Transfers) {
		err := refusal.InHalves(transfers, func(some []*picketv1.Transfer) error { return send(&picketv1.WithdrawFilesRequest{Transfers: some}) })
		if err != nil {
			return err
		}
	}
	for files := range slices.Chunk(plan.Withdrawals, batchItems) {
		err := refusal.InHalves(files, func(some []*picketv1.WithdrawFilesRequest_File) error {
			return send(&picketv1.WithdrawFilesRequest{Files: some})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// carryRestrictions gives the moved files and folders what closed their old ids. placed
// says that the import's rows are written, so that all of them are in their new folders.
func (l *loader) carryRestrictions(ctx context.Context, placed bool) error {
	return l.carry(ctx, l.copiesFor(placed))
}

func (l *loader) carry(ctx context.Context, copies []*picketv1.CopyRestrictions) error {
	changed, err := l.copyRestrictions(ctx, copies)
	for i, c := range copies[:len(changed)] {
		if changed[i] {
			l.closed[tree.Move{From: c.GetFrom(), To: c.GetTo()}] = true
		}
	}
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		return err
	}
	l.isDenied = true
	moved := maps.Clone(l.successors)
	for _, carry := range l.plannedMoves.Moves {
		if carry.CanWait && len(l.plannedMoves.FolderMoves) == 0 { // the register keeps no moves of folders
			continue
		}
		moved[carry.To] = true
		if l.input.tree.Keeps(carry.To) {
			moved[carry.From] = true // only the giver's stored version shows a later run that the text has left
		}
	}
	l.strand(moved)
	return nil
}

// strand leaves some ids to another key.
func (l *loader) strand(moved map[string]bool) {
	maps.Copy(moved, l.stranded)
	if len(moved) > 0 {
		l.stranded, l.unmovable = moved, fmt.Errorf("these files are not loaded, because they or their text "+
			"came from another place: %s. "+
			"Their walls and levels must move too, which this key may not do. All else is loaded. "+
			"To finish, import again with a key that has the scope permissions as well as documents",
			some(slices.Sorted(maps.Keys(moved)), len(moved)))
	}
}

// copiesFor lists what the permission store must learn of the plan.
func (l *loader) copiesFor(placed bool) (copies []*picketv1.CopyRestrictions) {
	plan, isPlacedPass := l.plannedMoves, placed
	add := func(kind string, c tree.Carry, placed bool) {
		byPath := l.input.tree.IsByPath(c.From, c.To)
		copies = append(copies, &picketv1.CopyRestrictions{
			From: kind + c.From, To: kind + c.To, Placed: placed, Guessed: !c.Exact,
			Vacated: c.Vacated, Refilled: !c.Vacated && c.From != c.To, FromVersion: c.RefilledAfter, Anew: c.Withholds,
			Unchanged: kind == "doc:" && l.input.tree.Keeps(c.To), Provisional: c.Provisional,
			Afresh: !isPlacedPass && kind == "doc:" && l.isUnderWay(c),
			Strict: c.From != c.To && !byPath, Declared: c.From != c.To && byPath && !c.Provisional, // rule 1 is certain either way
		})
	}
	for _, id := range plan.ReusedFolders {
		add("folder:", tree.Carry{Move: tree.Move{From: id, To: id}, Exact: true}, false)
	}
	for _, id := range plan.Reused {
		add("doc:", tree.Carry{Move: tree.Move{From: id, To: id}, Exact: true}, false)
	}
	for _, id := range plan.Replaced {
		add("doc:", tree.Carry{Move: tree.Move{From: id, To: id}}, false)
	}
	for _, id := range plan.Unrelated {
		if !placed { // by then, links may have come with the new file
			copies = append(copies, &picketv1.CopyRestrictions{From: "doc:" + id, To: "doc:" + id, Refilled: true})
		}
	}
	for _, carry := range plan.FolderMoves {
		add("folder:", carry, placed && !carry.Empty)
	}
	// A name passes on its earlier ids before another file brings its own.
	for _, refilled := range []bool{true, false} {
		for _, carry := range plan.Moves {
			if refilled != carry.Vacated && (placed || !carry.Joins) {
				add("doc:", carry, placed || l.input.tree.Serves(carry.To))
			}
		}
	}
	return append(copies, l.feedCopies(placed)...)
}

// finishMoves also copies the walls that went up at the old places while the import ran.
func (l *loader) finishMoves(ctx context.Context) error {
	copies := l.copiesFor(true)
	for _, c := range copies {
		c.Afresh = l.isFromEditedFile(c)
	}
	if err := l.carry(ctx, copies); err != nil || len(l.successors) == 0 {
		return err
	}
	return l.putDocuments(ctx, "files in the places of moved ones", all)
}
