package loading

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/validate"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/fingerprint"
)

// Copies returns the writes that the permission store must have before a planned put, in order.
func (s Service) Copies(ctx context.Context, req *picketv1.PutDocumentsRequest, plan *Plan) (writes [][]*picketv1.PermissionChange, _ error) {
	moves, err := s.renumberings(ctx, req, plan)
	if err != nil {
		return nil, err
	}
	var unplaced, placed []*picketv1.CopyRestrictions
	for _, move := range moves {
		unplaced, placed = append(unplaced, move.Copy(false)), append(placed, move.Copy(true))
	}
	for _, copies := range [][]*picketv1.CopyRestrictions{plan.inDoubt, unplaced, placed} {
		var changes []*picketv1.PermissionChange
		for _, c := range copies {
			changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_CopyRestrictions{CopyRestrictions: c}})
		}
		writes = slices.AppendSeq(writes, slices.Chunk(changes, validate.MaxItems))
	}
	return writes, nil
}

// renumberings returns the moves of a planned put that the permission store has yet to learn of. A put that is sure to
// be refused has none: its new ids may yet go to other documents, which must not find the walls there.
func (s Service) renumberings(ctx context.Context, req *picketv1.PutDocumentsRequest, plan *Plan) ([]feedmoves.Renumbering, error) {
	moves := func(put *wire.VersionCommand_Put) bool { return len(put.Moves) > 0 || put.ReusesAt != 0 }
	if !isFeed(req.GetLoad()) || req.GetLoad().GetRestrictionsCopied() || !slices.ContainsFunc(plan.Command.Puts, moves) {
		return nil, nil
	}
	named := map[string]bool{}
	for _, doc := range req.GetDocuments() {
		if declaresMove(doc) {
			for _, id := range append([]string{doc.GetId()}, giversOf(doc)...) {
				named[id] = true
			}
		}
	}
	stored, applied, err := feedmoves.Describe(named, func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		return s.DescribeDocuments(ctx, req)
	})
	if err != nil {
		return nil, err
	}
	lines, textFrom := map[string]feedmoves.Line{}, map[string][]string{}
	for i, doc := range req.GetDocuments() {
		id, record := doc.GetId(), stored[doc.GetId()]
		if expected := plan.Command.Puts[i].ExpectedVersion; expected != nil && *expected != record.GetVersion() {
			return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%q is at version %d, not %d", id, record.GetVersion(), *expected)
		}
		if named[id] || record != nil {
			changes := feedmoves.Changes(record, fingerprint.Digest(doc))
			lines[id] = feedmoves.Line{From: doc.GetMovedFrom(), At: feedmoves.TimeOf(doc.GetMovedAt()), Changes: changes}
			textFrom[id] = slices.DeleteFunc(slices.Clone(doc.GetTextFrom()), func(from string) bool { return slices.Contains(doc.GetMovedFrom(), from) })
		}
	}
	found := feedmoves.Declare(lines, stored, applied).Renumberings(textFrom, false)
	if len(found) > 0 && len(plan.conflicts) > 0 {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%s", refusal.List(plan.conflicts))
	}
	return found, nil
}
