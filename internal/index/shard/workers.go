package shard

import (
	"context"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
)

// The workers, as indexes of Shard.wakes.
const (
	mergeWorker = iota
	diskWorker
	indexWorker
)

// startWorkers starts one worker that keeps the small segments few, one for large merges and the disk, and one that
// keeps the grafts and the backlogs short.
func (s *Shard) startWorkers() {
	ctx, stop := context.WithCancel(context.Background())
	s.running, s.stop = ctx, stop
	s.wakes = [...]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)}
	loaded := slices.Clone(s.segments)
	s.workers.Go(func() {
		s.openWords(loaded)
		s.keepWordsCached(ctx)
	})
	s.workers.Go(func() { s.relieveMemory(ctx) })
	s.workers.Go(func() { s.keepCellTables(ctx) })
	for _, suffix := range suffixes() {
		alarm := make(chan struct{}, 1)
		s.alarms = append(s.alarms, alarm)
		s.workers.Go(func() { s.scrub(ctx, suffix, alarm) })
	}
	s.workers.Go(func() {
		work(ctx, s.wakes[mergeWorker], func() bool {
			defer s.endMinorStep()
			s.minorMerging.Lock()
			defer s.minorMerging.Unlock()
			s.measureRoom()
			return s.merge(ctx, s.tuning.minorRows)
		})
	})
	s.workers.Go(func() {
		disk := disk{shard: s}
		work(ctx, s.wakes[diskWorker], func() bool {
			s.warm()
			disk.eraseIfDue()
			disk.shred()
			s.measureRoom()
			return disk.remakeIfDue(ctx) || disk.upgradeIfDue(ctx) || disk.mergeLarge(ctx) || disk.tidy() || disk.warmWords(ctx)
		})
	})
	s.workers.Go(func() {
		work(ctx, s.wakes[indexWorker], func() bool {
			reordered := s.reorderIfDue()
			return s.trimBacklog() || reordered
		})
	})
}

// endMinorStep lets an erasure begin that was waiting for the step.
func (s *Shard) endMinorStep() {
	if s.minorSteps.Add(1) == s.hurriedAtStep.Load()+1 && s.isHurried() {
		s.wake()
	}
}

func (s *Shard) wake() {
	for worker := range s.wakes {
		s.wakeIf(true, worker)
	}
}

func (s *Shard) wakeIf(due bool, worker int) {
	if due {
		select {
		case s.wakes[worker] <- struct{}{}:
		default:
		}
	}
}

// wakeDue wakes only the workers that a new view gives something to do, since most changes give them nothing. Whatever
// it misses, they find within half a second. It needs s.mu.
func (s *Shard) wakeDue(filesFreed bool) {
	stats := s.stats.Load()
	s.wakeIf(s.dueMerge(s.ratio(), s.tuning.minorRows) != nil, mergeWorker)
	s.wakeIf(filesFreed || stats.Merging || stats.PutOff != "" || s.eraseDue.Load() || s.isHurried(), diskWorker)
	s.wakeIf(s.folders.ReorderDue() || s.dueTrim(time.Now()) != nil, indexWorker)
}

// work repeats a step, resting whenever it reports that it did nothing.
func work(ctx context.Context, wake <-chan struct{}, step func() bool) {
	for ctx.Err() == nil {
		if !step() {
			select {
			case <-ctx.Done():
			case <-wake:
			case <-time.After(clock.OnBeat(500 * time.Millisecond)): // the inflow decays without a wake
			}
		}
	}
}

// dueTrim picks a segment whose index should be made again. It needs s.mu.
func (s *Shard) dueTrim(now time.Time) *segment {
	for _, seg := range s.segments {
		overdue := seg.index.backlog() > s.backlogLimit(seg) || now.UnixMicro() >= seg.index.hidden.staleAt
		if overdue && !seg.loaded && now.After(seg.nextTrim) {
			return seg
		}
	}
	return nil
}

// trimBacklog makes one overdue index again, outside the mutex, and reports whether there was one.
func (s *Shard) trimBacklog() bool {
	s.mu.Lock()
	start := time.Now()
	seg := s.dueTrim(start)
	if seg == nil {
		s.mu.Unlock()
		return false
	}
	before, order := seg.index, s.folders.Order
	defer s.acquire().release() // a merge must not close the segment's vectors meanwhile
	s.mu.Unlock()

	next := s.newIndex(seg, order)

	s.mu.Lock()
	defer s.mu.Unlock()
	seg.index.replace(next, before)
	seg.nextTrim = start.Add(5 * time.Since(start)) // a flood of rules must not take a whole core
	s.publish()
	return true
}
