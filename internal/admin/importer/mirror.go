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
	"larkmoor.example/picket/internal/admin/importer/tree"
	"larkmoor.example/picket/internal/validate"
)

// catalog implements tree.Catalog.
type catalog struct{ *session }

func (c catalog) Describe(ctx context.Context, ids []string, makeSketches bool) ([]*picketv1.StoredDocument, error) {
	return c.describe(ctx, ids, &picketv1.DescribeDocumentsRequest{MakeSketches: makeSketches})
}

func (c catalog) WholeSketches(ctx context.Context, ids []string) ([]*picketv1.StoredDocument, error) {
	return c.describe(ctx, ids, &picketv1.DescribeDocumentsRequest{WholeSketches: true})
}

// describe sends a request for each batch of the ids.
func (c catalog) describe(
	ctx context.Context, ids []string, req *picketv1.DescribeDocumentsRequest,
) (docs []*picketv1.StoredDocument, err error) {
	ids = slices.DeleteFunc(ids, func(id string) bool { return validate.ID("id", id) != nil }) // no document has it
	for req.DocumentIds = range slices.Chunk(ids, batchItems) {
		resp, err := patiently(ctx, c.cluster.DescribeDocuments, req)
		if err != nil {
			return nil, err
		}
		docs = append(docs, resp.GetDocuments()...)
	}
	return docs, nil
}

func (c catalog) List(ctx context.Context, prefix string) (docs []*picketv1.StoredDocument, err error) {
	for page := uint32(0); ; {
		resp, err := patiently(
			ctx,
			c.cluster.DescribeDocuments,
			&picketv1.DescribeDocumentsRequest{Prefix: prefix, Page: page},
		)
		if docs, page = append(docs, resp.GetDocuments()...), resp.GetNextPage(); err != nil || page == 0 {
			return docs, err
		}
	}
}

// moves is the part of a loader that concerns files which have left their places.
type moves struct {
	plannedMoves *tree.Plan
	renumbered   []renumbering
	// successors is the files that stand where one has moved away from. They are put last: until
	// the moved file is stored, only the old record says where it went and what was retracted from it.
	successors map[string]bool
	// stranded is the moved files that can't be put, because their walls can't be copied. unmovable says so.
	stranded  map[string]bool
	unmovable error
}

// leaveOldPlaces claims the roots' names, withdraws the documents of files that have gone or moved,
// and puts up the walls and levels of the moved ones at their new places.
func (l *loader) leaveOldPlaces(ctx context.Context) error {
	plan, err := l.input.tree.Plan(ctx)
	if err != nil {
		return err
	}
	hasDocuments := slices.ContainsFunc(l.input.ids, func(id string) bool { return id != "" })
	if !hasDocuments && l.input.rules.Len() == 0 && !l.input.tree.WasImported() {
		return errors.New("the files hold no documents and no permissions")
	}
	if err := l.dateFeeds(ctx); err != nil {
		return err
	}
	if l.refused, err = l.dateTexts(ctx, plan); err != nil || len(l.refused) > 0 {
		l.plannedMoves = &tree.Plan{}
		return err
	}
	if l.renumbered, err = l.findRenumbered(ctx); err != nil {
		return err
	}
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
	l.plannedMoves, l.successors = plan, map[string]bool{}
	for _, file := range plan.Withdrawals {
		if file.GetMovedTo() != "" && l.input.tree.Has(file.GetDocumentId()) {
			l.successors[file.GetDocumentId()] = true
		}
	}
	l.report.Withdrawn, l.report.Moved = len(plan.Removed), len(plan.Withdrawals)-len(plan.Removed)
	if len(plan.Duplicates) > 0 {
		l.report.Warnings = append(l.report.Warnings, "withdrawn with their grants, as second copies of files "+
			"that have longer ids: "+some(plan.Duplicates, len(plan.Duplicates)))
	}
	if copies := plan.ExpiringCopies; len(copies) > 0 {
		l.report.Warnings = append(l.report.Warnings, "these files expire with the documents that their text "+
			"comes from, unless picket expire gives them another date: "+some(copies, len(copies)))
	}
	// Once a withdrawal names a stored document as the new place, no later run sees a move to finish.
	if err := l.carryRestrictions(ctx, false); err != nil {
		return err
	}
	for _, file := range plan.Withdrawals {
		if l.stranded[file.GetMovedTo()] && l.input.tree.Serves(file.GetMovedTo()) {
			file.MovedTo = ""
		}
	}
	return l.withdraw(ctx, plan)
}

// withdraw records the transfers first, since no later run could find those of a file that is withdrawn.
func (l *loader) withdraw(ctx context.Context, plan *tree.Plan) error {
	var requests []*picketv1.WithdrawFilesRequest
	for transfers := range slices.Chunk(plan.Transfers, batchItems) {
		requests = append(requests, &picketv1.WithdrawFilesRequest{Transfers: transfers, RequestId: rand.Text()})
	}
	for files := range slices.Chunk(plan.Withdrawals, batchItems) {
		requests = append(requests, &picketv1.WithdrawFilesRequest{Files: files, RequestId: rand.Text()})
	}
	for _, req := range requests {
		_, err := patiently(ctx, l.cluster.WithdrawFiles, req)
		if l.noteWrite(err); err != nil {
			return err
		}
	}
	return nil
}

// carryRestrictions gives the moved files and folders what closed their old ids. placed
// says that the import's rows are written, so that all of them are in their new folders.
func (l *loader) carryRestrictions(ctx context.Context, placed bool) error {
	plan, files := l.plannedMoves, l.input.tree
	var copies []*picketv1.CopyRestrictions
	for _, id := range plan.ReusedFolders {
		copies = append(copies, &picketv1.CopyRestrictions{From: "folder:" + id, To: "folder:" + id})
	}
	for _, id := range plan.Reused {
		copies = append(copies, &picketv1.CopyRestrictions{From: "doc:" + id, To: "doc:" + id})
	}
	for _, move := range plan.FolderMoves {
		copies = append(copies, &picketv1.CopyRestrictions{
			From: "folder:" + move.From, To: "folder:" + move.To, Placed: placed, Vacated: true,
			Guessed: !plan.Exact[move],
		})
	}
	moved := map[string]bool{}
	for _, move := range plan.Moves {
		moved[move.To] = true
		copies = append(copies, &picketv1.CopyRestrictions{
			From: "doc:" + move.From, To: "doc:" + move.To,
			Placed: placed || files.Serves(move.To), Vacated: files.HasLeft(move.From),
			Guessed: !plan.Exact[move], Refilled: !files.HasLeft(move.From),
		})
	}
	for _, r := range l.renumbered {
		moved[r.To] = true
		copies = append(copies, &picketv1.CopyRestrictions{
			From: "doc:" + r.From, To: "doc:" + r.To, Placed: placed || r.isServed,
			Vacated: !r.isRefilled, Refilled: r.isRefilled,
		})
	}
	err := l.copyRestrictions(ctx, copies)
	if connect.CodeOf(err) != connect.CodePermissionDenied {
		return err
	}
	if maps.Copy(moved, l.successors); len(moved) > 0 {
		l.stranded, l.unmovable = moved, fmt.Errorf("these files are not loaded, because they or their text "+
			"came from another place: %s. "+
			"Their walls and levels must move too, which this key may not do. All else is loaded. "+
			"To finish, import again with a key that has the scope permissions as well as documents",
			some(slices.Sorted(maps.Keys(moved)), len(moved)))
	}
	return nil
}

// finishMoves also copies the walls that went up at the old places while the import ran.
func (l *loader) finishMoves(ctx context.Context) error {
	if err := l.carryRestrictions(ctx, true); err != nil || len(l.successors) == 0 {
		return err
	}
	return l.putDocuments(ctx, "files in the places of moved ones", all)
}
