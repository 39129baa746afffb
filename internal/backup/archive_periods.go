package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/schema/wire"
)

// releasedPeriodsFolder is where release 0.3.1 saved each setting of the periods, in order. Now every entry has them.
const releasedPeriodsFolder = "periods-1"

func periodsToWire(p archive.Periods) *wire.ArchivePeriods {
	return &wire.ArchivePeriods{Keep: int64(p.Keep), SnapshotEvery: int64(p.SnapshotEvery), LocalTrail: int64(p.LocalTrail)}
}

func periodsOf(e *wire.ArchiveEntry) archive.Periods {
	p := e.GetPeriods()
	return archive.Periods{Keep: time.Duration(p.GetKeep()), SnapshotEvery: time.Duration(p.GetSnapshotEvery()), LocalTrail: time.Duration(p.GetLocalTrail())}
}

// settlePeriods fills in those that the operator didn't give from the cluster's, or else the archive's.
// An archive with anything to delete gets no Keep that may be shorter than its last for lack of a record.
func (l archiveLog) settlePeriods(ctx context.Context, given, own archive.Periods) (archive.Periods, error) {
	last, err := l.lastWithPeriods(ctx)
	if err != nil {
		return given, err
	}
	saved, guess := periodsOf(last), "the default of "+archive.DefaultKeep.String()
	if saved == (archive.Periods{}) {
		if saved, err = l.releasedPeriods(ctx); err != nil {
			return given, err
		}
		if saved.Keep != 0 {
			guess, saved.Keep = "the latest setting that is left, "+saved.Keep.String()+",", 0
		}
	}
	given.Keep = cmp.Or(given.Keep, own.Keep, saved.Keep)
	if given.Keep == 0 {
		snapshots, err := l.numbers(ctx, snapshotFolder, 0)
		if err != nil || len(snapshots) > 0 {
			return given, cmp.Or(err, fmt.Errorf("%s doesn't say for certain how far back it is kept, and %s might delete "+
				"what you need: pass --keep", l.URL, guess))
		}
		given.Keep = archive.DefaultKeep
	}
	given.SnapshotEvery = cmp.Or(given.SnapshotEvery, own.SnapshotEvery, saved.SnapshotEvery, archive.DefaultSnapshotEvery)
	given.LocalTrail = cmp.Or(given.LocalTrail, own.LocalTrail, saved.LocalTrail, archive.DefaultLocalTrail)
	return given, nil
}

// releasedPeriods returns the latest that are left of release 0.3.1's, or zeros. Nothing tells whether later ones are lost.
func (l archiveLog) releasedPeriods(ctx context.Context) (saved archive.Periods, _ error) {
	numbers, err := l.numbers(ctx, releasedPeriodsFolder, 0)
	if err != nil || len(numbers) == 0 {
		return saved, err
	}
	data, err := l.Get(ctx, objectName(releasedPeriodsFolder, slices.Max(numbers)))
	if isLost(err) {
		return saved, nil
	} else if err != nil {
		return saved, err
	}
	err = json.Unmarshal(data, &saved)
	return saved, err
}

// lastWithPeriods returns the head, unless that is a claim which followed a damaged entry. It then passes over claims
// and that one entry, which is safe since a change of the periods is in two: see hasRecorded. It may return nil.
func (l archiveLog) lastWithPeriods(ctx context.Context) (*wire.ArchiveEntry, error) {
	e, err := l.head(ctx, nil)
	for mayPass := true; err == nil && e.Periods == nil && e.Kind == wire.ArchiveEntry_KIND_CLAIM && e.Number > 1; {
		before := e.Number - 1
		e, err = l.read(ctx, logFolder, before)
		if isLost(err) && mayPass {
			mayPass = false
			e, err = l.read(ctx, logFolder, before-1)
		}
		if isLost(err) {
			return nil, nil
		}
	}
	return e, err
}

// hasRecorded reports whether neither the head nor the entry before it has other periods, so that the loss of one
// brings no earlier setting back. A gateway of release 0.3.1 records none.
func (l archiveLog) hasRecorded(ctx context.Context, head *wire.ArchiveEntry, periods archive.Periods) bool {
	agrees := func(e *wire.ArchiveEntry) bool { return e.Periods == nil || periodsOf(e) == periods }
	if !agrees(head) {
		return false
	}
	before, err := l.read(ctx, logFolder, head.Number-1)
	return isLost(err) || err == nil && agrees(before)
}
