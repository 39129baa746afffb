package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

const (
	// SlowLimit is the p99 past which a ramp stops.
	SlowLimit Millis = 80

	// In the claims workload, every tenth search asks for 100 results.
	wideEvery, wideLimit = 10, 100

	// readsInFlight outlasts the second that a gateway takes to find a burst.
	readsInFlight = 16384
	// ballast is heap that is never touched. It spaces the driver's collections out.
	ballast = 512 << 20
)

// A run is one benchmark of a loaded system.
type run struct {
	Options
	*writer
	// id differs between runs on one cluster, so no query vector comes twice.
	id uint64
	// prepared covers the writes before the run.
	prepared  model.Revisions
	formula   model.Formula
	questions atomic.Uint64
	log       model.Log
	pages     secondPages
	profiles  profiles
	// readable holds, by kind, some users and documents that they see, for gets.
	readable [larkmoor.Kinds][]model.Question

	abort       context.CancelCauseFunc
	background  sync.WaitGroup
	documents   *keys
	eventTime   time.Time
	eventLasted time.Duration
	zones       *zones     // or nil
	neighbour   *neighbour // or nil
	balancer    *balancer  // or nil
	overload    overload

	revocations, grants, puts, retractions, eventWrites timings
	foldersMade, foldersMoved                           timings
	grantsFound, versionsFound, handshakes              timings
	reissues                                            timings
	// reissued counts documents.
	reissued atomic.Int64
	// These are metered only with Costs.
	idle, reading, writing phase

	failuresMu sync.Mutex
	failures   map[string]Failure
}

// Run drives a system that holds the world's corpus, then checks every answer.
// A violation is in the report, and is no error.
func Run(ctx context.Context, system System, world *larkmoor.World, options Options) (*Report, error) {
	if err := errors.Join(options.Validate(), options.ValidateFor(world.Config)); err != nil {
		return nil, err
	}
	r := &run{
		Options: options, writer: &writer{system: system, world: world, history: model.NewHistory(world)},
		documents: newKeys(larkmoor.FirstChurnDocument, len(world.Volatile)), failures: map[string]Failure{},
	}
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if r.ExtraLoad {
		r.id = rand.Uint64() >> 32
		r.PermissionRate, r.DocumentRate, r.FolderRate = 0, 0, 0
	} else if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	if c, ok := system.(*Cluster); ok && r.Client == PlainClient {
		plain, err := newPlainClient(ctx, c.config)
		if err != nil {
			return nil, err
		}
		c.Caller, r.balancer = plain, plain.balancer
		defer func() { c.Caller = c.client }()
	}
	endWatch := r.watchFormula(ctx)
	stages := r.drive(ctx)
	endWatch()
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	return r.report(stages), nil
}

func (r *run) prepare(ctx context.Context) (err error) {
	if err := cmp.Or(r.pause(ctx, 0), r.requireCorpus(ctx)); err != nil {
		return err
	}
	fmt.Fprintln(r.Progress, "resetting what runs change")
	if err := r.reset(ctx); err != nil {
		return err
	}
	if err := r.prepareZones(ctx); err != nil {
		return err
	}
	if (r.Event == Reindex || r.Event == ReissueStorm) && r.Disposable {
		defer r.makeAllVolatile()
	}
	r.id = r.acknowledged().Versions
	if r.Event == Leavers {
		if err := r.prepareLeavers(ctx); err != nil {
			return err
		}
	}
	r.prepared = r.acknowledged()
	r.editions.Store(r.id << 32)
	if r.Op == "get" {
		r.findReadable()
	}
	if len(r.Neighbour) > 0 {
		if r.neighbour, err = r.newNeighbour(ctx); err != nil {
			return err
		}
	}
	if err := r.system.AwaitSearchable(ctx); err != nil {
		return err
	}
	// An earlier run's retractions are not in the history, and titles may still be waiting to be compared with them.
	volatile := make([]string, len(r.world.Volatile))
	for i, doc := range r.world.Volatile {
		volatile[i] = larkmoor.DocumentID(doc)
	}
	if err := r.system.AwaitTitles(ctx, volatile); err != nil {
		return err
	}
	return r.system.AwaitSettled(ctx)
}

// requireCorpus reads documents from all over the corpus, so that a missing part isn't taken for poor recall.
func (r *run) requireCorpus(ctx context.Context) error {
	if claimed, err := holds(ctx, r.system, r.world); err != nil {
		return err
	} else if !claimed {
		return errors.New("the cluster holds no corpus: leave out --skip-load")
	}
	const samples = 100
	auditor := r.world.UsersOf(larkmoor.Auditor)[0]
	for i := range samples {
		from := uint32((r.world.Documents - 10) * i / (samples - 1))
		for _, doc := range r.history.SteadyDocuments(auditor, from, 1, time.Now().UnixMicro()) {
			req := &picketv1.GetDocumentRequest{User: larkmoor.UserID(auditor), DocumentId: larkmoor.DocumentID(doc)}
			if _, err := persist(ctx, r.system.GetDocument, req); err != nil {
				return fmt.Errorf("reading %s to see that every part of the corpus was loaded: %w", req.DocumentId, err)
			}
		}
	}
	return nil
}

func (r *run) findReadable() {
	random := rand.New(rand.NewPCG(r.id, readableStream))
	for kind := range larkmoor.Kinds {
		users := r.world.UsersOf(kind)
		for _, user := range users[:min(len(users), 200)] {
			for _, doc := range r.history.SteadyDocuments(user, random.Uint32N(uint32(r.world.Documents)), 100, time.Now().UnixMicro()) {
				r.readable[kind] = append(r.readable[kind], model.Question{User: user, Doc: doc})
			}
		}
	}
}

// drive runs the stages, with churn throughout, and returns once every request has ended.
func (r *run) drive(ctx context.Context) (stages []*Stage) {
	defer runtime.KeepAlive(make([]byte, ballast))
	more, stop := context.WithCancel(ctx)
	defer r.background.Wait()
	defer stop()
	r.background.Go(func() { r.shakeHands(more) })
	if r.Costs {
		r.meterBeforeChurn(ctx)
	}
	r.background.Go(func() { r.churnPermissions(ctx, more) })
	r.background.Go(func() { r.churnDocuments(ctx, more) })
	r.background.Go(func() { r.churnFolders(ctx, more) })
	if r.Costs {
		r.writing = r.meterPhase(ctx, "with only writes", nil)
	}
	if r.neighbour != nil {
		r.background.Go(func() { r.neighbour.makeNoise(ctx, more) })
	}
	if r.pastes(PasteOneUser) {
		r.background.Go(func() { r.pasteAsOneUser(ctx, more) })
	}
	if r.pastes(PasteCostliest) {
		r.background.Go(func() { r.pasteCostliest(ctx, more) })
	}
	if r.PermissionRate > 0 || r.DocumentRate > 0 {
		for _, p := range r.world.Probes {
			r.background.Go(func() { r.probe(ctx, more, p) })
		}
	}
	if r.Event == Burst {
		r.overload.capacity = r.measureCapacity(ctx)
	}
	for i, rate := range r.Rates {
		r.log.Reserve(int(1.05*((rate+100)*(r.Warmup+r.Duration).Seconds()+burstTimes*r.overload.capacity*r.PauseFor.Seconds())), r.meanLimit())
		runtime.GC()
		start := time.Now()
		stage := &Stage{Rate: rate, Start: start.Add(r.Warmup), End: start.Add(r.Warmup + r.Duration)}
		if r.Event != "" {
			r.eventTime = stage.Start.Add(r.EventAt)
			r.background.Go(func() { r.stageEvent(ctx, more, r.eventTime) })
		}
		if slices.Contains(overloadEvents, r.Event) {
			r.background.Go(func() { r.stageOverload(ctx, more, stage.Start) })
		}
		fmt.Fprintf(r.Progress, "%.0f a second, timed from Unix time %d to %d\n", rate, stage.Start.Unix(), stage.End.Unix())
		r.driveStage(ctx, stage, uint64(firstStageStream+i), start)
		if stages = append(stages, stage); ctx.Err() != nil || stage.WorstP99 > SlowLimit {
			break
		}
	}
	return stages
}

func (r *run) driveStage(ctx context.Context, stage *Stage, stream uint64, start time.Time) {
	var metering sync.WaitGroup
	metering.Go(func() { stage.Metering = r.meter(ctx, stage.Start, stage.End) })
	r.sendReads(ctx, stream, stage.Rate, start, stage.End)
	metering.Wait()
	stage.Window = r.window(stage.Start, stage.End)
	stage.apportion()
}

// sendReads returns once all have ended.
func (r *run) sendReads(ctx context.Context, stream uint64, rate float64, start, end time.Time) {
	s := schedule{random: rand.New(rand.NewPCG(r.id, stream)), rate: rate, start: start, end: end, inFlight: readsInFlight}
	s.run(ctx, func(due time.Time) func() {
		if q, ok := r.pages.next(); ok {
			return func() { r.ask(ctx, q, due) }
		}
		return func() { r.ask(ctx, r.question(), due) }
	})
}

// meanLimit is no less than what searches ask for on average.
func (r *run) meanLimit() int {
	if r.world.Claims > 0 {
		return r.Limit + wideLimit/wideEvery
	}
	return r.Limit
}

func (r *run) question() model.Question {
	q := model.Question{Op: model.Search, Run: r.id, Number: r.questions.Add(1), Limit: r.Limit}
	if r.world.Claims > 0 && q.Number%wideEvery == 0 {
		q.Limit = max(q.Limit, wideLimit)
	}
	q.User = r.world.Query(q.Run, q.Number, new(larkmoor.Vector))
	if r.isPaster(q.User) {
		return r.question()
	}
	if r.isTyped() {
		q.Kind = r.kindOf(&q)
	}
	if r.Op == "floor" {
		q.Op = model.Floor
	}
	if r.Op == "get" {
		// One get in twenty asks for any document, which is mostly a forbidden one.
		random := rand.New(rand.NewPCG(q.Run, q.Number))
		q.Op, q.Doc = model.Get, random.Uint32N(uint32(r.world.Documents))
		if readable := r.readable[r.world.Users[q.User].Kind]; len(readable) > 0 && random.IntN(20) > 0 {
			pick := readable[random.IntN(len(readable))]
			q.User, q.Doc = pick.User, pick.Doc
		}
	}
	return q
}
