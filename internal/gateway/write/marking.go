package write

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	markEvery = 250 * time.Millisecond
	// markBatch is small, so that marks are saved before a put of the same document has to work them out again.
	markBatch = 32
	// Each gateway marks its own share of the documents at once. It takes another's after leaveToOwner, since that may be down.
	leaveToOwner = 3 * time.Second
	// parallelMarkings is how many batches are worked on at once, so that a long document holds up only its own.
	parallelMarkings = 4
	// A document whose text can't be read is tried ever less often, since its shard may be away for long.
	longestMarkPause = 10 * time.Second
	// forgetAfter is how old a debt must be before its text is given up for lost. A repeated put may yet bring it back.
	forgetAfter = 5 * time.Second
	// markOverdue is how long a debt may last before picket status fails.
	markOverdue = time.Minute
)

// markRetracted pays debts. It marks the text that its retraction couldn't: the index was slow or down,
// the retraction was large, or an earlier release wrote it. Gateways may race, which only wastes work.
func (svc *Service) markRetracted(ctx context.Context) {
	var (
		debts   debtSchedule
		workers sync.WaitGroup
	)
	defer workers.Wait()
	clock.Every(ctx, markEvery, func() {
		m, err := svc.Follower.Mirror()
		if err != nil {
			return
		}
		svc.markFault.Store(overdueFault(debts.update(m.Unmarked(), svc.ownShare(), time.Now())))
		for batch := debts.take(time.Now()); batch != nil; batch = debts.take(time.Now()) {
			workers.Go(func() {
				for batch := batch; batch != nil && ctx.Err() == nil; batch = debts.take(time.Now()) {
					svc.markDocuments(ctx, batch, &debts)
					debts.finish(batch, time.Now())
				}
			})
		}
	})
}

// ownShare returns a test of ids that exactly one gateway of the cluster passes.
func (svc *Service) ownShare() func(id string) bool {
	gateways := cluster.Names(svc.Cluster.Config().ByRole(cluster.Gateway))
	own := slices.Index(gateways, svc.Node.Name)
	return func(id string) bool { return own < 0 || xxh3.HashString(id)%uint64(len(gateways)) == uint64(own) }
}

func (svc *Service) markDocuments(ctx context.Context, ids []string, debts *debtSchedule) {
	timed, cancel := context.WithTimeout(ctx, lanes.WriteTimeout)
	defer cancel()
	ticket, err := svc.Lanes.Marking.Open(svc.Node.Name)
	if err != nil {
		return
	}
	defer ticket.Close()
	notes := svc.Loading().MarkRetracted(context.WithValue(timed, lanes.TicketKey{}, ticket), ids, nil)
	tooSoon := map[string]bool{}
	for _, note := range notes {
		tooSoon[note.Id] = tooSoon[note.Id] || note.Learned.GetForgotten() && debts.age(note.Id, time.Now()) < forgetAfter
	}
	if notes = slices.DeleteFunc(notes, func(note *wire.VersionCommand_Note) bool { return tooSoon[note.Id] }); len(notes) == 0 {
		return
	}
	if _, err := svc.ownWrite().commit(ctx, &wire.VersionCommand{Notes: notes}, &wire.VersionResult{}); err != nil {
		svc.Log.Debug("marking retracted text will be tried again", "cause", err)
	}
}

func overdueFault(ids []string) *string {
	if len(ids) == 0 {
		return nil
	}
	return new(fmt.Sprintf("text that was retracted over %v ago has no fingerprints yet, so it is not erased, and its "+
		"document's title and metadata are withheld: %s; check that the shards are up, and the version store takes writes",
		markOverdue, refusal.List(ids)))
}

func (svc *Service) reportMarking(status *wire.NodeStatus) {
	if fault := svc.markFault.Load(); fault != nil {
		status.Faults = append(status.Faults, *fault)
	}
	if svc.migrating.Load() {
		status.Faults = append(status.Faults, "it is reading the history for retractions that release 0.1.1 forgot: import nothing until it has")
	}
}

// A debtSchedule says when each document with a debt is tried. It is safe for concurrent use.
type debtSchedule struct {
	mu      sync.Mutex
	debts   map[string]*attempts
	batches int // that are being worked on
}

type attempts struct {
	first, next time.Time
	running     bool
}

// update takes the documents that have debts now, and returns those that are overdue.
func (s *debtSchedule) update(ids []string, isOwn func(id string) bool, now time.Time) (overdue []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	earlier := s.debts
	s.debts = make(map[string]*attempts, len(ids))
	for _, id := range ids {
		if s.debts[id] = earlier[id]; s.debts[id] == nil {
			if s.debts[id] = (&attempts{first: now}); !isOwn(id) {
				s.debts[id].next = now.Add(leaveToOwner)
			}
		}
		if now.Sub(s.debts[id].first) > markOverdue {
			overdue = append(overdue, id)
		}
	}
	slices.Sort(overdue)
	return overdue
}

// take returns a batch to work on, or nil if none is due or enough are being worked on.
func (s *debtSchedule) take(now time.Time) (batch []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.batches == parallelMarkings {
		return nil
	}
	for id, a := range s.debts {
		if !a.running && !now.Before(a.next) {
			if a.running, batch = true, append(batch, id); len(batch) == markBatch {
				break
			}
		}
	}
	if batch != nil {
		s.batches++
	}
	return batch
}

func (s *debtSchedule) age(id string, now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.debts[id]; a != nil {
		return now.Sub(a.first)
	}
	return 0
}

func (s *debtSchedule) finish(batch []string, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.batches--
	for _, id := range batch {
		if a := s.debts[id]; a != nil {
			a.running, a.next = false, now.Add(min(max(markEvery, now.Sub(a.first)/2), longestMarkPause))
		}
	}
}
