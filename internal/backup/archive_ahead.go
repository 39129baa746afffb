package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"larkmoor.example/picket/internal/consistency/fence"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// An archive is ahead of a store that has gone back, or that runs from a copy of its disks. It may then have the only
// copy of some writes, so only the operator can have its log start anew, and meanwhile the store is on hold.

// An aheadError names a store that an archive is ahead of.
type aheadError struct{ of token.Store }

func (e aheadError) Error() string {
	return fmt.Sprintf("it is ahead of the %s, which has gone back or runs from a copy, so nothing is added or deleted. Restore it into "+
		"a new cluster, or give up its later writes, revocations too, with picket archive stop and then picket archive start", e.of)
}

// checkNotAhead returns an aheadError unless each store still has the last change that the archive has of it.
// While a store has the same history id, it must also have passed the head's revision with no other change.
func checkNotAhead(ctx context.Context, s *operator.Session, head *wire.ArchiveEntry) error {
	for _, of := range token.Stores {
		if err := checkStoreNotAhead(ctx, s, head, of); err != nil {
			return err
		}
	}
	return nil
}

func checkStoreNotAhead(ctx context.Context, s *operator.Session, head *wire.ArchiveEntry, of token.Store) error {
	if len(head.LastChanges) < len(token.Stores) {
		return nil
	}
	now, err := s.Fence(ctx, of)
	if err != nil {
		return err
	}
	end, last := pairOf(head.Pair)[of], head.LastChanges[of]
	if !token.SameOrigin(end.History, now.History) { // the entry is of the cluster that this one was restored from
		return nil
	}
	if end.History != now.History {
		end = token.Point{History: now.History, Revision: last.Revision}
	}
	if now.Revision < end.Revision {
		return aheadError{of}
	}
	return checkLastChange(ctx, s, of, last, end)
}

// holdIfAhead has a starting gateway be the archive's witness: it names the archive's last write to each store, which goes
// on hold if it lacks that. It returns nil once that is done.
//
// It does so only after a common start. Stores that have run on under a cleared gateway's eyes have lost nothing,
// whatever a copy of their disks may have added to the archive.
func (a *archiving) holdIfAhead(ctx context.Context, head *wire.ArchiveEntry) error {
	stored, present, err := readClearance(ctx, a.Readers[token.Permissions])
	if err != nil {
		return err
	}
	for _, of := range token.Stores {
		if stored != present && len(head.LastChanges) == len(token.Stores) {
			if err := a.testify(ctx, of, head); err != nil {
				return err
			}
		}
	}
	losses, err := readLosses(ctx, a.Session) // another gateway may have been first
	if losses != [2]string{} {
		a.lookout.noteWentBack(time.Now())
	}
	return err
}

// testify changes nothing if the store has already been put on hold for the loss of the head's history.
func (a *archiving) testify(ctx context.Context, of token.Store, head *wire.ArchiveEntry) error {
	end := pairOf(head.Pair)[of]
	confirm := func(point *wire.Point) error {
		return operator.Retry(ctx, func() error { return a.Stores[of].Confirm(ctx, point) })
	}
	now, err := a.Fence(ctx, of)
	if err != nil || !token.SameOrigin(end.History, now.History) {
		return err
	}
	// A fence may lack a write that is committed and not yet acknowledged, so only the leader can say that a revision is lost.
	if err := confirm(end.Wire()); err != nil {
		return err
	}
	if now, err = a.Fence(ctx, of); err != nil || now.History != end.History {
		return err
	}
	err = checkLastChange(ctx, a.Session, of, head.LastChanges[of], end)
	if _, isAhead := errors.AsType[aheadError](err); !isAhead {
		return err
	}
	// The store has that revision, with other writes. A copy uses the same terms too, so the point gets a term that none has.
	return confirm(&wire.Point{History: end.History, Revision: max(end.Revision, now.Revision), Term: math.MaxUint64})
}

// checkLastChange returns an aheadError unless a change is the store's last up to a point. Copies of a store use the same
// revisions and terms, so the date tells them apart: it comes from the sender's clock, to the microsecond.
func checkLastChange(ctx context.Context, s *operator.Session, of token.Store, last *wire.Change, end token.Point) error {
	if last.Revision == 0 {
		return nil
	}
	var found []*wire.Change
	for at := (token.Point{History: end.History, Revision: last.Revision - 1}); at.Revision < end.Revision && len(found) < 2; {
		batch, err := follow(ctx, s, of, at)
		switch {
		case errors.Is(err, fence.ErrGone): // an idle store's last change may be older than its history
			return nil
		case err != nil:
			return err
		case batch.Through <= at.Revision:
			return fmt.Errorf("the replica of the %s that answered is behind", of)
		}
		found, at.Revision = append(found, batch.Changes...), batch.Through
	}
	isKept := len(found) > 0 && found[0].Revision == last.Revision && found[0].Time == last.Time
	if !isKept || len(found) > 1 && found[1].Revision <= end.Revision {
		return aheadError{of}
	}
	return nil
}

// startIfAhead has a log that is ahead of the cluster start anew, provided that the operator has stopped the archive first:
// new credentials or periods give up nothing. What the log has stays until the retention deletes it.
func (l archiveLog) startIfAhead(ctx context.Context, s *operator.Session, cluster uint64, wasStopped bool) error {
	head, err := l.head(ctx, nil)
	if err != nil {
		return err
	}
	err = checkNotAhead(ctx, s, head)
	ahead, isAhead := errors.AsType[aheadError](err)
	if !isAhead {
		return err
	}
	if !wasStopped {
		return fmt.Errorf("the archive at %s stays as it is: %w", l.URL, ahead)
	}
	s.Say("The archive has writes that the %s lacks, so its log starts anew. Only a restore to an earlier time has those.", ahead.of)
	return l.append(ctx, func(head *wire.ArchiveEntry) *wire.ArchiveEntry {
		if !token.SameOrigin(head.Cluster, cluster) { // a fence stays
			return nil
		}
		claim := claimAfter(head, cluster)
		claim.LastChanges = nil
		return claim
	})
}
