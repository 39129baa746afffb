package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"larkmoor.example/picket/internal/archive"
	"larkmoor.example/picket/internal/schema/wire"
)

// fillLog writes nine entries, and a snapshot of every third but the last. periods says what each number has.
func fillLog(t *testing.T, periods func(number uint64) *wire.ArchivePeriods) archiveLog {
	log := newTestLog(t)
	for number := uint64(1); number <= 9; number++ {
		e := &wire.ArchiveEntry{Number: number, Written: int64(number), Periods: periods(number)}
		require.NoError(t, log.write(t.Context(), logFolder, e))
		if number%3 == 1 {
			require.NoError(t, log.write(t.Context(), snapshotFolder, e))
		}
	}
	return log
}

func noPeriods(uint64) *wire.ArchivePeriods { return nil }

// A meddler is a context that does something during one of the calls that wait on it.
type meddler struct {
	context.Context //nolint:containedctx // it is a context itself
	callsLeft       atomic.Int64
	meddle          func()
}

func (m *meddler) Done() <-chan struct{} {
	if m.callsLeft.Add(-1) == 0 {
		m.meddle()
	}
	return m.Context.Done()
}

// The gateways go on, and prune some or all of what a verification has listed, at each of its reads in turn.
func TestPruningAtAnyMomentOfAVerificationIsNoDamage(t *testing.T) {
	for _, oldest := range []uint64{4, 10} {
		for call, meddled := int64(1), true; meddled; call++ {
			log, ctx := fillLog(t, noPeriods), &meddler{Context: t.Context()}
			ctx.callsLeft.Store(call)
			ctx.meddle = func() {
				require.NoError(t, log.write(t.Context(), logFolder, &wire.ArchiveEntry{Number: 10}))
				require.NoError(t, log.write(t.Context(), logFolder, &wire.ArchiveEntry{Number: 11}))
				require.NoError(t, log.write(t.Context(), snapshotFolder, &wire.ArchiveEntry{Number: 10}))
				require.NoError(t, log.dropBefore(t.Context(), oldest))
			}
			_, _, err := log.check(ctx)
			require.NoError(t, err, "pruned to %d at call %d", oldest, call)
			meddled = ctx.callsLeft.Load() <= 0
			require.True(t, meddled || call > 10, "the test must reach every read")
		}
	}
	log := fillLog(t, noPeriods)
	require.NoError(t, log.Delete(t.Context(), objectName(logFolder, 5)))
	_, _, err := log.check(t.Context())
	require.ErrorIs(t, err, archive.ErrMissing, "nothing has pruned this one")
}

// An archive was kept for a day, and since its last snapshot for a year. Then it loses each of its objects in turn.
func TestNoLostObjectShortensTheRetention(t *testing.T) {
	const day, year = 24 * time.Hour, 8760 * time.Hour
	periods := func(number uint64) *wire.ArchivePeriods {
		if number <= 7 {
			return periodsToWire(archive.Periods{Keep: day})
		}
		return periodsToWire(archive.Periods{Keep: year})
	}
	for _, folder := range []string{logFolder, snapshotFolder} {
		for number := uint64(1); number <= 9; number++ {
			log := fillLog(t, periods)
			require.NoError(t, log.Delete(t.Context(), objectName(folder, number)))
			settled, err := log.settlePeriods(t.Context(), archive.Periods{}, archive.Periods{})
			require.NoError(t, err)
			require.Equal(t, year, settled.Keep, "without %s", objectName(folder, number))
		}
	}
}

func TestAClaimAfterADamagedEntryKeepsTheRetentionUnlessTwoAreLost(t *testing.T) {
	ctx, year := t.Context(), archive.Periods{Keep: 8760 * time.Hour}
	log := fillLog(t, func(uint64) *wire.ArchivePeriods { return periodsToWire(year) })
	require.NoError(t, log.Delete(ctx, objectName(logFolder, 9)))
	require.NoError(t, log.write(ctx, logFolder, claimAfter(&wire.ArchiveEntry{Number: 9}, 1)))
	settled, err := log.settlePeriods(ctx, archive.Periods{}, archive.Periods{})
	require.NoError(t, err)
	require.Equal(t, year.Keep, settled.Keep)

	require.NoError(t, log.Delete(ctx, objectName(logFolder, 8)))
	_, err = log.settlePeriods(ctx, archive.Periods{}, archive.Periods{})
	require.ErrorContains(t, err, "pass --keep")
}

func TestAnEarlierReleasesArchiveGetsNoDefaultRetention(t *testing.T) {
	ctx, none, month := t.Context(), archive.Periods{}, archive.Periods{Keep: 720 * time.Hour}
	log := fillLog(t, noPeriods)
	_, err := log.settlePeriods(ctx, none, none)
	require.ErrorContains(t, err, "pass --keep")
	for _, known := range [][2]archive.Periods{{month, none}, {none, month}} {
		settled, err := log.settlePeriods(ctx, known[0], known[1])
		require.NoError(t, err)
		require.Equal(t, month.Keep, settled.Keep)
	}
}

// Release 0.3.1 kept an archive for a day, and then for a year. The record of the second setting is lost.
func TestAnEarlierSettingOfTheLastReleaseIsNotTakenForItsLast(t *testing.T) {
	ctx, none, year := t.Context(), archive.Periods{}, 8760*time.Hour
	log, first := fillLog(t, noPeriods), archive.Periods{Keep: 24 * time.Hour, SnapshotEvery: time.Hour, LocalTrail: 48 * time.Hour}
	require.NoError(t, log.Put(ctx, objectName(releasedPeriodsFolder, 1), jsonEntry(nil, first).Value))
	_, err := log.settlePeriods(ctx, none, none)
	require.ErrorContains(t, err, "pass --keep")
	require.ErrorContains(t, err, "24h0m0s")

	settled, err := log.settlePeriods(ctx, archive.Periods{Keep: year}, none)
	require.NoError(t, err)
	require.Equal(t, archive.Periods{Keep: year, SnapshotEvery: first.SnapshotEvery, LocalTrail: first.LocalTrail}, settled)
}
