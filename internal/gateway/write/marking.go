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
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	markEvery = 250 * time.Millisecond
	// markBatch is small, so that marks are saved before a put of the same document has to work them out again.
	markBatch = 32
	// Each gateway marks its own share of the documents at once. It takes another's after leaveToOwner, since that may be down.
	leaveToOwner = 3 * time.Second
	// A batch is of one shard. So many are worked on at once, so that a long document holds up only its own batch, and a shard
	// that is away only its own documents.
	parallelMarkings, markingsOfAShard = 16, 4
	// A document whose text can't be read is tried ever less often, since its shard may be away for long. That ends once another of
	// the shard's has been read after such a failure.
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
		svc.markFault.Store(overdueFault(debts.update(m.Unmarked(), svc.ownShare(), svc.homeOf(ctx), time.Now())))
		for batch, ok := debts.take(time.Now()); ok; batch, ok = debts.take(time.Now()) {
			workers.Go(func() {
				for batch, ok := batch, true; ok && ctx.Err() == nil; batch, ok = debts.take(time.Now()) {
					read := svc.markDocuments(ctx, batch.ids, &debts)
					debts.finish(batch, read, time.Now())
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

// markDocuments returns the documents of which it has learnt something.
func (svc *Service) markDocuments(ctx context.Context, ids []string, debts *debtSchedule) (read map[string]bool) {
	timed, cancel := context.WithTimeout(ctx, lanes.WriteTimeout)
	defer cancel()
	ticket, err := svc.Lanes.Marking.Open(svc.Node.Name)
	if err != nil {
		return nil
	}
	defer ticket.Close()
	notes, reindexed := svc.Loading().Judge(context.WithValue(timed, lanes.TicketKey{}, ticket), ids, nil)
	tooSoon := map[string]bool{}
	for _, note := range notes {
		tooSoon[note.Id] = tooSoon[note.Id] || note.Learned.GetForgotten() && debts.age(note.Id, time.Now()) < forgetAfter
	}
	notes = slices.DeleteFunc(notes, func(note *wire.VersionCommand_Note) bool { return tooSoon[note.Id] })
	free, costly := verdicts{notes, reindexed}.split()
	svc.commitNotes(ctx, free)
	if leave, ok := svc.pacing.admitVerdicts(timed, svc.Node.Name, reindexed, svc.homeOf(ctx)); ok {
		leave(svc.commitNotes(ctx, costly))
	}
	read = map[string]bool{}
	for _, note := range notes {
		read[note.Id] = true
	}
	return read
}

// commitNotes returns where the store has them, or nothing.
func (svc *Service) commitNotes(ctx context.Context, notes []*wire.VersionCommand_Note) (committed token.Point) {
	if len(notes) == 0 {
		return committed
	}
	w := svc.ownWrite()
	if _, err := w.commit(ctx, &wire.VersionCommand{Notes: notes}, &wire.VersionResult{}); err != nil {
		svc.Log.Debug("marking retracted text will be tried again", "cause", err)
	}
	return w.committed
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
