package loading

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
)

// Copies returns the writes that the permission store must have before a planned put, in order.
func (p *Plan) Copies() [][]*picketv1.PermissionChange {
	var unplaced, placed []*picketv1.CopyRestrictions
	for _, move := range p.renumberings {
		unplaced, placed = append(unplaced, move.Copy(false)), append(placed, move.Copy(true))
	}
	return slices.Concat(feedmoves.Writes(p.inDoubt), feedmoves.Writes(unplaced), feedmoves.Writes(placed))
}

// Stays returns the writes that the permission store must have after a planned put.
func (s Service) Stays(ctx context.Context, p *Plan) ([][]*picketv1.PermissionChange, error) {
	if p.moves == nil {
		return nil, nil
	}
	copies, err := p.moves.Stays(func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		return s.DescribeDocuments(ctx, req)
	})
	return feedmoves.Writes(copies), err
}

// renumberingsOf returns what the permission store has yet to learn of a request's moves. A request whose conditions fail
// does nothing at all, so it must copy nothing either.
func renumberingsOf(req *picketv1.PutDocumentsRequest, steps []step, stored records) ([]feedmoves.Renumbering, error) {
	setting := feedmoves.Setting{HasOtherText: map[string]bool{}}
	for _, doc := range req.GetDocuments() {
		setting.HasOtherText[doc.GetId()] = slices.ContainsFunc(doc.GetTextFrom(), func(from string) bool { return !slices.Contains(doc.GetMovedFrom(), from) })
	}
	found := stored.moves.Renumberings(setting)
	if conflicts := foreseenConflicts(steps, stored); len(found) > 0 && len(conflicts) > 0 {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%s", refusal.List(conflicts))
	}
	return found, nil
}
