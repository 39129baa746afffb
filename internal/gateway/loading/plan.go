package loading

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/fingerprint"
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
	notes   []*wire.VersionCommand_Note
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
			ids = append(append(ids, doc.GetId()), giversOf(doc)...)
		}
		var err error
		if stored, err = s.readRecords(
			ctx,
			&wire.GetRequest{Keys: keysOf(ids), RequestId: req.GetRequestId()},
		); err != nil {
			return nil, err
		}
		if err := s.readMarks(ctx, stored, needsMarks(req)); err != nil {
			return nil, err
		}
		if stored.links, err = s.readLinks(ctx, docs, stored); err != nil {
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

// manyPages is how many retractions a document may have had before a plain put stops reading its marks.
const manyPages = 32

// needsMarks says whose marks a request must read. A plain put with reinstate needs them only to lift some, unless
// its title or metadata could repeat some. In a document that a program retracts and puts without end, that would get
// ever slower, so it is left to a later put.
func needsMarks(req *picketv1.PutDocumentsRequest) func(string, *wire.Version) bool {
	onlyLifts := map[string]*picketv1.Document{}
	for _, doc := range req.GetDocuments() {
		if req.GetLoad() == nil && doc.GetReinstate() && doc.ExpectedVersion == nil {
			onlyLifts[doc.GetId()] = doc
		}
	}
	return func(id string, v *wire.Version) bool {
		doc := onlyLifts[id]
		return !req.GetLoad().GetOnlyExpiries() && (doc == nil || v.MarkPages <= manyPages || labelMayRepeat(doc, v))
	}
}

// labelMayRepeat reports whether only the marks can tell that a put's title and metadata have no retracted text.
func labelMayRepeat(doc *picketv1.Document, latest *wire.Version) bool {
	suspect := fingerprint.Values{Exact: string(latest.WithheldValues), Phrases: true}
	return suspect.AnyIn(doc) || judgeTitle(doc, &wire.Version{}, nil, true).Doubted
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
	return s.planPut(ctx, doc, put, stored)
}

// planPut screens a plain put, and leaves it to the store to refuse it: a repeat must get the first answer.
func (s Service) planPut(
	ctx context.Context, doc *picketv1.Document, put *wire.VersionCommand_Put, stored records,
) (step, error) {
	ids, latest := []string{doc.GetId()}, stored.of[doc.GetId()]
	if !keys.HasRetractions(latest) {
		put.Unscreened = true
		return step{put: put}, nil
	}
	p := s.recall(ctx, stored, ids)
	put.Revives = p.reinstate(put, doc.GetChunks())
	put.Lifted, put.Version.LiftPending = p.lifted, latest.MarkPages > 0 && !stored.marksRead[doc.GetId()]
	if !doc.GetReinstate() && !put.Revives {
		suspects, err := p.suspects(ctx, doc, nil)
		put.Revives = err != nil || len(suspects) > 0
	}
	put.Version.RetractedSketch = latest.RetractedSketch
	p.screenPutTitle(ctx, doc, put, latest)
	put.Version.WithheldValues = p.marks.InMetadata(doc)
	return step{put: put, notes: p.notes, read: ids}, ctx.Err()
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
		if step.put.Version == nil && len(step.notes) == 0 {
			continue
		}
		writes = true
		for _, id := range step.read {
			cmd.Seen = append(cmd.Seen, stored.seen(id))
		}
		cmd.Notes = append(cmd.Notes, step.notes...)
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
