package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

const (
	// tendEvery is how often the shipper looks whether a snapshot is due, unless they are due more often still.
	tendEvery = time.Minute
	// tendAgainAfter follows a failure.
	tendAgainAfter = 5 * time.Second
	// snapshotFetchers is low, since a snapshot shares its gateway and the index nodes with searches.
	// The first snapshot has as many as a backup, since nothing can be restored until it is done.
	snapshotFetchers = 8
	// scratchFolder, in the gateway's data directory, holds the stores' scans during a snapshot.
	scratchFolder = "archive-scratch"
)

// tendSnapshots takes a snapshot if one is due, and deletes what has outlived the retention, in the background.
// That goes on if another gateway takes over the log: two snapshots at once only waste some work.
func (a *archiving) tendSnapshots(ctx context.Context) {
	if !a.tending.TryLock() {
		return
	}
	if start := a.head.Load().Start; start != a.tendedStart {
		a.tendedStart, a.tendAt = start, time.Time{}
	}
	a.background.Go(func() {
		defer a.tending.Unlock()
		if time.Now().Before(a.tendAt) {
			return
		}
		began := time.Now()
		err := a.tend(ctx)
		a.tendAt = time.Now().Add(min(tendEvery, a.settings.SnapshotEvery/4))
		if a.snapshotProblem.Store(&err); err != nil && ctx.Err() == nil {
			a.Log.Warn("the archive's snapshot will be tried again", "cause", err)
			a.tendAt = time.Now().Add(tendAgainAfter + time.Since(began))
		}
	})
}

func (a *archiving) tend(ctx context.Context) error {
	snapshots, _, err := a.log.snapshots(ctx)
	if err != nil {
		return err
	}
	// Deleting comes first, since a full archive has no room for a snapshot until then.
	pruneErr := a.prune(ctx, snapshots)
	now, err := a.MiddleTime(ctx, a.Clock)
	if err != nil {
		return cmp.Or(pruneErr, err)
	}
	atOnce := fetchers
	if n := len(snapshots); n > 0 && snapshots[n-1].Start == a.head.Load().Start && a.unsound[snapshots[n-1].Number] == nil {
		if atOnce = snapshotFetchers; now.Sub(time.UnixMicro(snapshots[n-1].Written)) < a.settings.SnapshotEvery {
			return pruneErr
		}
	}
	past, err := a.PastTime(ctx, a.Clock) // as the log is dated
	if err != nil {
		return cmp.Or(pruneErr, err)
	}
	if past.Sub(time.UnixMicro(a.head.Load().CompleteUntil)) > lagWarning { // the log comes first, and a snapshot would wait for it
		return cmp.Or(pruneErr, errors.New("its log lags"))
	}
	return errors.Join(pruneErr, a.takeSnapshot(ctx, atOnce))
}

// prune keeps the newest sound snapshot that is older than the retention, and all that follows it.
func (a *archiving) prune(ctx context.Context, snapshots []*wire.ArchiveEntry) error {
	// The stores' clocks must agree, so that this gateway's alone deletes nothing early.
	minute, err := a.Minute(ctx)
	if err != nil {
		return err
	}
	horizon := min(a.Clock.Now().UnixMicro(), int64(minute)*time.Minute.Microseconds()) - a.settings.Keep.Microseconds()
	var damage error
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.Written >= horizon || snapshot.Number >= a.head.Load().Number || snapshot.Number <= a.prunedTo {
			continue
		}
		if a.unsound[snapshot.Number] == nil {
			err := a.log.checkParts(ctx, snapshot)
			if err == nil {
				return cmp.Or(a.pruneTo(ctx, snapshot), damage)
			} else if !isLost(err) {
				return err
			}
			a.unsound[snapshot.Number] = err
		}
		damage = cmp.Or(damage, a.unsound[snapshot.Number])
	}
	return damage
}

func (a *archiving) pruneTo(ctx context.Context, oldest *wire.ArchiveEntry) error {
	if err := a.log.dropBefore(ctx, oldest.Number); err != nil {
		return err
	}
	point := oldest.Pair[token.Versions]
	if oldest.Start != a.head.Load().Start { // the store may have used its revisions again, for a purge among other things
		point = nil
	}
	err := registerArchive(ctx, a.Session, a.Name, a.log, a.settings, point)
	if err == nil {
		a.prunedTo = oldest.Number
	}
	return err
}

// takeSnapshot saves every record as it is after some entry of the log. It reads so many documents at once.
func (a *archiving) takeSnapshot(ctx context.Context, atOnce int) error {
	scratch := filepath.Join(a.DataDir, scratchFolder)
	if err := os.MkdirAll(scratch, 0o700); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(scratch) }() // the next snapshot overwrites whatever is left
	snap, err := scanStores(ctx, a.Session, scratch)
	if err != nil {
		return err
	}
	head, err := a.awaitEntry(ctx, pairOf([]*wire.Point{snap.scans[0].position.Point, snap.scans[1].position.Point}))
	if err != nil {
		return err
	}
	if err := snap.closeAt(ctx, a.Session, pairOf(head.Pair)); err != nil {
		return err
	}
	m, err := describeCluster(ctx, a.Session)
	if err != nil {
		return err
	}
	if m.Format, err = formatSoFar(ctx, a.Session); err != nil {
		return err
	}
	e := &wire.ArchiveEntry{
		Kind: wire.ArchiveEntry_KIND_SNAPSHOT, Number: head.Number, Start: head.Start, Cluster: head.Cluster, Writer: a.Name,
		Pair: head.Pair, CompleteUntil: head.CompleteUntil, Format: uint32(m.Format), Periods: periodsToWire(a.settings.Periods),
		Undated: m.Format >= rulesFormat && leavesUnchecked(head),
	}
	var written time.Time
	err = withIndex(ctx, a.Session, 0, func(x *index) error { return a.packSnapshot(ctx, x, snap, e, m, atOnce) })
	if err == nil {
		written, err = a.MiddleTime(ctx, a.Clock)
	}
	if err != nil {
		a.log.discardParts(ctx, e)
		return err
	}
	e.Written = written.UnixMicro()
	if e.Manifest, err = json.Marshal(m); err != nil {
		return err
	}
	if err = a.log.write(ctx, snapshotFolder, e); errors.Is(err, archive.ErrExists) {
		return nil
	}
	return err
}

// awaitEntry returns an entry of the log that covers a pair.
func (a *archiving) awaitEntry(ctx context.Context, pair token.Pair) (*wire.ArchiveEntry, error) {
	for start := a.head.Load().Start; ; {
		switch head := a.head.Load(); {
		case head.Start != start:
			return nil, errors.New("the log has started anew meanwhile")
		case pairOf(head.Pair).Covers(pair):
			return head, nil
		case !clock.Sleep(ctx, shipEvery/20):
			return nil, context.Cause(ctx)
		}
	}
}

func (a *archiving) packSnapshot(ctx context.Context, x *index, snap *snapshot, e *wire.ArchiveEntry, m *Manifest, atOnce int) error {
	p := newPacker(a.log, e, e.Number+1, func(ctx context.Context, records []*packedRecord) error {
		return operator.Retry(ctx, func() error {
			unread, err := x.fetchAll(ctx, records, atOnce)
			if err != nil || len(unread) == 0 {
				return err
			}
			records = unread
			return refusal.Unavailable(refusal.Unreachable, "no index node that answers has the content of %q", keys.Name(unread[0].op.Key))
		})
	})
	everything := &wire.Change{}
	for _, of := range token.Stores {
		err := snap.each(ctx, of, func(record entry) error {
			m.part(of).Records++
			return p.add(ctx, of, everything, &wire.Op{Key: record.key, Value: record.value})
		})
		if err != nil {
			return err
		}
	}
	return p.finish(ctx)
}
