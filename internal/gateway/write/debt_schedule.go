package write

import (
	"slices"
	"sync"
	"time"
)

// A debtSchedule says when each document with a debt is tried. It is safe for concurrent use.
type debtSchedule struct {
	mu    sync.Mutex
	debts map[string]*attempts
	// busy has the shard of each batch that is being worked on.
	busy []int
}

// A debtBatch is some documents of one shard.
type debtBatch struct {
	home int
	ids  []string
}

type attempts struct {
	home        int
	first, next time.Time
	// failed says that nothing was learnt at the last.
	running, failed bool
}

// update takes the documents that have debts now, and returns those that are overdue.
func (s *debtSchedule) update(ids []string, isOwn func(id string) bool, homeOf func(id string) int, now time.Time) (overdue []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := make(map[string]*attempts, len(ids))
	for _, id := range ids {
		a := s.debts[id]
		if a == nil {
			a = &attempts{home: homeOf(id), first: now}
			if !isOwn(id) {
				a.next = now.Add(leaveToOwner)
			}
		}
		next[id] = a
		if now.Sub(a.first) > markOverdue {
			overdue = append(overdue, id)
		}
	}
	s.debts = next
	slices.Sort(overdue)
	return overdue
}

// take returns a batch to work on. It reports false if none is due, or enough are being worked on.
func (s *debtSchedule) take(now time.Time) (batch debtBatch, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.busy) == parallelMarkings {
		return batch, false
	}
	batches := map[int]int{}
	for _, home := range s.busy {
		batches[home]++
	}
	for id, a := range s.debts {
		if a.running || now.Before(a.next) || ok && a.home != batch.home || !ok && batches[a.home] == markingsOfAShard {
			continue
		}
		a.running, ok = true, true
		batch = debtBatch{a.home, append(batch.ids, id)}
		if len(batch.ids) == markBatch {
			break
		}
	}
	if ok {
		s.busy = append(s.busy, batch.home)
	}
	return batch, ok
}

func (s *debtSchedule) age(id string, now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.debts[id]; a != nil {
		return now.Sub(a.first)
	}
	return 0
}

// finish ends a batch, of which something has been learnt about some documents.
func (s *debtSchedule) finish(batch debtBatch, read map[string]bool, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	at, isBack := slices.Index(s.busy, batch.home), false
	s.busy = slices.Delete(s.busy, at, at+1)
	for _, id := range batch.ids {
		if a := s.debts[id]; a != nil {
			isBack = isBack || a.failed && read[id]
			a.running, a.failed = false, !read[id]
			a.next = now.Add(min(max(markEvery, now.Sub(a.first)/2), longestMarkPause))
		}
	}
	if !isBack {
		return
	}
	for _, a := range s.debts {
		if a.home == batch.home && a.failed {
			a.next, a.failed = now, false
		}
	}
}
