package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// Events that a run can stage.
const (
	RemoveGroup = "remove-group"
	// RetractionStorm retracts every volatile document once.
	RetractionStorm = "retraction-storm"
	// ReissueStorm retracts documents and puts a new edition of each, round and round, for as long as an event's effect is
	// measured. They are a quarter of a disposable corpus, or else the volatile ones. Each batch has a caller of its own, who
	// repeats its writes until they have an outcome.
	ReissueStorm = "reissue-storm"
	// Outside stages nothing, and judges a fault that someone else causes as it would the loss of a zone.
	Outside = "outside"
)

// Events lists them.
var Events = slices.Concat([]string{RemoveGroup, RetractionStorm, ReissueStorm, Leavers, Outside}, overloadEvents, zoneEvents())

// A storm writes stormBatch documents at a time, and so many a second.
const stormBatch, retractionRate, reissueRate = 10, 1000, 2000

// stageEvent waits for the event's time, and undoes a removal once more ends.
func (r *run) stageEvent(ctx, more context.Context, at time.Time) {
	if !clock.Sleep(more, time.Until(at)) {
		return
	}
	r.background.Go(func() {
		if err := r.pause(more, r.PauseFor); err != nil {
			r.abort(err)
		}
	})
	switch r.Event {
	case RetractionStorm:
		r.storm(more, at, retractionRate, func(due time.Time, batch []int) {
			r.finish(&r.eventWrites, due, r.retract(ctx, batch, true))
		})
	case ReissueStorm:
		r.stageReissues(ctx, more, at)
	case RemoveGroup:
		r.finish(&r.eventWrites, at, r.set(ctx, larkmoor.LibraryToggle, false))
		<-more.Done()
		if err := r.set(ctx, larkmoor.LibraryToggle, true); err != nil {
			r.abort(err)
		}
	case Leavers:
		r.stageLeavers(ctx, more)
	case Outside:
		fmt.Fprintln(r.Progress, "cause the fault now")
	case Burst, SlowGateway, Reindex: // see stageOverload
	default:
		r.stageInZones(more)
	}
}

func (r *run) pause(ctx context.Context, d time.Duration) error {
	if len(r.Pause) == 0 {
		return nil
	}
	system, ok := r.system.(pauser)
	if !ok {
		return errors.New("--pause needs a cluster of Picket's")
	}
	return system.Pause(ctx, r.Pause, d)
}

// storm goes once through the volatile documents, or until the event is over.
func (r *run) storm(more context.Context, at time.Time, rate time.Duration, write func(due time.Time, batch []int)) {
	for batch := range slices.Chunk(sequence[int](larkmoor.FirstChurnDocument, len(r.world.Volatile)), stormBatch) {
		if at.Sub(r.eventTime) >= aftermath || !clock.Sleep(more, time.Until(at)) {
			break
		}
		due := at
		at = at.Add(stormBatch * time.Second / rate)
		if batch = slices.DeleteFunc(batch, func(place int) bool { return !r.documents.take(place) }); len(batch) == 0 {
			continue
		}
		r.background.Go(func() {
			write(due, batch)
			r.documents.releaseAll(batch)
		})
	}
}

// stageReissues keeps to its rate however slow the writes are. A turn waits for the last one of its documents, unless more ends.
func (r *run) stageReissues(ctx, more context.Context, at time.Time) {
	end := r.documents.end
	if r.Disposable {
		end = max(end, r.world.Documents/4)
	}
	batches := slices.Collect(slices.Chunk(sequence[int](larkmoor.FirstChurnDocument, end), stormBatch))
	callers := make([]sync.Mutex, len(batches))
	for turn := 0; at.Sub(r.eventTime) < aftermath && clock.Sleep(more, time.Until(at)); turn++ {
		due, batch, caller := at, batches[turn%len(batches)], &callers[turn%len(batches)]
		at = at.Add(stormBatch * time.Second / reissueRate)
		r.background.Go(func() {
			caller.Lock()
			defer caller.Unlock()
			if r.documents.awaitAll(more, batch) {
				r.reissue(ctx, due, batch)
				r.documents.releaseAll(batch)
			}
		})
	}
}

func (r *run) reissue(ctx context.Context, due time.Time, batch []int) {
	err := r.retract(ctx, batch, true)
	if r.finish(&r.eventWrites, due, err); err == nil {
		began := time.Now()
		r.finish(&r.reissues, began, r.put(ctx, batch, r.editions.Add(1), 0))
		r.reissued.Add(int64(len(batch)))
	}
}
