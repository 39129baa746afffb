package loading

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/schema/feedmoves"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/markset"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Plan is how one PutDocumentsRequest is to be written.
type Plan struct {
	// Command has a put for each document. One with no version does nothing. Each other
	// version that isn't retracted still needs its content, without the retracted chunks.
	Command *wire.VersionCommand
	// documents counts those puts. Copies may be added after them.
	documents int
	// Recording, if set, is the command that makes new moves take effect. It follows Copies, and Service.PlanAfter
	// then gives the plan of the put.
	Recording *wire.VersionCommand
	// steps and stored are only for that.
	steps  []step
	stored records
	// copies has the writes that Copies returns.
	copies [][]*picketv1.PermissionChange
	// moves is nil unless the gateway is to tell that store.
	moves *feedmoves.Load
}

// Refused returns a plan that changes nothing, and whose answer is a conflict, unless the request has a receipt already.
func (p *Plan) Refused(why string) *Plan {
	refused := &Plan{Command: &wire.VersionCommand{Refusal: why}, documents: p.documents}
	for _, put := range p.Command.Puts[:p.documents] {
		refused.Command.Puts = append(refused.Command.Puts, &wire.VersionCommand_Put{Id: put.Id})
	}
	return refused
}

// Response takes the token and the result of the plan's command. A repeat's result is that of the first request,
// whatever its own plan has found.
func (p *Plan) Response(token string, result *wire.VersionResult) (*picketv1.PutDocumentsResponse, error) {
	if result.Refusal != "" && len(result.Outcomes) == 0 {
		return nil, refusal.New(connect.CodeFailedPrecondition, refusal.Conflict, "%s", result.Refusal)
	} else if result.Refusal != "" {
		return nil, refusal.New(connect.CodeFailedPrecondition, feedmoves.Ended, "%s", result.Refusal)
	}
	resp := &picketv1.PutDocumentsResponse{Token: token, Versions: result.Versions[:p.documents]}
	if len(result.Outcomes) > 0 {
		return resp, resp.UnmarshalVT(result.Outcomes)
	}
	// A receipt of release 0.1.2 has no outcomes. A repeat finds what the first request wrote.
	err := resp.UnmarshalVT(p.Command.Outcomes)
	for i, outcome := range resp.Outcomes {
		if outcome.Kind == picketv1.LoadOutcome_KIND_UNCHANGED && resp.Versions[i] == 1 {
			outcome.Kind = picketv1.LoadOutcome_KIND_ADDED
		} else if outcome.Kind == picketv1.LoadOutcome_KIND_UNCHANGED && resp.Versions[i] > 1 {
			outcome.Kind = picketv1.LoadOutcome_KIND_REPLACED
		}
	}
	return resp, err
}

// A step is one document's share of a plan.
type step struct {
	put     *wire.VersionCommand_Put
	notes   []*wire.VersionCommand_Note
	outcome *picketv1.LoadOutcome
	// read lists the records that the step depends on.
	read []string
	// confirmed is set if a load makes no version. It is the document's own record, with the request's conditions.
	confirmed *wire.VersionCommand_Seen
	// load is nil for a plain put.
	load *load
}

// Plan works out a validated request. Most documents have no retractions, so a plain put is
// planned without reading the store unless it reinstates, or the store has sent it back (again).
func (s Service) Plan(ctx context.Context, req *picketv1.PutDocumentsRequest, again bool) (*Plan, error) {
	return s.plan(ctx, req, again, recorded{})
}

func (s Service) plan(ctx context.Context, req *picketv1.PutDocumentsRequest, again bool, earlier recorded) (*Plan, error) {
	docs := req.GetDocuments()
	var stored records
	var err error
	readsFirst := s.ReadsFirst != nil && slices.ContainsFunc(docs, s.ReadsFirst)
	if req.GetLoad() != nil || again || readsFirst || slices.ContainsFunc(docs, (*picketv1.Document).GetReinstate) {
		if stored, err = s.readFor(ctx, req); err != nil {
			return nil, err
		}
	}
	overtaken, err := s.isOvertaken(ctx, req)
	if err != nil {
		return nil, err
	}
	stored.stale = overtaken || req.GetLoad().GetStale()
	if load := req.GetLoad(); isFeed(load) {
		if stored.gate, err = s.readGate(ctx, load.GetSource(), load.GetDate(), stored); err != nil {
			return nil, err
		}
	}
	steps, err := s.planAll(ctx, req, stored, earlier)
	if err != nil {
		return nil, err
	}
	if readsFirst {
		keepOutUnwritten(steps, stored)
	}
	plan, err := assemble(steps, stored)
	if err != nil {
		return nil, err
	}
	askAboutDoubts(steps, plan.Command)
	if err := s.planCopies(ctx, plan, req, steps, stored, again); err != nil {
		return nil, err
	}
	if req.GetLoad() == nil || plan.Recording != nil || plan.Command.Refusal != "" {
		return plan, nil
	}
	if !req.GetLoad().GetReportsEnded() {
		plan.Command.Refusal = endedAmong(steps)
	}
	return plan, s.screenTakers(ctx, stored, plan.Command, nil)
}

// readFor reads a request's documents, their givers, and the ids that its moves lead to.
func (s Service) readFor(ctx context.Context, req *picketv1.PutDocumentsRequest) (stored records, _ error) {
	told, moves, err := s.readMoves(ctx, req)
	if err != nil {
		return stored, err
	}
	ids := slices.Collect(maps.Keys(told))
	for _, doc := range req.GetDocuments() {
		ids = append(append(ids, doc.GetId()), giversOf(doc)...)
	}
	slices.Sort(ids) // the parts of a split all name one giver
	if stored, err = s.readDocuments(ctx, slices.Compact(ids)); err != nil {
		return stored, err
	}
	if !stored.endsIDs && len(declaring(req)) > 0 {
		return stored, feedmoves.UnfinalizedError()
	} else if !stored.endsIDs && isFeed(req.GetLoad()) {
		if err := s.endUnconverted(ctx, stored); err != nil {
			return stored, err
		}
	}
	if err := s.readMarks(ctx, stored, needsMarks(req)); err != nil {
		return stored, err
	}
	if stored.quoted, err = s.readQuoted(ctx, req.GetDocuments(), stored); err != nil {
		return stored, err
	}
	stored.moves = newRequestMoves(req, stored, told, moves)
	if err := s.confirmMoves(ctx, req, stored.moves, moves); err != nil {
		return stored, err
	}
	stored.links, err = s.readLinks(ctx, req.GetLoad(), req.GetDocuments(), stored)
	return stored, err
}

// endedAmong returns the refusal of the documents whose ids have ended, or "".
func endedAmong(steps []step) string {
	var quoted []string
	for _, s := range steps {
		if s.outcome.GetKind() == picketv1.LoadOutcome_KIND_ID_ENDED {
			quoted = append(quoted, strconv.Quote(s.put.Id))
		}
	}
	if len(quoted) == 0 {
		return ""
	}
	return feedmoves.EndedMessage(quoted) + ". All else is loaded"
}

// planAll returns a step for each document.
func (s Service) planAll(ctx context.Context, req *picketv1.PutDocumentsRequest, stored records, earlier recorded) ([]step, error) {
	docs := req.GetDocuments()
	steps := make([]step, len(docs))
	defer admission.Pause(ctx)(0)
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(parallelDocuments, len(docs)) {
		group.Go(func() (err error) {
			for i := worker; i < len(docs) && err == nil; i += parallelDocuments {
				if earlier.stillHolds(i, stored) {
					steps[i] = earlier.steps[i]
					continue
				}
				err = admission.Compute(ctx, docs[i].SizeVT()+len(stored.of[docs[i].GetId()].GetMarks()), func(ctx context.Context) (err error) {
					steps[i], err = s.planDocument(ctx, req, docs[i], stored)
					return err
				})
			}
			return err
		})
	}
	return steps, group.Wait()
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
		return !req.GetLoad().GetOnlyExpiries() && (doc == nil || v.MarkPages <= manyPages || labelMayRepeat(doc))
	}
}

// labelMayRepeat reports whether only the marks can tell that a put's title and metadata have no retracted text.
func labelMayRepeat(doc *picketv1.Document) bool {
	return markset.Values{All: true}.AnyIn(doc) || judgeTitle(doc, &wire.Version{}, nil, true).Doubted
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
			Origin: wire.Version_ORIGIN_NAMED, TextDigest: textDigest(doc),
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
		l := &load{Service: s, Load: req.GetLoad(), doc: doc, put: put, stored: stored}
		planned, err := l.plan(ctx)
		planned.load = l
		return planned, err
	}
	return s.planPut(ctx, doc, put, stored)
}

// planPut screens a plain put, and leaves it to the store to refuse it: a repeat must get the first answer.
func (s Service) planPut(
	ctx context.Context, doc *picketv1.Document, put *wire.VersionCommand_Put, stored records,
) (step, error) {
	ids, latest := []string{doc.GetId()}, stored.of[doc.GetId()]
	put.NamedExpiry = put.Version.Expires
	if !keys.HasRetractions(latest) {
		put.Unscreened = true
		return step{put: put}, nil
	}
	p := s.recall(ctx, stored, ids)
	put.Debts, put.Revives = p.debts(), p.reinstate(doc.GetChunks())
	hasUnreadMarks := latest.MarkPages > 0 && !stored.marksRead[doc.GetId()]
	put.Lifted, put.Version.LiftPending = p.lifted, hasUnreadMarks || p.inDebt && doc.GetReinstate()
	if !doc.GetReinstate() && !put.Revives {
		suspects, err := p.suspects(ctx, doc, nil)
		put.Revives = err != nil || len(suspects) > 0 || p.mayHaveUnmarkedParts(ctx, doc)
	}
	put.Version.RetractedSketch = latest.RetractedSketch
	p.screenPutTitle(ctx, doc, put, latest)
	put.Version.WithheldValues = withheldValues(doc, p.marks, put.Version, put.Version.TitleCheck)
	return step{put: put, notes: p.notes, read: ids}, ctx.Err()
}

// assemble makes a command even if no document changes: the store must order the request, and keep its answer.
func assemble(steps []step, stored records) (_ *Plan, err error) {
	cmd, answer := &wire.VersionCommand{}, &picketv1.PutDocumentsResponse{}
	for _, step := range steps {
		cmd.Puts, cmd.Notes = append(cmd.Puts, step.put), append(cmd.Notes, step.notes...)
		if step.outcome != nil {
			answer.Outcomes = append(answer.Outcomes, step.outcome)
		}
		if step.load != nil {
			suspicions, err := step.load.suspicions()
			if err != nil {
				return nil, err
			}
			cmd.Suspicions, cmd.Moves = append(cmd.Suspicions, suspicions...), append(cmd.Moves, step.load.dueMoves()...)
		}
		for _, id := range step.read {
			if id == step.confirmed.GetId() {
				cmd.Seen = append(cmd.Seen, step.confirmed)
			} else {
				cmd.Seen = append(cmd.Seen, stored.seen(id))
			}
		}
	}
	if stored.gate != nil {
		cmd.Feed = stored.gate.FeedLoad
	}
	cmd.Outcomes, err = answer.MarshalVT()
	return &Plan{Command: cmd, documents: len(steps)}, err
}

// Micros rounds down, so that nothing outlives its expiry.
func Micros(t *timestamppb.Timestamp) *int64 {
	if t == nil {
		return nil
	}
	return new(t.AsTime().UnixMicro())
}
