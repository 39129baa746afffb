package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/audit/trail"
	"larkmoor.example/picket/internal/schema/wire"
)

// VerifyArchive reads every object that a restore could need, and says which times can be restored.
func VerifyArchive(ctx context.Context, url, keyFile string) (string, error) {
	log, err := openArchive(ctx, url, keyFile)
	if err != nil {
		return "", err
	}
	since, head, err := log.check(ctx)
	if err != nil {
		return "", err
	}
	if len(head.Owed) > 0 {
		return "", fmt.Errorf("%s lacks the content of %d documents, which the cluster could not read, so a restore would too: "+
			"if the cluster runs, bring its index nodes back", log.URL, len(head.Owed))
	}
	if err := verifyTrails(ctx, log.Archive); err != nil {
		return "", err
	}
	since = (since + 999) / 1000 * 1000 // it is printed in milliseconds, and must not be cut to a time before the snapshot
	return fmt.Sprintf("%s is sound, and can be restored to any time from %s to %s.",
		log.URL, trail.FormatTime(since), trail.FormatTime(max(since, head.CompleteUntil))), nil
}

// check returns the earliest time that can be restored, and the log's head. The gateways may prune meanwhile, so an object
// counts as missing only if the oldest snapshot has stayed throughout.
func (l archiveLog) check(ctx context.Context) (since int64, head *wire.ArchiveEntry, _ error) {
	for {
		snapshots, damage, err := l.snapshots(ctx)
		if err = cmp.Or(err, damage); err != nil || len(snapshots) == 0 {
			return 0, nil, cmp.Or(err, errNoSnapshot)
		}
		if head, err = l.head(ctx, nil); err == nil {
			since, err = l.checkFrom(ctx, snapshots, head)
		}
		if !errors.Is(err, archive.ErrMissing) || !l.isPruned(ctx, snapshots[0].Number) {
			return since, head, err
		}
	}
}

// checkFrom reads each snapshot and the log up to the next, and returns the earliest time that can be restored.
func (l archiveLog) checkFrom(ctx context.Context, snapshots []*wire.ArchiveEntry, head *wire.ArchiveEntry) (since int64, _ error) {
	check := func(e *wire.ArchiveEntry) error { return l.checkParts(ctx, e) }
	since = snapshots[0].Written
	for i, snapshot := range snapshots {
		next := append(snapshots[i+1:], head)[0]
		err := cmp.Or(check(snapshot), l.walk(ctx, placeOf(snapshot), next.Number, check))
		switch isPruned := errors.Is(err, archive.ErrMissing) && l.isPruned(ctx, snapshot.Number); {
		case (isPruned || errors.Is(err, errBreak)) && next != head:
			since = next.Written
		case err != nil:
			return 0, err
		}
	}
	return since, nil
}

// isPruned reports whether only later snapshots are left. Pruning deletes a snapshot before anything that it needs.
func (l archiveLog) isPruned(ctx context.Context, snapshot uint64) bool {
	left, err := l.numbers(ctx, snapshotFolder, 0)
	return err == nil && len(left) > 0 && left[0] > snapshot
}
