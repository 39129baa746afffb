package write

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/fanout"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/gateway/write/inflow"
	"larkmoor.example/picket/internal/schema/validate"
)

const (
	pacingStep = 50 * time.Millisecond
	// defaultLead holds while no shard asks for another.
	defaultLead = fanout.MaxLag / 2
	// longestWait is for a put whose turn seemed near.
	longestWait = 30 * time.Second
	// putOverhead is what any request costs, in bytes of a large one.
	putOverhead = 1 << 10
	// mostWaitingBytes leaves half of the lane to the puts under way, and to repeats.
	mostWaitingBytes = 2 * validate.MaxRequestBytes
	// chunkBytes is what a stored chunk counts for when it is indexed again. A flow learns its rate in the same measure.
	chunkBytes = 1 << 10
)

// pacing is the state by which all that gives a shard new rows waits for the index: puts, patches and verdicts (verdicts.go).
// No restriction waits for it.
type pacing struct {
	*inflow.Regulator
	intake   atomic.Pointer[fanout.Intake]
	refusals *rate.Limiter
	// countChunks returns how many some stored documents have.
	countChunks func(ids []string) int
}

// A pacedPut is in the context of an admitted request.
type pacedPut struct {
	*inflow.Put
	// homes is the shards of the versions that it has made, and committed is where the store has those.
	homes     []int
	committed token.Point
}

type pacedKey struct{}

func (svc *Service) followIntake(ctx context.Context) {
	clock.Every(ctx, pacingStep, func() {
		intake := svc.Index.Intake()
		svc.pacing.intake.Store(&intake)
		svc.pacing.Step(time.Now(), cmp.Or(intake.Lead, defaultLead))
	})
}

// PacePuts has a request that makes versions wait for its turn, or refuses it. It comes before the lane's own turns,
// so that their queue stays short too.
func (svc *Service) PacePuts(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		flow, isPaced := svc.flowOf(ctx, req.Any())
		if !isPaced {
			return next(ctx, req)
		}
		ctx = admission.Apart(ctx, flow)
		put, err := svc.awaitTurn(ctx, flow, svc.pacing.workOf(ctx, req.Any()), req.Any().(writeRequest).GetRequestId())
		if err != nil {
			return nil, err
		}
		if put == nil {
			return next(ctx, req)
		}
		defer svc.pacing.leave(put)
		return next(context.WithValue(ctx, pacedKey{}, put), req)
	}
}

// RefuseUnread refuses a put that PacePuts would, from an outline that has only its ids. It asks for that only if some
// puts are waiting. The outline may be nil.
func (svc *Service) RefuseUnread(ctx context.Context, outline func() *picketv1.PutDocumentsRequest) error {
	if !svc.pacing.IsWaiting() {
		return nil
	}
	req := outline()
	if req == nil {
		return nil
	}
	flow, isPaced := svc.flowOf(ctx, req)
	if isPaced && svc.pacing.Refuses(time.Now(), flow, sizeOf(ctx)) && !svc.isRepeat(ctx, req.RequestId) {
		return errNotSoon(ctx)
	}
	return nil
}

func (svc *Service) flowOf(ctx context.Context, req any) (_ inflow.Flow, isPaced bool) {
	flow := inflow.Flow{Caller: credential.Of(ctx).Name}
	switch req := req.(type) {
	case *picketv1.PutDocumentsRequest:
		m, err := svc.Follower.Mirror()
		flow.Costly = err == nil && slices.ContainsFunc(req.Documents, func(doc *picketv1.Document) bool { return m.IsRetracted(doc.GetId()) })
		flow.Single = len(req.Documents) == 1
		return flow, !req.GetLoad().GetOnlyExpiries()
	case *picketv1.PatchDocumentsRequest:
		flow.Single, flow.Relabels = len(req.Patches) == 1, true
		return flow, true
	}
	return flow, false
}

func sizeOf(ctx context.Context) int { return putOverhead + lanes.RequestBytes(ctx) }

// workOf returns what a request costs the index, in bytes of a put. A patch costs a put of its whole document.
func (p *pacing) workOf(ctx context.Context, req any) int {
	var patched []string
	if req, isPatch := req.(*picketv1.PatchDocumentsRequest); isPatch {
		for _, patch := range req.Patches {
			patched = append(patched, patch.GetDocumentId())
		}
	}
	return sizeOf(ctx) + p.workToReindex(patched)
}

// workToReindex is workOf for some stored documents. It is at most that of the largest put.
func (p *pacing) workToReindex(ids []string) int {
	return min(p.countChunks(ids)*chunkBytes, validate.MaxRequestBytes)
}

func (svc *Service) countChunks(ids []string) int {
	m, err := svc.Follower.Mirror()
	if err != nil {
		return 0
	}
	return m.CountChunks(ids)
}

// awaitTurn returns no put for a repeat that would have had to wait. It makes no version, and needs no turn.
func (svc *Service) awaitTurn(ctx context.Context, flow inflow.Flow, size int, requestID string) (_ *pacedPut, err error) {
	put := svc.pacing.Enter(time.Now(), flow, size)
	if put == nil {
		if svc.isRepeat(ctx, requestID) {
			return nil, nil
		}
		return nil, errNotSoon(ctx)
	}
	select {
	case <-put.Admitted:
		return &pacedPut{Put: put}, nil
	default:
	}
	if !svc.isRepeat(ctx, requestID) {
		select {
		case <-put.Admitted:
			return &pacedPut{Put: put}, nil
		case <-time.After(longestWait):
			err = errNotSoon(ctx)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	svc.pacing.Leave(time.Now(), put, nil)
	return nil, err
}

// isRepeat reports whether the version store is known to have served a request id.
func (svc *Service) isRepeat(ctx context.Context, requestID string) bool {
	if requestID == "" {
		return false
	}
	brief, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return svc.Stores[token.Versions].CheckID(credential.Of(ctx).Name, requestID).Refusal(brief) != nil
}

func (p *pacing) leave(put *pacedPut) {
	if len(put.homes) == 0 {
		p.Leave(time.Now(), put.Put, nil)
		return
	}
	p.Leave(time.Now(), put.Put, func() bool { return !p.intake.Load().Lacks(put.homes, put.committed) })
}

// noteCommitted keeps the request's put under way until its shards have indexed it.
func noteCommitted(ctx context.Context, staged *stagedPut, at token.Point) {
	put, isPaced := ctx.Value(pacedKey{}).(*pacedPut)
	if !isPaced {
		return
	}
	for i, blob := range staged.blobs {
		if home := staged.layout.Home(staged.command.Puts[i].Id); blob != nil && !slices.Contains(put.homes, home) {
			put.homes = append(put.homes, home)
		}
	}
	put.committed = at
}

// excuseSince leaves a wait for the embedding endpoint out of the request's time.
func (p *pacing) excuseSince(ctx context.Context, began time.Time) {
	if put, isPaced := ctx.Value(pacedKey{}).(*pacedPut); isPaced {
		p.Excuse(put.Put, time.Since(began))
	}
}
