package write

import (
	"cmp"
	"context"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/store/versions"
)

// A mover makes the writes that come before and after one put, for its moves, as an import without rows does.
// loading/recording.go has their order. It lasts through all of the put's attempts.
type mover struct {
	put    *write
	req    *picketv1.PutDocumentsRequest
	copies copyWrites
	// hasRecorded says that it has made moves take effect.
	hasRecorded bool
}

// plan returns the put's plan, once its moves have taken effect and its new ids have what closed the old ones.
func (m *mover) plan(ctx context.Context, replanned bool) (*loading.Plan, error) {
	planner := m.put.loadingSinceArrival()
	if replanned {
		planner = m.put.Loading()
	}
	plan, err := computePlan(ctx, func(ctx context.Context) (*loading.Plan, error) { return planner.Plan(ctx, m.req, replanned) })
	if err == nil && plan.Recording != nil {
		plan, err = m.record(ctx, plan, replanned)
	}
	if err != nil {
		return nil, err
	}
	return plan, m.copyRestrictions(ctx, plan.Copies())
}

func computePlan(ctx context.Context, compute func(context.Context) (*loading.Plan, error)) (plan *loading.Plan, err error) {
	err = admission.Compute(ctx, 0, func(ctx context.Context) error {
		plan, err = compute(ctx)
		return err
	})
	return plan, err
}

// record makes a plan's moves take effect, and returns the next plan.
func (m *mover) record(ctx context.Context, first *loading.Plan, replanned bool) (*loading.Plan, error) {
	isRepeat, err := false, error(nil)
	if m.req.RequestId != "" {
		isRepeat, err = m.put.hasReceipt(ctx)
	}
	var revision uint64
	if err == nil && !isRepeat {
		revision, err = m.commitRecording(ctx, first, replanned)
	}
	if err != nil {
		return nil, err
	}
	plan, err := computePlan(ctx, func(ctx context.Context) (*loading.Plan, error) {
		return m.put.Loading().PlanAfter(ctx, m.req, first, revision)
	})
	switch {
	case err != nil || plan.Recording == nil:
		return plan, err
	case isRepeat: // it was refused, or the id is another request's, and the store says which
		return plan.Refused("the first answer to this request_id has just been forgotten"), nil
	}
	return nil, refusal.Unavailable(versions.Replan, "other writes to the ids that the moves name got in first; send the request again")
}

func (m *mover) commitRecording(ctx context.Context, plan *loading.Plan, replanned bool) (revision uint64, _ error) {
	w, err := m.put.newWrite(ctx, token.Versions, &picketv1.PutDocumentsRequest{Load: m.req.Load})
	if err != nil {
		return 0, err
	}
	w.command.Bulk = m.put.command.Bulk
	kept, err := w.addCopies(ctx, w, plan.Recording, make([]*picketv1.Document, len(plan.Recording.Puts)), replanned)
	if err == nil {
		err = w.confirmKeeping(ctx)
	}
	if err == nil {
		err = m.copyRestrictions(ctx, plan.Copies())
	}
	if err != nil {
		return 0, err
	}
	w.command.Stamp = m.put.command.Stamp
	_, _, err = w.stageAndCommit(ctx, w, plan.Recording, kept)
	m.hasRecorded = m.hasRecorded || w.committed.Revision != 0
	return w.committed.Revision, err
}

// noteStays follows the put, and tells the permission store of the ids that it keeps in service after their moves.
func (m *mover) noteStays(ctx context.Context, plan *loading.Plan) error {
	writes, err := m.put.Loading().Stays(ctx, plan)
	if err == nil {
		err = m.copyRestrictions(ctx, writes)
	}
	if err == nil || len(plan.Copies()) == 0 { // a line that is only repeated doesn't depend on that store
		return nil
	}
	return refusal.Unavailable(refusal.CatchingUp, "the documents are stored, but the permission store has yet to learn "+
		"which ids stay in service: send the request again (%s)", refusal.Message(err))
}

func (m *mover) copyRestrictions(ctx context.Context, writes [][]*picketv1.PermissionChange) error {
	err := m.copies.write(ctx, m.put.Service, cmp.Or(m.req.GetLoad().GetSource(), keys.DefaultSource), writes)
	if len(m.copies.revisions) > 0 { // no snapshot may have the text without its restrictions
		m.put.command.Stamp = m.copies.last.Wire()
	}
	return err
}

// copyWrites is the writes by which one request has copied restrictions. The later ones are not late for the earlier.
type copyWrites struct {
	revisions []uint64
	last      token.Point
}

func (c *copyWrites) write(ctx context.Context, svc *Service, source string, writes [][]*picketv1.PermissionChange) error {
	send := func(changes []*picketv1.PermissionChange) error {
		arrived := ctx.Value(arrivalKey{}).(arrival)
		arrived.steps = c.revisions
		resp, err := svc.WritePermissions(context.WithValue(ctx, arrivalKey{}, arrived), &picketv1.WritePermissionsRequest{
			Changes: changes, Source: source, AllowUnknown: true, KeepPins: true,
		})
		if err != nil {
			return err
		}
		saved, err := svc.Tokens.Decode(resp.Token)
		if err == nil {
			c.last = saved.Pair[token.Permissions]
			c.revisions = append(c.revisions, c.last.Revision)
		}
		return err
	}
	for _, changes := range writes {
		if err := refusal.InHalves(changes, send); err != nil {
			return err
		}
	}
	return nil
}

// explain keeps a put that has done something from being refused as if it had done nothing.
func (m *mover) explain(err error) error {
	code, reason := connect.CodeOf(err), refusal.ReasonOf(err)
	isFinal := code != connect.CodeResourceExhausted && code != connect.CodeUnavailable && code != connect.CodeAborted
	switch {
	case reason == "" || reason == feedmoves.Ended, !m.hasRecorded && (isFinal || len(m.copies.revisions) == 0):
		return err
	case isFinal:
		code = connect.CodeAborted
	case code == connect.CodeResourceExhausted:
		code, reason = connect.CodeUnavailable, refusal.CatchingUp
	}
	rest := strings.NewReplacer("nothing was done", "no text was stored", "Nothing was done", "No text was stored").Replace(refusal.Message(err))
	if !m.hasRecorded {
		return refusal.New(code, reason, "the moves' restrictions have been copied, but the rest was refused: %s", rest)
	}
	return refusal.New(code, reason, "the moves have ended their old ids, but the rest was refused: %s", rest)
}
