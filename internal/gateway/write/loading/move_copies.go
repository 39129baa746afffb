package loading

import (
	"context"
	"maps"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store/versions"
)

// This file says what the permission store must learn of a put's moves, and when. recording.go has the order.

// Copies returns the writes that the permission store must have before the plan's next step, in order.
func (p *Plan) Copies() [][]*picketv1.PermissionChange { return p.copies }

// Stays returns the writes that the permission store must have after a planned put.
func (s Service) Stays(ctx context.Context, p *Plan) ([][]*picketv1.PermissionChange, error) {
	if p.moves == nil {
		return nil, nil
	}
	copies, err := p.moves.Stays(s.describer(ctx))
	return feedmoves.Writes(copies), err
}

// planCopies says what the permission store must learn. again says that the version store has sent the request back.
func (s Service) planCopies(ctx context.Context, plan *Plan, req *picketv1.PutDocumentsRequest, steps []step, stored records, again bool) error {
	load, lines := req.GetLoad(), declaring(req)
	var due []*picketv1.Move
	for _, doc := range lines {
		due = append(due, stored.moves.Due(doc.GetId())...)
	}
	if load.GetOnlyMoves() && load.GetRestrictionsCopied() { // the caller takes the steps itself
		if load.GetMovesSettled() {
			plan.Command.Copied = owing(due)
		}
		return nil
	}
	isUnrecorded := stored.owesCopies && slices.ContainsFunc(due, stored.moves.IsUnrecorded)
	var own []feedmoves.Renumbering
	if len(lines) > 0 && (!load.GetRestrictionsCopied() || isUnrecorded || len(owing(due)) > 0 && !load.GetCopiedSinceRecorded()) {
		plan.moves, own = stored.moves.Load, renumberingsOf(req, stored)
	}
	if len(own) > 0 {
		if conflicts := foreseenConflicts(steps, stored); len(conflicts) > 0 { // such a request does nothing but leave its receipt
			*plan = *plan.Refused(refusal.List(conflicts))
			return nil
		}
	}
	if isUnrecorded {
		plan.copies, plan.Recording = feedmoves.Writes(feedmoves.CopiesAhead(own)), recording(plan.Command, due, stored.moves.Load)
		plan.steps, plan.stored = steps, stored
		return s.screenTakers(ctx, stored, plan.Recording, writtenBy(plan.Command))
	}
	plan.Command.Copied = owing(due)
	if stored.owesCopies && (again || len(lines) > 0) {
		others, err := s.finishOtherMoves(ctx, req, plan.Command)
		if err != nil {
			return err
		}
		own = slices.Concat(others, own)
	}
	var placed []*picketv1.CopyRestrictions
	for i := range own {
		own[i].OwesCopy = own[i].OwesCopy && stored.owesCopies
		placed = append(placed, own[i].Copy(true))
	}
	plan.copies = slices.Concat(feedmoves.Writes(copiesInDoubt(steps)), feedmoves.Writes(feedmoves.CopiesOwed(own)), feedmoves.Writes(placed))
	return nil
}

func renumberingsOf(req *picketv1.PutDocumentsRequest, stored records) []feedmoves.Renumbering {
	setting := feedmoves.Setting{HasOtherText: map[string]bool{}}
	for _, doc := range req.GetDocuments() {
		setting.HasOtherText[doc.GetId()] = slices.ContainsFunc(doc.GetTextFrom(), func(from string) bool { return !slices.Contains(doc.GetMovedFrom(), from) })
	}
	return stored.moves.Renumberings(setting)
}

// owing returns those of some moves that owe their copies.
func owing(moves []*picketv1.Move) (owed []*wire.VersionCommand_FeedMove) {
	for _, m := range moves {
		if m.GetOwesCopy() {
			owed = append(owed, &wire.VersionCommand_FeedMove{From: m.From, To: m.To, At: m.At})
		}
	}
	return owed
}

// A moveName tells one move from all others.
type moveName struct {
	from, to string
	at       int64
}

func namesOf(moves []*wire.VersionCommand_FeedMove) map[moveName]bool {
	names := map[moveName]bool{}
	for _, m := range moves {
		names[moveName{m.From, m.To, m.At}] = true
	}
	return names
}

// finishOtherMoves is for the moves that lead to a request's ids, and whose own requests have not made their copies, or not yet.
// It adds them to the command's copied, and returns those copies.
func (s Service) finishOtherMoves(
	ctx context.Context, req *picketv1.PutDocumentsRequest, cmd *wire.VersionCommand,
) (found []feedmoves.Renumbering, _ error) {
	var ids []string
	for _, doc := range req.GetDocuments() {
		ids = append(append(ids, doc.GetId()), giversOf(doc)...)
	}
	owed, err := versions.ReadOwedCopies(s.getter(ctx), ids)
	if err != nil {
		return nil, err
	}
	isOwn, named, linesAt := namesOf(cmd.Copied), map[string]bool{}, map[int64]map[string]feedmoves.Line{}
	for _, m := range owed {
		if isOwn[moveName{m.From, m.To, m.At}] {
			continue
		}
		if linesAt[m.At] == nil {
			linesAt[m.At] = map[string]feedmoves.Line{}
		}
		linesAt[m.At][m.To] = feedmoves.Line{From: append(linesAt[m.At][m.To].From, m.From), At: m.At}
		named[m.From], named[m.To], cmd.Copied = true, true, append(cmd.Copied, m)
	}
	records, moves, err := feedmoves.Describe(named, s.describer(ctx))
	if err != nil {
		return nil, err
	}
	for _, at := range slices.Sorted(maps.Keys(linesAt)) {
		found = append(found, feedmoves.NewLoad(linesAt[at], records, moves).Renumberings(feedmoves.Setting{})...)
	}
	// With no line, nothing says that an id is about to be in service again.
	return slices.DeleteFunc(found, func(r feedmoves.Renumbering) bool { return r.From == r.To }), nil
}

// describeMoves returns the moves from some ids.
func (s Service) describeMoves(ctx context.Context, ids []string) ([]*picketv1.Move, error) {
	moves, err := versions.ReadMoves(s.getter(ctx), ids)
	if err != nil {
		return nil, err
	}
	var newIDs []string
	for _, m := range moves {
		newIDs = append(newIDs, m.To)
	}
	owed, err := versions.ReadOwedCopies(s.getter(ctx), newIDs) // after the moves, so that a move which shows no debt has paid it
	owes := namesOf(owed)
	for _, m := range moves {
		m.OwesCopy = owes[moveName{m.From, m.To, m.At}]
	}
	return moves, err
}

func (s Service) describer(ctx context.Context) feedmoves.Describer {
	return func(req *picketv1.DescribeDocumentsRequest) (*picketv1.DescribeDocumentsResponse, error) {
		return s.DescribeDocuments(ctx, req)
	}
}
