package write

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/moby/locker"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/gateway/secrets"
	"larkmoor.example/picket/internal/gateway/view"
	"larkmoor.example/picket/internal/gateway/write/inflow"
	"larkmoor.example/picket/internal/schema/wire"
)

// A Service takes the calls that change a store, and does the gateway's own writes.
type Service struct {
	*view.View
	// Reads answers the search by which a load waits for the index. It must be set before the first call.
	Reads picketv1connect.SearchServiceHandler

	secrets *secrets.Keeper
	spare   spareVectors
	past    recentPast
	retries locker.Locker
	traces  traceQueue
	pacing  pacing
	heavy   heavyWrites

	// markFault says which retractions have long been without marks. It is nil if none has.
	markFault atomic.Pointer[string]
	// migrating says that migrateRetractions is in the middle of a long history, or has yet to save what it found.
	migrating atomic.Bool
	// keptFaults is what checkKept last found, or nil until it has looked.
	keptFaults atomic.Pointer[[]string]
	// keptWarnings is the rest of what it found.
	keptWarnings atomic.Pointer[[]string]
	// sweepRefusal points to the error, perhaps nil, with which the store answered the last sweep of kept versions.
	sweepRefusal atomic.Pointer[error]
	// Queue has the totals of the review queue, once they have been read.
	Queue atomic.Pointer[picketv1.ListQuestionsResponse]
	// hurryEpoch asks for the staging epoch to be closed early.
	hurryEpoch atomic.Bool
}

// New reads the traces that the last run left on the disk.
func New(v *view.View, keeper *secrets.Keeper) *Service {
	svc := &Service{View: v, secrets: keeper}
	svc.pacing.Regulator = inflow.New(defaultLead, mostWaitingBytes)
	svc.pacing.countChunks, svc.pacing.refusals = svc.countChunks, newRefusalLimiter()
	svc.traces.open(v.Node.DataDir)
	svc.noteRemovals()
	svc.serveEndpoint()
	return svc
}

// Run does the gateway's own writes until ctx ends.
func (svc *Service) Run(ctx context.Context) {
	var workers sync.WaitGroup
	for _, work := range []func(context.Context){
		svc.advanceEpochs, svc.recordRetention, svc.markRetracted, svc.writeTraces, svc.watchRemovals,
		svc.migrateRetractions, svc.migrateErasures, svc.dropKept, svc.checkKept, svc.watchQuestions, svc.sampleRevisions, svc.recordDueTimes,
		svc.followIntake,
	} {
		workers.Go(func() { work(ctx) })
	}
	workers.Wait()
}

// Report adds the faults and warnings of the gateway's own writes.
func (svc *Service) Report(ctx context.Context, status *wire.NodeStatus) {
	svc.noteRemovals()
	svc.traces.report(status)
	svc.reportKept(status)
	svc.reportMarking(status)
	svc.reportSweep(status)
	reportQuestions(svc.Queue.Load(), svc.Clock.Now(), status)
	svc.reportRetention(status)
	svc.reportLoss(ctx, status)
}
