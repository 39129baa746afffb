package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// Events that a run can stage.
const (
	RemoveGroup = "remove-group"
	// RetractionStorm retracts every volatile document once.
	RetractionStorm = "retraction-storm"
	// ReissueStorm retracts volatile documents and puts a new edition of each, round and round, for as long as an
	// event's effect is measured. It passes over those whose last turn hasn't ended.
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
		for end := at.Add(aftermath); at.Before(end) && more.Err() == nil; {
			at = r.storm(more, at, reissueRate, func(due time.Time, batch []int) { r.reissue(ctx, due, batch) })
		}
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

// storm goes once through the volatile documents, or until the event is over. It returns when the next batch is due.
func (r *run) storm(more context.Context, at time.Time, rate time.Duration, write func(due time.Time, batch []int)) time.Time {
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
			for _, place := range batch {
				r.documents.release(place)
			}
		})
	}
	return at
}

func (r *run) reissue(ctx context.Context, due time.Time, batch []int) {
	err := r.retract(ctx, batch, true)
	if r.finish(&r.eventWrites, due, err); err == nil {
		began := time.Now()
		r.finish(&r.reissues, began, r.put(ctx, batch, r.editions.Add(1), 0))
		r.reissued.Add(int64(len(batch)))
	}
}
