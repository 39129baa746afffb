package loading

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/keys"
	"larkmoor.example/picket/internal/wire"
)

// A Plan is how one PutDocumentsRequest is to be written.
type Plan struct {
	// Command has a put for each document. One with no version does nothing. Each other
	// version that isn't retracted still needs its content, without the retracted chunks.
	Command *wire.VersionCommand
	// Token, if set, says that there is nothing to write, and covers what was found.
	Token string

	outcomes []*picketv1.LoadOutcome
}

// Response takes the token and the result of the plan's command.
func (p *Plan) Response(token string, versions []uint64) *picketv1.PutDocumentsResponse {
	if versions == nil {
		versions = make([]uint64, len(p.Command.Puts))
	}
	for i, outcome := range p.outcomes {
		// A repeated request finds what the first one wrote, and gets its result.
		if outcome.Kind == picketv1.LoadOutcome_KIND_UNCHANGED && versions[i] == 1 {
			outcome.Kind = picketv1.LoadOutcome_KIND_ADDED
		} else if outcome.Kind == picketv1.LoadOutcome_KIND_UNCHANGED && versions[i] > 1 {
			outcome.Kind = picketv1.LoadOutcome_KIND_REPLACED
		}
	}
	return &picketv1.PutDocumentsResponse{Token: token, Versions: versions, Outcomes: p.outcomes}
}

// A step is one document's share of a plan.
type step struct {
	put     *wire.VersionCommand_Put
	learned *wire.Version
	outcome *picketv1.LoadOutcome
	// read lists the records that the step depends on.
	read []string
}

// Plan works out a validated request. Most documents have no retractions, so a plain put is
// planned without reading the store unless it reinstates, or the store has sent it back (again).
func (s Service) Plan(ctx context.Context, req *picketv1.PutDocumentsRequest, again bool) (*Plan, error) {
	docs := req.GetDocuments()
	var stored records
	if req.GetLoad() != nil || again || slices.ContainsFunc(docs, (*picketv1.Document).GetReinstate) {
		var ids []string
		for _, doc := range docs {
			ids = append(append(ids, doc.GetId()), doc.GetMovedFrom()...)
		}
		var err error
		if stored, err = s.readRecords(
			ctx,
			&wire.GetRequest{Keys: keysOf(ids), RequestId: req.GetRequestId()},
		); err != nil {
			return nil, err
		}
	}
	steps := make([]step, len(docs))
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(parallelDocuments, len(docs)) {
		group.Go(func() (err error) {
			for i := worker; i < len(docs) && err == nil; i += parallelDocuments {
				steps[i], err = s.planDocument(ctx, req, docs[i], stored)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return s.assemble(steps, stored), nil
}

func (s Service) planDocument(
	ctx context.Context, req *picketv1.PutDocumentsRequest, doc *picketv1.Document, stored records,
) (step, error) {
	put := &wire.VersionCommand_Put{
		Id:              doc.GetId(),
		ExpectedVersion: doc.ExpectedVersion,
		NeverExpires:    doc.GetNeverExpires(),
		Reinstate:       doc.GetReinstate(),
		Version: &wire.Version{
			Chunks: uint32(len(doc.GetChunks())), Expires: Micros(doc.GetExpiresAt()), SourceVersion: doc.SourceVersion,
			Origin: wire.Version_ORIGIN_NAMED,
		},
	}
	if text := cmp.Or(doc.GetBasedOn(), req.GetBasedOn()); text != "" {
		basis, err := s.Backend.Point(text)
		if err != nil {
			return step{}, err
		}
		put.BasedOn = basis.Wire()
	}
	if req.GetLoad() != nil {
		return (&load{Service: s, Load: req.GetLoad(), doc: doc, put: put, stored: stored}).plan(ctx)
	}
	return s.planPut(ctx, doc, put, stored.of[doc.GetId()])
}

// Each put reads and writes all of its document's marks. So a document that programs retract and put again without
// end loses them past these bounds, and no load can then give it new text unasked. See journal/marks-without-end.md.
const manyVersions, mostMarkBytes = 64, 2 << 10

// planPut screens a plain put, and leaves it to the store to refuse it: a repeat must get the first answer.
func (s Service) planPut(
	ctx context.Context, doc *picketv1.Document, put *wire.VersionCommand_Put, latest *wire.Version,
) (step, error) {
	if !keys.HasRetractions(latest) {
		put.Unscreened = true
		return step{put: put}, nil
	}
	var p past
	// Without the old text the put can still go ahead: if that is unmarked, it needs reinstate anyway.
	_ = s.recall(ctx, &p, doc.GetId(), latest)
	put.Version.Forgotten = p.forgotten && !doc.GetReinstate()
	put.Revives = p.reinstate(doc.GetChunks())
	if latest.Number >= manyVersions && len(p.marks) > mostMarkBytes {
		p.marks, put.Version.Overflowed = nil, true
	}
	put.Version.Marks = p.marks
	if len(p.marks) > 0 || put.Version.Overflowed || latest.Overflowed {
		put.Version.RetractedAt, put.Version.RetractedSketch = latest.RetractedAt, latest.RetractedSketch
	}
	s.screenPutTitle(ctx, doc, put, latest)
	return step{put: put, read: []string{doc.GetId()}}, ctx.Err()
}

func (s Service) assemble(steps []step, stored records) *Plan {
	cmd := &wire.VersionCommand{}
	plan := &Plan{Command: cmd}
	writes := stored.repeated
	for _, step := range steps {
		cmd.Puts = append(cmd.Puts, step.put)
		if step.outcome != nil {
			plan.outcomes = append(plan.outcomes, step.outcome)
		}
		if step.put.Version == nil && step.learned == nil {
			continue
		}
		writes = true
		for _, id := range step.read {
			cmd.Seen = append(cmd.Seen, stored.seen(id))
		}
		if id := step.put.Id; step.learned != nil {
			cmd.Notes = append(
				cmd.Notes,
				&wire.VersionCommand_Note{Id: id, Number: stored.of[id].Number, Learned: step.learned},
			)
		}
	}
	if !writes {
		plan.Token = s.Backend.Token(stored.at)
	}
	return plan
}

// Micros rounds down, so that nothing outlives its expiry.
func Micros(t *timestamppb.Timestamp) *int64 {
	if t == nil {
		return nil
	}
	return new(t.AsTime().UnixMicro())
}
