package nearest

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/index/pace"
	"larkmoor.example/picket/internal/index/segment/segfile"
)

// A job is long work that must not hold up searches.
type job struct {
	ctx context.Context
	// idle, unless it is nil, reports whether no searches are arriving.
	idle func() bool
	// isOvertaken, unless it is nil, reports whether other work has become more urgent, which ends the job.
	isOvertaken func() bool
	// rested is when the job last rested. It is nil in one that never does.
	rested *time.Time
}

const (
	// While searches are arriving, a resting job works for workSpell at a time, and then rests restFactor times as long.
	// Yielding alone would let other goroutines run, but not the other threads that wait for the same core.
	workSpell  = time.Millisecond
	restFactor = 2
)

// resting returns the job, held to a part of one core while searches are arriving. Only one goroutine may pause it.
func (j job) resting() job {
	j.rested = new(time.Now())
	return j
}

// pause lets other goroutines run, and returns an error if the job should end.
func (j job) pause() error {
	pace.Yield()
	if j.rested != nil && j.idle != nil && time.Since(*j.rested) >= workSpell {
		if !j.idle() {
			time.Sleep(restFactor * workSpell)
		}
		*j.rested = time.Now()
	}
	return j.err()
}

var errOvertaken = errors.New("other work is more urgent")

func (j job) err() error {
	if j.isOvertaken != nil && j.isOvertaken() {
		return errOvertaken
	}
	return j.ctx.Err()
}

// inSteps does n items of work a step at a time, and pauses between steps.
func (j job) inSteps(n, step int, do func(start, end int)) error {
	for at := 0; at < n; at += step {
		if err := j.pause(); err != nil {
			return err
		}
		do(at, min(at+step, n))
	}
	return nil
}

// mostHelpers bounds the further cores that a job takes, since other nodes may share the machine.
const mostHelpers = 3

// inParallel is inSteps, with the help of other cores while no searches are arriving.
func (j job) inParallel(n, step int, do func(start, end int)) error {
	var next atomic.Int64
	work := func(j job, mayGoOn func() bool) {
		for next.Load() < int64(n) && j.pause() == nil {
			if !mayGoOn() {
				time.Sleep(10 * time.Millisecond)
				continue
			}
			if start := int(next.Add(int64(step))) - step; start < n {
				do(start, min(start+step, n))
			}
		}
	}
	guarded := func(j job, mayGoOn func() bool) error {
		defer next.Store(int64(n)) // the others end too
		return segfile.Guard(func() error {
			work(j, mayGoOn)
			return nil
		})
	}
	var helpers errgroup.Group
	for i := 0; j.idle != nil && i < min(mostHelpers, runtime.NumCPU()-1); i++ {
		helpers.Go(func() error { return guarded(job{ctx: j.ctx}, j.idle) })
	}
	err := guarded(j, func() bool { return true })
	return cmp.Or(err, helpers.Wait(), j.err())
}
