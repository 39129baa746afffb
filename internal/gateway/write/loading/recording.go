package loading

import (
	"context"
	"slices"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/wire"
)

// A put with new moves takes four steps, by rule 3 of package feedmoves:
//
//  1. The first plan's Copies close the ids in service that the moves lead to.
//  2. Its Recording ends the old ids. The moves have now taken effect, and owe their copies.
//  3. The second plan's Copies are those.
//  4. Its Command stores the text, and says that they are made.
//
// If the put stops after the second step, the next put of a new id takes the third.

// recording returns the command for the new ones among a put's due moves. It depends on all that the put does.
func recording(put *wire.VersionCommand, due []*picketv1.Move, moves *feedmoves.Load) *wire.VersionCommand {
	cmd := &wire.VersionCommand{}
	for _, m := range due {
		if moves.IsUnrecorded(m) {
			cmd.Moves = append(cmd.Moves, &wire.VersionCommand_FeedMove{From: m.From, To: m.To, At: m.At, Pending: true})
		}
	}
	for _, p := range put.Puts {
		if p.Version == nil && p.Proof != nil { // the stored version is from after the move, which so doesn't end it
			cmd.Puts = append(cmd.Puts, &wire.VersionCommand_Put{Id: p.Id, Proof: p.Proof})
		}
	}
	for _, seen := range put.Seen {
		cmd.Seen = append(cmd.Seen, &wire.VersionCommand_Seen{Id: seen.Id, Number: seen.Number, Written: seen.Written, ExpiryWritten: seen.ExpiryWritten})
	}
	return cmd
}

// PlanAfter is Plan for a request whose earlier plan's Recording has been committed at a revision.
func (s Service) PlanAfter(ctx context.Context, req *picketv1.PutDocumentsRequest, earlier *Plan, revision uint64) (*Plan, error) {
	return s.plan(ctx, req, true, recorded{earlier, revision})
}

// recorded is a plan whose Recording has been committed. The zero value stands for none.
type recorded struct {
	*Plan
	revision uint64
}

// stillHolds reports whether a document's earlier step makes a version, from records that only the Recording has written since.
// That step is the better one: it could compare the text with the old ids', which the index now erases.
func (r recorded) stillHolds(position int, stored records) bool {
	if r.Plan == nil || !r.steps[position].load.writes {
		return false
	}
	return !slices.ContainsFunc(r.steps[position].read, func(id string) bool {
		then, now := r.stored.seen(id), stored.seen(id)
		return now.Written != then.Written && now.Written != r.revision || now.ExpiryWritten != then.ExpiryWritten && now.ExpiryWritten != r.revision
	})
}
