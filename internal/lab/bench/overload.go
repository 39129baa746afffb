package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

// Events that last for Options.PauseFor.
const (
	// Burst raises the rate to three times the capacity.
	Burst = "burst"
	// SlowGateway starves the first gateway of a temporary cluster. With another cluster it only measures.
	SlowGateway = "slow-gateway"
	// Reindex puts new editions of documents, as fast as eight callers can.
	Reindex = "reindex"
)

var overloadEvents = []string{Burst, SlowGateway, Reindex}

const (
	burstTimes = 3
	// The capacity is measured with ever more callers, for at most capacityStep each.
	capacityStep, fewestCallers, mostCallers = 4 * time.Second, 32, 2048

	// A starved gateway runs for a quarter of the time.
	starvedNode, starvedStop, starvedRun = "gateway-0", 45 * time.Millisecond, 15 * time.Millisecond

	reindexCallers, reindexBatch = 8, 100
)

// overload is what a run notes of one of those events.
type overload struct {
	capacity float64
	// The calls that shards had served at the stage's start, and at the event's start and end.
	calls [3]float64
	// searchable is from the last put of a Reindex until every replica had it.
	searchable time.Duration
}

// measureCapacity returns the most complete answers a second that callers get inside a second, if each waits for its
// answer. It doubles them until two steps in a row gain nothing, since one may meet a slow moment.
func (r *run) measureCapacity(ctx context.Context) (best float64) {
	for callers, inVain := fewestCallers, 0; callers <= mostCallers && inVain < 2; callers *= 2 {
		rate := r.rateOf(ctx, callers, min(capacityStep, r.Duration/8))
		fmt.Fprintf(r.Progress, "%d callers get %.0f answers a second\n", callers, rate)
		inVain++
		if rate > 1.03*best {
			inVain = 0
		}
		best = max(best, rate)
	}
	return best
}

// rateOf leaves out the first quarter of the time, in which the callers connect and the queues fill.
func (r *run) rateOf(ctx context.Context, callers int, d time.Duration) float64 {
	var answered atomic.Int64
	var calling sync.WaitGroup
	start, end := time.Now().Add(d/4), time.Now().Add(d)
	for range callers {
		calling.Go(func() {
			for time.Now().Before(end) && ctx.Err() == nil {
				a, _, _ := r.send(ctx, r.system, r.question(), time.Now())
				if now := time.Now(); waitOf(&a) <= time.Second && now.After(start) && now.Before(end) {
					answered.Add(1)
				}
			}
		})
	}
	calling.Wait()
	return float64(answered.Load()) / end.Sub(start).Seconds()
}

func (r *run) shardCalls(ctx context.Context) (calls float64) {
	for _, u := range r.system.Usage(ctx) {
		calls += u.ShardCalls
	}
	return calls
}

// stageOverload runs from the stage's start, since it compares the event with the time before.
func (r *run) stageOverload(ctx, more context.Context, start time.Time) {
	end := r.eventTime.Add(r.PauseFor)
	for i, at := range []time.Time{start, r.eventTime, end} {
		r.background.Go(func() {
			clock.Sleep(more, time.Until(at))
			r.overload.calls[i] = r.shardCalls(ctx)
		})
	}
	if !clock.Sleep(more, time.Until(r.eventTime)) {
		return
	}
	switch r.Event {
	case Burst:
		r.sendReads(ctx, burstStream, max(0, burstTimes*r.overload.capacity-r.Rates[0]), r.eventTime, end)
	case SlowGateway:
		r.starveGateway(more, end)
	case Reindex:
		r.reindex(ctx, more, end)
	}
}

func (r *run) starveGateway(more context.Context, end time.Time) {
	c, ok := r.system.(*Cluster)
	if !ok || c.nodes == nil {
		fmt.Fprintf(r.Progress, "slow a gateway now, until Unix time %d\n", end.Unix())
		return
	}
	for time.Now().Before(end) && clock.Sleep(more, starvedRun) {
		if err := c.Pause(more, []string{starvedNode}, starvedStop); err != nil {
			r.abort(err)
		}
	}
}

// reindex goes round and round, and passes over documents that are being written.
func (r *run) reindex(ctx, more context.Context, end time.Time) {
	batches := slices.Collect(slices.Chunk(sequence[int](larkmoor.FirstChurnDocument, len(r.world.Volatile)), reindexBatch))
	var turn atomic.Int64
	var calling sync.WaitGroup
	for range min(reindexCallers, len(batches)) {
		calling.Go(func() {
			for time.Now().Before(end) && more.Err() == nil {
				batch := slices.Clone(batches[int(turn.Add(1))%len(batches)])
				if batch = slices.DeleteFunc(batch, func(place int) bool { return !r.documents.take(place) }); len(batch) == 0 {
					continue
				}
				began := time.Now()
				r.finish(&r.reissues, began, r.put(ctx, batch, r.editions.Add(1), 0))
				r.reissued.Add(int64(len(batch)))
				for _, place := range batch {
					r.documents.release(place)
				}
			}
		})
	}
	calling.Wait()
	lastPut := time.Now()
	if err := r.system.AwaitSearchable(ctx); err != nil {
		r.abort(fmt.Errorf("after the re-index: %w", err))
	}
	r.overload.searchable = time.Since(lastPut)
}

// makeAllVolatile lets a Reindex or a ReissueStorm put any document, while the churn keeps to the same ones as before.
func (r *run) makeAllVolatile() {
	r.history.MakeAllVolatile()
	r.documents.busy = make([]atomic.Bool, len(r.world.Volatile))
}

func (o *Options) validateOverload() error {
	switch {
	case o.Client != GoClient && o.Client != PlainClient:
		return fmt.Errorf("--client is %s or %s, not %q", GoClient, PlainClient, o.Client)
	case slices.Contains(overloadEvents, o.Event) && (o.PauseFor <= 0 || o.EventAt+o.PauseFor >= o.Duration):
		return fmt.Errorf("--event %s lasts for --pause-for, and must end within --duration", o.Event)
	}
	return nil
}

// An OverloadReport judges the time of a Burst, a SlowGateway or a Reindex, and the rest of the run.
type OverloadReport struct {
	During Window `json:"during"`
	Rest   Window `json:"rest"`
	// Reads a second during the event: those that were due, and the complete answers within 1 s and within SlowLimit.
	Offered  float64 `json:"offered"`
	InSecond float64 `json:"in_second"`
	InTime   float64 `json:"in_time"`
	Capacity float64 `json:"capacity,omitempty"`
	// Answers has the times of the complete answers alone.
	Answers Latency `json:"answers"`
	// The shards' searches for each complete answer, before the event and during it.
	CallsBefore float64 `json:"calls_before"`
	CallsDuring float64 `json:"calls_during"`
	// Recovered is from the event's end to the start of the first second that was no worse than the worst before the event.
	Recovered  Millis `json:"recovered_ms"`
	Searchable Millis `json:"searchable_ms,omitempty"`
}

func (r *run) reportOverload(stage *Stage, before Window) *OverloadReport {
	end, seconds := r.eventTime.Add(r.PauseFor), r.PauseFor.Seconds()
	reads := r.timedReads(r.eventTime, end)
	o := &OverloadReport{
		During: windowOf(r.world, reads), Rest: r.window(end, stage.End), Offered: float64(len(reads)) / seconds,
		Capacity: r.overload.capacity, Searchable: millis(r.overload.searchable), Recovered: millis(forever),
	}
	o.InTime = float64(o.During.InTime) / seconds
	o.InSecond = float64(len(answerTimes(reads, time.Second))) / seconds
	o.Answers = summarise(answerTimes(reads, readTimeout))
	calls := r.overload.calls
	o.CallsBefore = (calls[1] - calls[0]) / float64(max(1, before.All.Count-before.All.Failed))
	o.CallsDuring = (calls[2] - calls[1]) / float64(max(1, o.Answers.Count))
	for from := end; !from.Add(time.Second).After(stage.End); from = from.Add(time.Second / 4) {
		if w := r.window(from, from.Add(time.Second)); w.All.Failed == 0 && w.All.P99 <= before.WorstSecondP99 {
			o.Recovered = millis(from.Sub(end))
			break
		}
	}
	return o
}

// answerTimes returns the times of the complete answers that came within a limit.
func answerTimes(reads []*model.Answer, limit time.Duration) (times []time.Duration) {
	for _, a := range reads {
		if waitOf(a) <= limit {
			times = append(times, a.Took)
		}
	}
	return times
}

func (o *OverloadReport) print(w io.Writer) {
	fmt.Fprintf(w, "while it lasted: %s\n", o.During.brief())
	fmt.Fprintf(w, "a second: %.0f offered, %.0f answered within 1 s, and %.0f within %.0f ms; the answers' p50 %v ms and p99 %v ms\n",
		o.Offered, o.InSecond, o.InTime, float64(SlowLimit), o.Answers.P50, o.Answers.P99)
	fmt.Fprintf(w, "the driver sent them late by a p50 of %v ms and a p99 of %v ms\n", o.During.Late.P50, o.During.Late.P99)
	if o.Capacity > 0 {
		fmt.Fprintf(w, "of a capacity of %.0f, those are %.0f%% and %.0f%%\n", o.Capacity, 100*o.InSecond/o.Capacity, 100*o.InTime/o.Capacity)
	}
	fmt.Fprintf(w, "shards' searches for each answer: %.1f, and %.1f before\n", o.CallsDuring, o.CallsBefore)
	fmt.Fprintf(w, "back to the healthy p99 after %v ms; after its end: %s\n", o.Recovered, o.Rest.brief())
	if o.Searchable > 0 {
		fmt.Fprintf(w, "every replica had caught up %v ms after the last put\n", o.Searchable)
	}
}
