package bench

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
	"larkmoor.example/picket/internal/lab/bench/model"
)

const (
	probeLimit   = 10
	probeEvery   = 2 * time.Second
	probeTimeout = 30 * time.Second
)

// probe times how soon a grant and a new version are searchable. Then it revokes
// the grant and searches for the document at once, which gives the checks a
// search that would find a revoked document if any would.
func (r *run) probe(ctx, more context.Context, p larkmoor.Probe) {
	wait := probeEvery * time.Duration(p.Volatile) / time.Duration(len(r.world.Probes))
	for ; clock.Sleep(more, wait); wait = probeEvery {
		if err := r.probeOnce(ctx, p); err != nil {
			r.abort(err)
		}
	}
}

func (r *run) probeOnce(ctx context.Context, p larkmoor.Probe) error {
	if err := r.set(ctx, p.Toggle, true); err != nil {
		return err
	}
	r.timeUntilFound(ctx, p, &r.grantsFound)
	if err := r.put(ctx, []int{p.Volatile}, r.editions.Add(1), 0); err != nil {
		return err
	}
	r.timeUntilFound(ctx, p, &r.versionsFound)
	if err := r.set(ctx, p.Toggle, false); err != nil {
		return err
	}
	r.finds(ctx, p)
	return nil
}

// timeUntilFound counts from the write's acknowledgment to the end of the first search that finds it.
func (r *run) timeUntilFound(ctx context.Context, p larkmoor.Probe, timing *timings) {
	began := time.Now()
	for !r.finds(ctx, p) {
		if waited := time.Since(began); waited > probeTimeout || !clock.Sleep(ctx, time.Millisecond+waited/4) {
			timing.add(began, forever)
			return
		}
	}
	timing.add(began, time.Since(began))
}

func (r *run) finds(ctx context.Context, p larkmoor.Probe) bool {
	q := model.Question{
		Op: model.Probe, User: p.User, Doc: r.world.Volatile[p.Volatile], Edition: r.latest(p.Volatile).Edition,
		Run: r.id, Number: r.questions.Add(1), Limit: probeLimit,
	}
	return slices.ContainsFunc(r.ask(ctx, q, time.Now()), func(hit model.Hit) bool { return hit.Doc == q.Doc })
}
