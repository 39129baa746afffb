package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/lab/bench/larkmoor"
)

// Leavers takes members out of a group that has many walls, one a call, for Options.PauseFor or until none is left.
// The group, its members and the walled documents are no part of the corpus.
const Leavers = "leavers"

const (
	leaversGroup                           = "group:bench-leavers"
	leaversWalls, mostLeavers, leaverCalls = 9000, 20_000, 64
)

// A LeaversReport has what the leavers got, and what the churn's revocations took meanwhile.
type LeaversReport struct {
	Left        int     `json:"left"`
	Rate        float64 `json:"rate"`
	Revocations Latency `json:"revocations"`
}

func (r *run) leaver(i int) *picketv1.Relationship {
	return &picketv1.Relationship{Object: leaversGroup, Relation: "member", Subject: fmt.Sprintf("user:bench-leaver-%d-%d", r.id, i)}
}

func (r *run) prepareLeavers(ctx context.Context) error {
	var changes larkmoor.Changes
	add := func(row *picketv1.Relationship) {
		changes = append(changes, &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: row}})
	}
	for i := range mostLeavers {
		add(r.leaver(i))
	}
	for i := range leaversWalls {
		add(&picketv1.Relationship{Object: fmt.Sprint("doc:bench-walled-", i), Relation: "blocked", Subject: leaversGroup})
	}
	return inBatches(ctx, 1, changes, changesPerWrite, func(ctx context.Context, batch larkmoor.Changes) error {
		_, err := r.change(ctx, batch)
		return err
	})
}

func (r *run) stageLeavers(ctx, more context.Context) {
	var turn atomic.Int64
	var calling sync.WaitGroup
	for range leaverCalls {
		calling.Go(func() {
			for i := turn.Add(1); i <= mostLeavers && time.Since(r.eventTime) < r.PauseFor && more.Err() == nil; i = turn.Add(1) {
				began := time.Now()
				_, err := r.change(ctx, larkmoor.Changes{{Change: &picketv1.PermissionChange_Remove{Remove: r.leaver(int(i) - 1)}}})
				r.finish(&r.eventWrites, began, err)
			}
		})
	}
	calling.Wait()
	r.eventLasted = time.Since(r.eventTime)
}

func (r *run) reportLeavers() *LeaversReport {
	end := r.eventTime.Add(r.eventLasted)
	left := r.eventWrites.between(r.eventTime, end).Count
	return &LeaversReport{Left: left, Rate: float64(left) / r.eventLasted.Seconds(), Revocations: r.revocations.between(r.eventTime, end)}
}

func (l *LeaversReport) print(w io.Writer) {
	fmt.Fprintf(w, "%d left, which is %.0f a second; other revocations meanwhile: p99 %v ms, the slowest %v ms\n",
		l.Left, l.Rate, l.Revocations.P99, l.Revocations.Max)
}
