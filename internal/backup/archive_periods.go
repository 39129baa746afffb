package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"larkmoor.example/picket/internal/archive"
)

// periodsFolder has each setting of an archive's periods, in order, so that they outlast a stop and the cluster.
const periodsFolder = "periods-1"

// ensurePeriods gives the cluster's periods to an archive that has none, since release 0.3.0 started it.
func (l archiveLog) ensurePeriods(ctx context.Context, own archive.Periods) error {
	numbers, err := l.numbers(ctx, periodsFolder, 0)
	if err != nil || len(numbers) > 0 {
		return err
	}
	if err = l.Put(ctx, objectName(periodsFolder, 1), jsonEntry(nil, own).Value); errors.Is(err, archive.ErrExists) {
		return nil
	}
	return err
}

// settlePeriods fills in those that the operator didn't give from the cluster's or else the archive's, and saves any change.
func (l archiveLog) settlePeriods(ctx context.Context, given, own archive.Periods) (archive.Periods, error) {
	numbers, err := l.numbers(ctx, periodsFolder, 0)
	if err != nil {
		return given, err
	}
	var saved archive.Periods
	last := slices.Max(append(numbers, 0))
	if last > 0 {
		data, err := l.Get(ctx, objectName(periodsFolder, last))
		if err = cmp.Or(err, json.Unmarshal(data, &saved)); err != nil && cmp.Or(given.Keep, own.Keep) == 0 {
			return given, err
		}
	}
	given.Keep = cmp.Or(given.Keep, own.Keep, saved.Keep, archive.DefaultKeep)
	given.SnapshotEvery = cmp.Or(given.SnapshotEvery, own.SnapshotEvery, saved.SnapshotEvery, archive.DefaultSnapshotEvery)
	given.LocalTrail = cmp.Or(given.LocalTrail, own.LocalTrail, saved.LocalTrail, archive.DefaultLocalTrail)
	if given == saved {
		return given, nil
	}
	return given, l.Put(ctx, objectName(periodsFolder, last+1), jsonEntry(nil, given).Value)
}
